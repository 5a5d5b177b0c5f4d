package tablet

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/tablet/internal/link"
)

func TestFFmpegIsKeptWaitingForAHeldChunkWhoseTimeCantBeSaved(t *testing.T) {
	w := newWorld(t)
	film := w.ladder(2, 4)
	r := w.rider(withSpool(t.TempDir())).goTo(w.ap(&fakeAP{}))
	r.server.ChunkTimeout = 50 * time.Millisecond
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

// A lenient client takes zeros and a close for a chunked body's last piece, and any client of HTTP/1.0 a close for the end.
func TestACutBodyThatCouldPassForWholeEndsInAReset(t *testing.T) {
	for name, c := range map[string]struct {
		protocol string
		// takesFiller is unset for a chunk whose beats are zeros.
		takesFiller bool
		// isRefused is unset for a wait that runs out.
		isRefused bool
	}{
		"after zeros, in vain":       {protocol: "HTTP/1.1"},
		"after zeros, and a refusal": {protocol: "HTTP/1.1", isRefused: true},
		"with no sizes":              {protocol: "HTTP/1.0", takesFiller: true, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.film(2, 4)
			if c.takesFiller {
				w.ladder(2, 4)
			}
			r := w.rider().goTo(w.ap(&fakeAP{}))
			r.server.ChunkTimeout = 20 * time.Millisecond
			if !c.isRefused {
				r.server.ChunkTimeout, r.server.FfmpegTimeout = 200*time.Millisecond, 2*time.Second
			}
			address, _ := r.serveKept("127.0.0.1:0")
			first := "http://" + address + screensSeat + "/titles/film/published.m3u8" // HTTP/1.0 is a proxy, and so never the operator.
			for strings.HasSuffix(first, ".m3u8") {
				first = w.call(http.MethodGet, first, "").follow(t)[0]
			}
			r.goTo(nil)

			conn, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, conn.SetDeadline(time.Now().Add(longEnough)))
			_, err = fmt.Fprintf(conn, "GET %s %s\r\nHost: %s\r\nIcy-MetaData: 1\r\n\r\n", first, c.protocol, address)
			require.NoError(t, err)
			raw := bufio.NewReader(conn)
			for line := ""; line != "\r\n"; {
				line, err = raw.ReadString('\n')
				require.NoError(t, err)
			}
			_, err = raw.ReadByte() // A beat has come.
			require.NoError(t, err)
			if c.isRefused {
				r.links.EditRefusals(func(s *link.Refusals) { s.ByOrigin = link.ErrRefused })
			}
			_, err = io.ReadAll(raw)
			require.ErrorIs(t, err, syscall.ECONNRESET)
		})
	}
}

func TestFFmpegIsKeptWaitingUnderTLSTooAndACutIsAReset(t *testing.T) {
	for name, comes := range map[string]bool{"the chunk comes": true, "it is refused": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			film, site := w.film(2, 4), w.ap(&fakeAP{})
			r := w.rider().goTo(site)
			r.server.ChunkTimeout = 100 * time.Millisecond
			port, err := portkeep.Listen(w.Context(), "127.0.0.1:0")
			require.NoError(t, err)
			t.Cleanup(port.Leave)
			config := w.credential(trust.RoleAP)
			w.background(func(ctx context.Context) error {
				return wire.PassengerLimits().Serve(ctx, port, config, r.PassengerHandler())
			})
			p := (&box{rider: r, handler: r.Handler()}).phone("127.0.0.1")
			p.prefix = screensSeat
			view := path.Dir(p.begin("film", ""))
			r.goTo(nil)

			conn, err := tls.Dial("tcp", port.Addr().String(), &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // It is the test's own.
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, conn.SetDeadline(time.Now().Add(longEnough/2)))
			_, err = fmt.Fprintf(conn, "GET %s%s/chunks.ts HTTP/1.1\r\nHost: 127.0.0.1\r\nIcy-MetaData: 1\r\nRange: bytes=0-%d\r\n\r\n", screensSeat, view, chunkBytes-1)
			require.NoError(t, err)
			raw := bufio.NewReader(conn)
			answer, err := http.ReadResponse(raw, nil)
			require.NoError(t, err)
			defer answer.Body.Close()
			beat, err := raw.Peek(1)
			require.NoError(t, err)
			require.Equal(t, "0", string(beat))
			if !comes {
				r.links.EditRefusals(func(s *link.Refusals) { s.ByOrigin = link.ErrRefused })
				_, err = io.ReadAll(raw)
				require.ErrorIs(t, err, syscall.ECONNRESET)
				return
			}
			r.goTo(site)
			body, err := io.ReadAll(answer.Body)
			require.NoError(t, err)
			require.NoError(t, film.Manifest.Tracks[0].Chunks[0].Verify(body))
		})
	}
}
