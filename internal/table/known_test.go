package table_test

import (
	"strings"
	"testing"

	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/table"
)

func TestKnownIssueMillisecondsBesideTabsAreRefused(t *testing.T) {
	const text = "ap\tseconds\nquay\t12.347\ndock\t31.090\nquay\t5.500\n"
	err := table.Read("log", strings.NewReader(text), table.Columns("seconds"), func(row *table.Row) { row.Number(0) })
	known.Bug(t, err == nil, "a column in which every number has three decimals is refused: %v", err)
}
