package tablet

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFFmpegIsKeptWaitingForAHeldChunkWhoseTimeCantBeSaved(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(2, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	r.chunkTimeout = 50 * time.Millisecond
	var unwritable atomic.Bool
	r.readOnlyWhile(&unwritable)
	address, _ := r.serveKept("127.0.0.1:0")
	variants := w.call(http.MethodGet, "http://"+address+"/titles/film/published.m3u8", "").follow(t)
	urls := w.call(http.MethodGet, variants[0], "").follow(t)
	track := film.Manifest.Tracks[0]
	require.NoError(t, w.call(http.MethodGet, urls[0], "", asFFmpeg...).err)
	r.until(func() bool { return r.held.chunks[track.Chunks[1].Hash] != nil })

	unwritable.Store(true)
	var heard atomic.Int64
	client := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return heardConn{conn, &heard}, err
	}}}
	request, err := http.NewRequestWithContext(r.limit(), http.MethodGet, urls[1], nil)
	require.NoError(t, err)
	request.Header.Set(asFFmpeg[0], asFFmpeg[1])
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	header, body := heard.Load(), make(chan []byte)
	go func() {
		b, _ := io.ReadAll(response.Body) // Its hash tells.
		body <- b
	}()
	require.Eventually(t, func() bool { return heard.Load() > header }, longEnough, 5*time.Millisecond)

	unwritable.Store(false)
	require.NoError(t, track.Chunks[1].Verify(<-body), "filler that can't be saved is not sent")
}
