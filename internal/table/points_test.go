package table_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/table"
)

func TestAPointThatMaySeparateThousandsIsRefused(t *testing.T) {
	for text, ambiguous := range map[string]bool{
		"views;lat\n900;1\n1.200;1\n":     true,
		"views\tlat\n900\t1\n1.234\t1\n":  true,
		"views,lat\n900,1\n1.200,1\n":     true,
		"views;lat\n1.200;1\n0.500;1\n":   false,
		"views;lat\n1.200;41.150\n":       false,
		"views,lat\n900.000,1\n1.200,1\n": false,
		"views,lat\n900,1\n1.234,1\n":     false,
	} {
		err := table.Read("list", strings.NewReader(text), table.Columns("views", "lat"), func(row *table.Row) {
			row.Number(0)
			row.Float(1, -90, 90)
		})
		if ambiguous {
			require.ErrorContains(t, err, "line 3: views", text)
		} else {
			require.NoError(t, err, text)
		}
	}
}
