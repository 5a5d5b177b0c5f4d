package importer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/scenario"
)

func TestKnownIssueASiteListCutInItsLastCellPassesForAWholeOne(t *testing.T) {
	const whole = "name,lon,lat,storage_gb\nDock,10.01,50,200\nQuay,10.02,50,200\n"
	path := filepath.Join(t.TempDir(), "sites.csv")
	require.NoError(t, os.WriteFile(path, []byte(whole[:len(whole)-len("00\n")]), 0o600))
	city, _, err := ReadAPs(path, scenario.Reference(), Registry{})
	known.Bug(t, err != nil || city.APs[1].StorageGB != 2, "a disk of 200 GB is read as one of 2")
}
