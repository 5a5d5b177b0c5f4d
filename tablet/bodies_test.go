package tablet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/server"
)

// resume completes what a player has, as ExoPlayer does: by a range, or for an encrypted chunk by skipping.
func (r *rider) resume(address string, had []byte, byRange bool) []byte {
	old, err := url.Parse(address)
	require.NoError(r.w, err)
	var header []string
	if byRange {
		header = []string{"Range", fmt.Sprintf("bytes=%d-", len(had))}
	}
	got := r.w.call(http.MethodGet, r.address()+old.RequestURI(), "", header...)
	require.NoError(r.w, got.err)
	if got.StatusCode == http.StatusPartialContent {
		return slices.Concat(had, []byte(got.body))
	}
	require.Equal(r.w, http.StatusOK, got.StatusCode, got.body)
	require.Greater(r.w, len(got.body), len(had))
	return slices.Concat(had, []byte(got.body[len(had):]))
}

// awaitIdleViews outlasts the requests' last saves. Their server, unlike a process, does not end with the tablet.
func (r *rider) awaitIdleViews() {
	require.Eventually(r.w, func() bool {
		return !slices.ContainsFunc(r.seats.Own.Views.Describe(), func(v seat.ViewInfo) bool { return v.Requests > 0 })
	}, longEnough, time.Millisecond)
}

func TestAPlayerThatResumesAfterFillerGetsTheWholeChunk(t *testing.T) {
	for _, entry := range []string{"index", "published"} {
		for _, byRange := range []bool{true, false} {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s range=%t restart=%t", entry, byRange, restarts), func(t *testing.T) {
					inVirtualTime(t, func(t *testing.T) {
						w := newWorld(t)
						film, spool, a := w.ladderOf(4*server.SendPiece, 2, 4), t.TempDir(), w.ap(&fakeAP{})
						r := w.rider(withSpool(spool)).goTo(a)
						r.server.ChunkTimeout = 50 * time.Millisecond
						variants := w.call(http.MethodGet, r.address()+"/titles/film/"+entry+".m3u8", "").follow(t)
						address := w.call(http.MethodGet, variants[0], "").follow(t)[0]
						r.goTo(nil)
						waiting, hangUp := context.WithCancel(r.limit())
						had := make([]byte, server.FillerBytes+100)
						_, err := io.ReadFull(w.openAsFFmpeg(waiting, address), had)
						require.NoError(t, err)
						hangUp()
						r.awaitIdleViews()
						r.server.ChunkTimeout = server.ChunkTimeout
						if restarts {
							r.halt()
							r = w.rider(withSpool(spool))
						}

						b := r.goTo(a).resume(address, had, byRange)
						for bytes.HasPrefix(b, had[:server.FillerBytes]) {
							b = b[server.FillerBytes:]
						}
						require.True(t, slices.ContainsFunc(film.Manifest.Tracks, func(track title.Track) bool { return track.Chunks[0].Verify(b) == nil }))
					})
				})
			}
		}
	}
}

func TestAChunkThatWasBegunStaysInItsRung(t *testing.T) {
	seek := func(r *rider, urls []string) *rider {
		r.w.call(http.MethodGet, urls[9], "")
		return r
	}
	restart := func(r *rider, _ []string) *rider {
		r.halt()
		return r.w.rider(withSpool(r.cfg.Spool)).goTo(r.w.ap(&fakeAP{index: 1}))
	}
	for name, c := range map[string]struct {
		meanwhile     func(*rider, []string) *rider
		lost, byRange bool
	}{
		"after a seek":                       {meanwhile: seek},
		"after a restart":                    {meanwhile: restart},
		"given up at a restart":              {meanwhile: restart, lost: true},
		"given up after a seek, by a range":  {meanwhile: seek, lost: true, byRange: true},
		"given up after a seek, by skipping": {meanwhile: seek, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film := w.ladderOf(4*server.SendPiece, 10, 4)
			smallest, largest := film.Manifest.Tracks[0].Chunks[0], film.Manifest.Tracks[2].Chunks[0]
			w.sendOnly(film.Manifest.Tracks[0].Chunks[:1])
			r := w.rider(withSpool(t.TempDir()), withCellular(w), func(c *Config) { c.Physics.CellularLinkMbps = 0.1 })
			urls := r.chunkURLs()
			had := []byte(w.call(http.MethodGet, urls[0], "").body)
			require.NoError(t, smallest.Verify(had))

			// Another view brings the better rung.
			r.goTo(w.ap(&fakeAP{}))
			published := w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "")
			require.NoError(t, largest.Verify([]byte(w.call(http.MethodGet, published.beside("0-0.ts"), "").body)))
			r = c.meanwhile(r, urls)
			if c.lost {
				r.locked(func() {
					r.stopLoaders()
					r.held.remove(r.held.chunks[smallest.Hash])
				})
			}
			require.NoError(t, smallest.Verify(r.resume(urls[0], had[:100], c.byRange)))
		})
	}
}
