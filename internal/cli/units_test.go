package cli_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A daemon notes among its temporary files that its disk has gone, and systemd empties a private /tmp at each restart.
func TestTheUnitsKeepTemporaryFilesAcrossARestart(t *testing.T) {
	for _, name := range []string{"roadside-origin", "roadside-ap", "roadside-tablet"} {
		unit, err := os.ReadFile("../../deploy/" + name + ".service")
		require.NoError(t, err)
		for _, line := range []string{"RuntimeDirectory=" + name, "RuntimeDirectoryPreserve=yes", "Environment=TMPDIR=/run/" + name} {
			require.Contains(t, string(unit), "\n"+line+"\n", name)
		}
	}
}
