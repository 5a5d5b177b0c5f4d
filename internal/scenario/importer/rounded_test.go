package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamesThatASpreadsheetHasRoundedAreRefused(t *testing.T) {
	for name, isRefused := range map[string]bool{"3.52099E+14": true, "3,521E+14": true, "4e+14": true, "352099001761481": false, "5E14": false, "E+1": false} {
		names := &labels{headings: []string{"imei"}, columns: [][]string{{"1", name}}}
		_, err := names.choose(&job{}, "gps.csv", "vehicles", mostlyFilled)
		if isRefused {
			require.ErrorContains(t, err, "rounded by a spreadsheet", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}
