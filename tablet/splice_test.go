package tablet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/playback"
)

func TestCountersRunOnAndOnlyAChunkAtAChangeOfRungDiffersFromWhatWasPublished(t *testing.T) {
	w := newWorld(t)
	dir, top := w.TempDir(), "#EXTM3U\n"
	for rung, size := range []string{"128x72", "64x36"} {
		ffmpeg(t, dir, fmt.Sprintf("-f lavfi -i testsrc2=size=%s:rate=10:duration=6 -f lavfi -i sine=duration=6 -c:v libx264 -preset ultrafast -g 10 "+
			"-c:a aac -hls_time 1 -hls_playlist_type vod r%d-.m3u8", size, rung))
		top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%s\nr%d-.m3u8\n", 400_000>>rung, size, rung)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(top), 0o600))
	p, err := publish.ReadHLS(t.Context(), "film", dir, nil)
	require.NoError(t, err)
	film := w.publish(p)

	// The tablet has each chunk in one rung, and no link.
	rungs, spool := []int{1, 0, 0, 1, 0, 0}, t.TempDir()
	r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{}))
	urls := r.chunkURLs()
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	for index, rung := range rungs {
		_, _, err = view.lockedFeed(rung).play(r.limit(), int32(index), playback.Pace{})
		require.NoError(t, err)
	}
	view.Close()
	r.goTo(nil).until(func() bool { return r.radio == nil })
	r.locked(func() {
		for index, rung := range rungs {
			other := r.held.chunks[film.Manifest.Tracks[1-rung].Chunks[index].Hash]
			if other != nil {
				r.held.remove(other)
			}
		}
	})

	got := make([][]byte, len(rungs))
	for _, index := range []int{0, 1, 2, 4, 3, 5} {
		got[index] = []byte(w.call(http.MethodGet, urls[index], "").body)
		isAsPublished := film.Manifest.Tracks[rungs[index]].Chunks[index].Verify(got[index]) == nil
		require.Equal(t, index != 1 && index != 3, isAsPublished, index)
	}
	for index := 1; index < len(got); index++ {
		require.NotEmpty(t, container.ReadEnds(got[index]).First)
		require.Equal(t, container.ReadEnds(got[index-1]).Next, container.ReadEnds(got[index]).First, index)
	}
	r.halt()
	require.Equal(t, got[3], w.rider(withSpool(spool)).resume(urls[3], got[3][:1000], true))
}
