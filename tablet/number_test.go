package tablet

import (
	"io/fs"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/durable"
)

func TestATabletPlaysOnWhileAPlacementsRecordHangsOnItsDisk(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.film(3, 0.2)
		r := w.rider(withSpool(t.TempDir()), withCellular(w))
		hung, woken := make(chan struct{}), make(chan struct{})
		hang, wake := sync.OnceFunc(func() { close(hung) }), sync.OnceFunc(func() { close(woken) })
		defer wake()
		r.locked(func() {
			r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
				if filepath.Base(path) == placementFile {
					hang()
					<-woken
				}
				return durable.WriteFile(path, b, mode)
			})
		})
		r.moves <- w.ap(&fakeAP{}).contact()
		<-hung
		require.Eventually(t, r.mu.TryLock, 5*time.Second, time.Millisecond, "the tablet has stopped")
		r.mu.Unlock()

		r.play(r.watch(0), film, 0, 3)
		bySource, _ := r.brought()
		require.Zero(t, bySource[Placed], "its number isn't saved")
		wake()
		r.until(func() bool { return r.placement.number().Serial == 1 })
	})
}
