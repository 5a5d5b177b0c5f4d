package tablet

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/publish"
)

// notingAP notes each chunk that it is asked for as "title/track/index", with a star if that is for idle time.
type notingAP struct {
	*fakeAP
	mu    sync.Mutex
	asked []string
}

func (w *world) notingAP(lacks func(*title.Track, int32) bool) *notingAP {
	a := new(notingAP)
	a.fakeAP = w.ap(&fakeAP{lacks: lacks, send: func(rw http.ResponseWriter, _ *http.Request, ask apapi.Ask, rest []byte) {
		w.mu.Lock()
		track := w.tracks[ask.Request.Chunk.Track]
		w.mu.Unlock()
		a.mu.Lock()
		a.asked = append(a.asked, fmt.Sprint(track.Title, "/", track.Playlist, "/", ask.Request.Chunk.Index, map[bool]string{true: "*"}[ask.Request.Idle]))
		a.mu.Unlock()
		_, _ = rw.Write(rest)
	}})
	return a
}

func (a *notingAP) soFar() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.asked)
}

func idly(name, playlist string, from, to int) (asked []string) {
	for i := from; i < to; i++ {
		asked = append(asked, fmt.Sprintf("%s/%s/%d*", name, playlist, i))
	}
	return asked
}

// awaitStarts waits until so many are wanted and looked up, and the tablet has nothing more to ask for.
func (r *rider) awaitStarts(count int) {
	r.w.Helper()
	r.until(func() bool {
		for _, s := range r.ahead.starts {
			if !s.isKnown {
				return false
			}
		}
		return len(r.ahead.starts) == count && !r.ahead.isAsking
	})
}

func (r *rider) put(path, body string) {
	r.w.Helper()
	require.Equal(r.w, http.StatusOK, r.w.call(http.MethodPut, r.address()+path, body).StatusCode)
}

func TestOpenDetailsAndBookmarksAreFetchedInIdleTimeAndNeverOverCellular(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{new(6), new(6), new(18), new(6)}, w.madeUpEpisode)
	w.current["fourth"] = originapi.Lookup{State: originapi.Withdrawn}
	r := w.rider(withCellular(w), withAgeLimit(12))
	for name, at := range map[string]float64{"second": 61, "third": 0, "fourth": 1e300} {
		r.put("/bookmarks/"+name, fmt.Sprintf(`{"seconds": %g}`, at))
	}
	r.put("/ahead/second", "")
	r.put("/ahead/film", "")
	r.until(func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(r.ahead.starts)), func(k startKey) bool { return k.Title == "film" })
	})

	a := w.notingAP(nil)
	r.goTo(a.fakeAP).awaitStarts(4)
	require.Equal(t, append(idly("film", "index.m3u8", 0, 8), idly("second", "index.m3u8", 15, 20)...), a.soFar())
	bySource, _ := r.brought()
	require.Equal(t, map[Source]int64{Placed: 13 * chunkBytes}, bySource)
	require.Zero(t, r.meters.Allowance.SpentNow())
	require.False(t, slices.ContainsFunc(r.eventsSoFar(), func(e history.Event) bool { return e.Kind == history.Began || e.Kind == history.Played }))

	r.goTo(nil)
	v, err := r.Open(r.limit(), Start{Title: "second", First: 15})
	require.NoError(t, err)
	r.locked(func() { require.NotNil(t, v.main.loader.pinned[fetch.Part{Index: 19}]) })
}

func TestStartsTakeAQuarterOfTheRoomAtMost(t *testing.T) {
	w := newWorld(t)
	w.series([]*int{nil, nil}, w.madeUpEpisode)
	a := w.notingAP(nil)
	r := w.rider(withRoom(13)).goTo(a.fakeAP)
	r.put("/ahead/film", "")
	r.awaitStarts(1)
	require.Equal(t, idly("film", "index.m3u8", 0, 3), a.soFar())
}

func TestNoStartIsFetchedWhileAViewLacksItsCushion(t *testing.T) {
	w := newWorld(t)
	films, _ := w.series([]*int{nil, nil}, w.madeUpEpisode)
	var isWhole atomic.Bool
	lacks := func(track *title.Track, index int32) bool {
		return track.Title == "film" && index > 1 && !isWhole.Load()
	}
	a := w.notingAP(lacks)
	r := w.rider().goTo(a.fakeAP)
	require.NoError(t, r.catalog.RefreshTitles())
	r.play(r.watch(0), films[0], 0, 2)
	r.until(func() bool { return len(r.ahead.starts) == 1 })
	r.locked(func() {
		for _, s := range r.ahead.starts {
			require.False(t, s.isKnown || r.ahead.isAsking)
		}
	})

	isWhole.Store(true)
	r.goTo(nil).goTo(a.fakeAP).awaitStarts(1)
	require.Subset(t, a.soFar(), idly("second", "index.m3u8", 0, 8))
}

func TestAStartIsInThePlayersOwnCodecSizeAndLanguage(t *testing.T) {
	w := newWorld(t)
	w.publish(w.filmInCodecs("film", 2, "h264", "av1"))
	dir := w.TempDir()
	ffmpeg(t, dir, "-f lavfi -i testsrc=s=96x54:r=5:d=1 -c:v libx264 -pix_fmt yuv420p -hls_playlist_type vod picture.m3u8")
	top := "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\npicture.m3u8\n"
	for i, language := range []string{"de", "en", "pt"} {
		ffmpeg(t, dir, fmt.Sprintf("-f lavfi -i sine=%d:d=1 -c:a aac -hls_playlist_type vod %s.m3u8", 400+100*i, language))
		top += fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=%q,LANGUAGE=%[1]q,DEFAULT=%s,URI=\"%[1]s.m3u8\"\n", language, []string{"NO", "YES", "NO"}[i])
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "top.m3u8"), []byte(top), 0o600))
	dubbed, err := publish.ReadHLS(t.Context(), "dubbed", dir, nil)
	require.NoError(t, err)
	w.publish(dubbed)

	a := w.notingAP(nil)
	r := w.rider().goTo(a.fakeAP)
	for _, step := range [][3]string{
		{"/ahead/film?screen=180x320&codecs=h264,av1", "", "film/av1-180.m3u8/1*"},
		{"/ahead/dubbed", "", "dubbed/en.m3u8/0*"},
		{"/bookmarks/dubbed", `{"seconds": 0, "sound": "pt/Português"}`, "dubbed/pt.m3u8/0*"},
	} {
		r.put(step[0], step[1])
		r.until(func() bool { return slices.Contains(a.soFar(), step[2]) && !r.ahead.isAsking })
	}
	require.Equal(t, append(idly("film", "av1-180.m3u8", 0, 2), "dubbed/picture.m3u8/0*", "dubbed/en.m3u8/0*", "dubbed/pt.m3u8/0*"), a.soFar())
}
