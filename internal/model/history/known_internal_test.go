package history

import (
	"errors"
	"io"
	"testing"

	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueAHistoryOnADiskThatStaysReadOnlyLooksWhole(t *testing.T) {
	_, file := loseARecord(t)
	known.Bug(t, !errors.Is(firstError(t, file.Name()), io.EOF), "it ends as that of a killed process does")
}
