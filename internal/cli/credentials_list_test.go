package cli_test

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

func TestAListOfTabletsGetsATokenEachOrNone(t *testing.T) {
	d := newDesk(t, nil)
	for complaint, lines := range map[string][]string{
		"also on line 2": {"name", "a", "b", "a"}, "a formula": {"name", "a", "=1+1"}, "name": {"bus-1", "bus-2"}, "no names": {"name"},
		"a row of totals": {"name,seats", "a,2", "Total,2"},
	} {
		_, err := d.try("credentials", "tokens", "tablet", "--list", d.write("bad.csv", lines...))
		require.ErrorContains(t, err, complaint)
	}
	require.NotContains(t, d.do("audit"), "token")

	lines := []string{"\uFEFFDepot;Tablet\r"}
	for i := range 300 {
		lines = append(lines, fmt.Sprintf("Bolhão; bus %d, seat 1\r", i))
	}
	rows, err := csv.NewReader(strings.NewReader(d.do("credentials", "tokens", "tablet", "spare", "--list", d.write("tablets.csv", lines...)))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 302)
	for line, name := range map[int]string{1: "spare", 301: "bus 299, seat 1"} {
		credential, err := d.Operator.Enrol(t.Context(), d.Authority.Bundle, trust.Token(rows[line][1]))
		require.NoError(t, err)
		require.Equal(t, []string{name, "tablet/" + name}, []string{rows[line][0], credential.Subject()})
	}
}
