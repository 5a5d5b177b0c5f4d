package tablet

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/history"
)

func TestAnOfferThatCameBeforeItsRecordWasSavedIsAskedForAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.film(8, 4)
		r := w.rider(withSpool(t.TempDir()))
		diskGoesOn := make(chan struct{})
		r.replaceWrite(func(string, []byte, fs.FileMode) error {
			select {
			case <-diskGoesOn:
			case <-t.Context().Done():
			}
			return nil
		})
		v := r.goTo(w.ap(&fakeAP{})).watch(0)
		r.until(func() bool { return v.main.loader.offeredBy != nil && len(v.main.loader.gets) == 0 })
		close(diskGoesOn)
		r.until(func() bool { return r.placement.record != nil })
		r.locked(func() {
			isLooking := v.main.loader.offeredBy == nil
			require.True(t, isLooking || r.noted(history.Offered) > 0, "it keeps an offer that lacks the placed copies")
		})
		r.until(func() bool { return len(r.held.chunks) == 8 })
	})
}
