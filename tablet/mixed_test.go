package tablet

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// follow gives the URLs in a playlist, as a player resolves them.
func (a answer) follow(t *testing.T) (urls []string) {
	for line := range strings.FieldsSeq(a.body) {
		if line[0] != '#' {
			ref, err := url.Parse(line)
			require.NoError(t, err)
			urls = append(urls, a.Request.URL.ResolveReference(ref).String())
		}
	}
	return urls
}

// chunkURLs opens "film" as an HLS player does.
func (r *rider) chunkURLs() []string {
	variants := r.w.call(http.MethodGet, r.address()+TitlePath("film"), "").follow(r.w.T)
	require.Len(r.w, variants, 1)
	return r.w.call(http.MethodGet, variants[0], "").follow(r.w.T)
}

func TestStockPlayerGetsTheTabletsChoiceInOneVariant(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		film := w.ladder(4, 0.5)
		w.sendOnly(film.Manifest.Tracks[0].Chunks)
		r := w.rider(withCellular(w))
		urls := r.chunkURLs()
		require.Len(t, urls, 4)
		w.ladder(4, 0.5) // The view stays on its version.
		for i, address := range urls {
			got := w.call(http.MethodGet, address, "", "Range", "bytes=100-")
			require.Equal(t, http.StatusOK, got.StatusCode, "a range could be of another rung")
			require.NoError(t, film.Manifest.Tracks[0].Chunks[i].Verify([]byte(got.body)))
		}

		published := w.call(http.MethodGet, r.address()+"/titles/film/published.m3u8", "")
		top, err := hls.Parse("index.m3u8", []byte(published.body))
		require.NoError(t, err)
		require.Len(t, top.Renditions, 3)
		for _, name := range []string{"1", "0.4", "0.-1", "0.", "x", "99999999999.0"} {
			require.Equal(t, http.StatusNotFound, w.call(http.MethodGet, published.beside("0.m3u8")+"?mixed="+name, "").StatusCode, name)
		}
	})
}

func TestHeaderComesBeforeAMissingChunkAndNoWrongByteAfterIt(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(2, 4)
	sent := make(chan struct{}, 100)
	r := w.rider().goTo(w.ap(&fakeAP{send: func(w http.ResponseWriter, _ *http.Request, _ apapi.Ask, rest []byte) {
		_, _ = w.Write(make([]byte, len(rest)))
		sent <- struct{}{}
	}}))
	urls := r.chunkURLs()
	open := func(address string) io.Reader {
		request, err := http.NewRequestWithContext(r.limit(), http.MethodGet, address, nil)
		require.NoError(t, err)
		request.Header.Set(asFFmpeg[0], asFFmpeg[1])
		response, err := w.player.Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Body
	}
	first := open(urls[0])
	<-sent
	r.goTo(w.ap(&fakeAP{index: 1}))
	b, err := io.ReadAll(first)
	require.NoError(t, err)
	var rungs []title.Hash
	for _, track := range film.Manifest.Tracks {
		rungs = append(rungs, track.Chunks[0].Hash)
	}
	require.Contains(t, rungs, title.Sum(b))

	w.ladder(2, 4)
	unseen := r.chunkURLs()[0]
	r.goTo(nil)
	body := open(unseen)
	r.halt()
	_, err = io.ReadAll(body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF, "a chunk that never came must not look empty")
}

func TestSkipOfOneChunkIsASeek(t *testing.T) {
	w := newWorld(t)
	w.ladder(8, 4)
	r := w.rider().goTo(w.ap(&fakeAP{}))
	urls := r.chunkURLs()
	w.call(http.MethodGet, urls[0], "")
	w.call(http.MethodGet, urls[2], "")
	r.locked(func() { require.Equal(t, int32(2), r.loaders[0].first) })
}

func TestPlayerThatComesBackFromAPauseIsGivenTime(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		w.ladder(8, 0.2)
		r := w.rider().goToSite()
		urls := r.chunkURLs()
		w.call(http.MethodGet, urls[0], "")
		r.until(func() bool { return r.now() > r.loaders[0].due+pausedAfter })
		back := r.now()
		w.call(http.MethodGet, urls[1], "")
		r.locked(func() { require.Greater(t, r.loaders[0].due, back+resumeLead) })
	})
}

func TestFlickingThroughTitlesLeavesOnlyTheLastReadingAhead(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		w.film(30, 4)
		r := w.rider().goToSite()
		address := r.address()
		ask := func(top answer, index int) {
			got := w.call(http.MethodGet, top.beside("chunks.ts"), "", "Range", fmt.Sprintf("bytes=%d-%[1]d", index*chunkBytes))
			require.Equal(t, http.StatusPartialContent, got.StatusCode)
		}
		var tops []answer
		earlierTimesOut := math.Inf(1)
		for range 4 {
			tops = append(tops, w.call(http.MethodGet, address+TitlePath("film"), ""))
			ask(tops[len(tops)-1], 0)
			r.until(func() bool { return len(r.loaders) == 1 })
			r.locked(func() {
				require.Less(t, r.now(), earlierTimesOut, "the earlier one did not just time out")
				earlierTimesOut = r.loaders[0].idle
			})
		}
		ask(tops[0], 1)
		ask(tops[3], 1)
		r.locked(func() { require.Len(t, r.loaders, 2, "two that both play both read ahead") })
	})
}

func TestPlayerThatHangsUpAfterTheNextHasBegunStopsReadingAhead(t *testing.T) {
	w := newWorld(t)
	w.ladder(8, 4)
	r := w.rider().goTo(w.ap(&fakeAP{send: sendThenHang(1, false)}))
	var hangUps []func()
	for n := range 2 {
		ctx, hangUp := context.WithCancel(t.Context())
		hangUps = append(hangUps, hangUp)
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.chunkURLs()[0], nil)
		require.NoError(t, err)
		request.Header.Set(asFFmpeg[0], asFFmpeg[1]) // It gets its header without the chunk.
		response, err := w.player.Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		r.until(func() bool { return len(r.loaders) == n+1 })
	}
	hangUps[0]()
	r.until(func() bool { return len(r.loaders) == 1 })
	r.locked(func() { require.Less(t, r.now(), float64(idleAfter), "it lapsed by itself") })
}

func TestChunksThatAPlayerOnlyProbesComeInTheSmallestRung(t *testing.T) {
	w := newWorld(t)
	w.ladder(20, 4)
	r := w.rider(withCellular(w), func(c *Config) { c.Physics.CellularLinkMbps = 0.32 }) // The largest takes 0.5 s, which fits a start.
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	f := view.lockedFeed(view.edition.MainLadder()...)
	var rungs []int
	for _, index := range []int32{0, 10, 19, 1} {
		r.locked(func() {
			if f.loader != nil {
				f.loader.moved = r.now() + longEnough.Seconds() // However slow this machine is, it asks at once.
			}
		})
		_, part, err := f.serve(r.limit(), index, false)
		require.NoError(t, err)
		rungs = append(rungs, part.Rung)
	}
	require.Equal(t, []int{0, 2, 2, 0}, rungs)

	var playing *loader
	r.locked(func() {
		playing = f.loader
		require.Greater(t, playing.due, playing.moved+4, "the player has its first chunk too")
		playing.advance(10)
	})
	_, _, err = f.serve(r.limit(), 11, false)
	require.NoError(t, err)
	r.locked(func() { require.True(t, f.loader == playing, "to pass over a chunk that it has kept is no seek") })
}

func TestSkipIntoTheChunkThatIsHeldBackIsASeek(t *testing.T) {
	w := newWorld(t)
	w.ladder(40, 4)
	r := w.rider(withRoom(6)).goTo(w.ap(&fakeAP{}))
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	f := view.lockedFeed(view.edition.MainLadder()...)
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	_, _, err = f.serve(r.limit(), 0, false)
	require.NoError(t, err)
	r.until(func() bool { return f.holding(fetch.Part{Index: 1}) != nil })
	r.locked(func() {
		f.loader.due += 100 // The player has got far ahead.
		f.loader.moved = r.now()
		f.loader.advance(1)
	})
	_, _, err = f.serve(gone, 1, false)
	require.ErrorIs(t, err, context.Canceled)
	_, _, err = f.serve(r.limit(), 1, false)
	require.NoError(t, err)
	r.locked(func() { require.Equal(t, int32(1), f.loader.first) })
}
