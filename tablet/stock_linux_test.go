package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/stock"
)

func TestAStockTakesNoMoreThanItsDiskHas(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	w.listForStock(w.film(20, 4))
	r := w.rider(withSpool(spool), func(c *Config) { c.Physics.TabletGB = 1e6 }).goTo(w.ap(&fakeAP{}))
	r.until(func() bool { return r.stock.bytes() == 10*chunkBytes })
	r.stock.dir.Inspect(func(s *stock.Shelf) { require.Less(t, s.Room(), r.stock.room/2) })
}
