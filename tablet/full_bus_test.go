package tablet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet/internal/outgoing"
	"velmora.example/roadside.git/tablet/internal/seat"
)

// A pausingPort's clients take the start of an answer, and no more until a time.
type pausingPort struct {
	net.Listener
	until time.Time
}

func (p pausingPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	return &pausingConn{Conn: conn, until: p.until}, err
}

type pausingConn struct {
	net.Conn
	until time.Time
	taken int
}

func (c *pausingConn) Write(b []byte) (int, error) {
	if c.taken += len(b); c.taken > 100_000 {
		time.Sleep(time.Until(c.until))
	}
	return c.Conn.Write(b)
}

func TestABusloadThatPausesInMidChunkGetsEveryByte(t *testing.T) {
	const size, open = outgoing.Memory / 64, 2
	for name, limits := range map[string]wire.Limits{"in the cabin": wire.PassengerLimits(), "behind a proxy": wire.PlayerLimits()} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newWorld(t)
				film, err := publish.Synthetic("film", 0, open, size, 4)
				require.NoError(t, err)
				w.publish(film)
				b := w.box()
				port, err := wire.Listen(w.Context(), "127.0.0.1:0")
				require.NoError(t, err)
				w.background(func(ctx context.Context) error { return limits.Serve(ctx, pausingPort{port, time.Now().Add(10 * time.Minute)}, nil, b.handler) })

				var players sync.WaitGroup
				defer players.Wait()
				for n := range seat.MostPlaying {
					p := b.phone("127.0.0.1")
					p.prefix = fmt.Sprintf("/seats/passenger-number-%08d", n)
					file := "http://" + port.Addr().String() + p.prefix + path.Dir(p.begin("film", "")) + "/chunks.ts"
					for index := range open {
						request, err := http.NewRequestWithContext(w.Context(), http.MethodGet, file, nil)
						require.NoError(t, err)
						request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", index*size, (index+1)*size-1))
						answer, err := w.player.Do(request) //nolint:bodyclose // Its reader does.
						require.NoError(t, err)
						require.Equal(t, http.StatusPartialContent, answer.StatusCode)
						players.Go(func() {
							defer answer.Body.Close()
							got, err := io.ReadAll(answer.Body)
							want, _ := film.Chunk(0, index)
							assert.True(t, bytes.Equal(want, got), "seat %d got %d bytes of chunk %d: %v", n, len(got), index, err)
						})
					}
				}
			})
		})
	}
}
