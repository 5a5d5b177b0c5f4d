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

func TestThreeDecimalsInEveryRowAreDecimals(t *testing.T) {
	read := func(text string, cell func(*table.Row) float64) (values []float64, err error) {
		err = table.Read("log", strings.NewReader(text), table.Columns("seconds"), func(row *table.Row) { values = append(values, cell(row)) })
		return values, err
	}
	number := func(row *table.Row) float64 { return row.Number(0) }
	for _, separator := range []string{"\t", ";"} {
		text := strings.ReplaceAll("ap seconds\nquay 12.347\ndock 31.090\nquay 5.500\n", " ", separator)
		values, err := read(text, number)
		require.NoError(t, err)
		require.Equal(t, []float64{12.347, 31.09, 5.5}, values)
		_, err = read(text, func(row *table.Row) float64 { return row.Amount(0, 0, 1e9) })
		require.ErrorContains(t, err, "ambiguous")
		_, err = read(strings.ReplaceAll(text, ".347", ".000"), number)
		require.ErrorContains(t, err, "ambiguous")
	}
}

func TestARateThatMayBeInBytesIsRefused(t *testing.T) {
	for text, ambiguous := range map[string]bool{"Backhaul (MBps)\n2\n": true, "backhaul_mbps\n2 MBps\n": true, "BACKHAUL (MBPS)\n2\n": false} {
		err := table.Read("list", strings.NewReader(text), table.Columns("backhaul_mbps"), func(row *table.Row) { row.Number(0) })
		require.Equal(t, ambiguous, err != nil, text)
	}
}
