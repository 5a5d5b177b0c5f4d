package tablet

import (
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/meter"
)

func TestAWaitForTheTabletsOwnDiskIsAStall(t *testing.T) {
	const chunks, each = 3, 0.1
	w := newWorld(t)
	film := w.film(chunks, each)
	r := w.rider(withSpool(t.TempDir()), func(c *Config) { c.Physics.StartupS = 0.2 }).goTo(w.ap(&fakeAP{}))
	v, write := r.watch(0), *r.disk.Load()
	r.play(v, film, 0, 1)
	r.until(func() bool { return len(r.held.chunks) == chunks })
	began := time.Now()
	r.replaceWrite(func(name string, b []byte, mode fs.FileMode) error {
		if strings.HasSuffix(name, meter.ViewingSuffix) {
			time.Sleep(time.Second)
		}
		return write(name, b, mode)
	})
	r.play(v, film, 1, chunks)
	figures := r.reporter.Totals()
	require.Greater(t, figures[experience.StalledSeconds], 1.0)
	require.Less(t, figures[experience.StalledSeconds], time.Since(began).Seconds())
	require.NotZero(t, figures[experience.Stalls])
}
