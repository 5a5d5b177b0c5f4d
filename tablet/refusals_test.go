package tablet

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
)

func (r *rider) refusals() float64 { return r.reporter.Totals()[experience.Failures] }

func TestEachRefusalCountsOnceWhateverItsCause(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		r := w.holdingFilm(2)
		view := r.beginFilm()
		require.True(t, r.give(r.limit(), view, 0))
		var unwritable atomic.Bool
		resume := r.meters.Viewing.PauseSaves()
		r.readOnlyWhile(&unwritable)
		resume()
		unwritable.Store(true)
		require.Equal(t, http.StatusServiceUnavailable, w.call(http.MethodGet, r.address()+TitlePath("film"), "").StatusCode)
		require.EqualValues(t, 1, r.refusals(), "a view that can't be saved")
		require.Equal(t, http.StatusServiceUnavailable, w.call(http.MethodGet, r.address()+view, "", "Range", fmt.Sprintf("bytes=%d-", chunkBytes)).StatusCode)
		require.EqualValues(t, 2, r.refusals(), "a chunk whose time can't be saved")
		unwritable.Store(false)
		require.Equal(t, http.StatusNotFound, w.call(http.MethodGet, r.address()+TitlePath("no such film"), "").StatusCode)
		require.EqualValues(t, 2, r.refusals())
	})
}

func TestAPlayerThatIsKeptWaitingHasNotBeenRefused(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.ladder(2, 4)
		r := w.rider().goTo(w.ap(&fakeAP{}))
		r.server.ChunkTimeout, r.server.FfmpegTimeout = time.Second, 10*time.Second
		urls := r.chunkURLs()
		r.goTo(nil)
		w.openAsFFmpeg(r.limit(), urls[0])
		time.Sleep(5 * time.Second)
		require.Zero(t, r.refusals())
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 1, r.refusals(), "its answer has been cut short")
	})
}
