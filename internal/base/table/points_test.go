package table_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/table"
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
		err := table.Reader{}.Read("list", strings.NewReader(text), table.Columns("views", "lat"), func(row *table.Row) {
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

func TestThreeDecimalsInEveryRowMayBeThousands(t *testing.T) {
	read := func(reader table.Reader, column table.Column, separator string, cell func(*table.Row, int) float64) (values []float64, err error) {
		text := strings.ReplaceAll("ap n\nquay 12.347\ndock 31.091\n", " ", separator)
		err = reader.Read("log", strings.NewReader(text), []table.Column{column}, func(row *table.Row) { values = append(values, cell(row, 0)) })
		return values, err
	}
	plain, views := table.Column{Names: []string{"n"}}, table.Column{Names: []string{"n"}, Thousands: true}
	for _, separator := range []string{"\t", ";"} {
		_, err := read(table.Reader{}, plain, separator, (*table.Row).Number)
		require.ErrorIs(t, err, table.ErrPoint)
		values, err := read(table.Reader{DecimalPoints: true}, plain, separator, (*table.Row).Number)
		require.NoError(t, err)
		require.Equal(t, []float64{12.347, 31.091}, values)
		_, err = read(table.Reader{}, plain, separator, (*table.Row).Degrees)
		require.NoError(t, err)
	}
	_, err := read(table.Reader{}, plain, ",", (*table.Row).Number)
	require.NoError(t, err)
	_, err = read(table.Reader{}, views, ",", (*table.Row).Number)
	require.ErrorIs(t, err, table.ErrPoint)
}

func TestARateThatMayBeInBytesIsRefused(t *testing.T) {
	for text, ambiguous := range map[string]bool{"Backhaul (MBps)\n2\n": true, "backhaul_mbps\n2 MBps\n": true, "BACKHAUL (MBPS)\n2\n": false} {
		err := table.Reader{}.Read("list", strings.NewReader(text), table.Columns("backhaul_mbps"), func(row *table.Row) { row.Number(0) })
		require.Equal(t, ambiguous, err != nil, text)
	}
}
