package tablet

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
)

// withLateSound gives a rider whose player has had two chunks of picture and sound. The third of sound comes on release.
func withLateSound(t *testing.T) (r *rider, ask func(chunk string), release func()) {
	w, released := newWorld(t), make(chan struct{})
	w.dubbedFilm(dubbedPlaylist)
	w.tamper = func(_ http.ResponseWriter, r *http.Request) bool {
		for _, track := range w.tracks {
			if track.Playlist == "e.m3u8" && r.PathValue("hash") == track.Chunks[2].Hash.String() {
				select {
				case <-released:
				case <-r.Context().Done():
				}
			}
		}
		return false
	}
	r = w.rider(withCellular(w))
	top := w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "")
	ask = func(chunk string) { w.call(http.MethodGet, top.beside(chunk+".ts"), "") }
	for _, chunk := range []string{"e0", "e1", "p0", "p1"} {
		ask(chunk)
	}
	return r, ask, func() { close(released) }
}

func TestAStockPlayersWaitForSoundIsOneStall(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		r, ask, release := withLateSound(t)
		asked, answered := time.Now(), make(chan struct{})
		go func() {
			defer close(answered)
			ask("e2")
		}()
		r.until(func() bool { return r.reporter.Totals()[experience.StalledSeconds] > 0.5 })
		ask("p2") // More picture doesn't end it.
		r.until(func() bool { return r.reporter.Totals()[experience.StalledSeconds] > 2 })
		release()
		<-answered
		r.locked(func() {
			require.EqualValues(t, 1, r.reporter.Totals()[experience.Stalls])
			require.Less(t, r.reporter.Totals()[experience.StalledSeconds], time.Since(asked).Seconds())
		})
	})
}

func TestAWaitForSoundAfterAPauseIsNoStall(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		r, ask, release := withLateSound(t)
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, release)
		ask("e2")
		r.locked(func() { require.Zero(t, r.reporter.Totals()[experience.Stalls]) })
	})
}
