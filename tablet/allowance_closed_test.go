package tablet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/meter"
)

// The next tablet may have the spool by the time that a closing connection's last bytes are counted.
func TestATabletThatHasStoppedWritesNoMoreCounts(t *testing.T) {
	spool := t.TempDir()
	r := newWorld(t).rider(withSpool(spool), func(c *Config) { c.CellularCap = 1e6 })
	r.halt()
	require.NoError(t, os.RemoveAll(filepath.Join(spool, meter.CellularFile)))
	r.meters.Allowance.Spend(100)
	require.NoFileExists(t, filepath.Join(spool, meter.CellularFile))
}
