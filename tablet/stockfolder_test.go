package tablet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATabletPlaysWithoutAStockThatCannotBeListed(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	film := w.film(1, 4)
	require.NoError(t, os.WriteFile(filepath.Join(spool, "stock"), nil, 0o600))
	r := w.rider(withSpool(spool), func(c *Config) { c.Physics.TabletGB = 3 }).goTo(w.ap(&fakeAP{}))
	r.play(r.watch(0), film, 0, 1)
	require.Zero(t, r.stock.room)
}
