package bus

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/wire"
)

const mbps = 1e6 / 8

// A pipe carries what it is given in turn, at its rate in bytes a second. With 0 it has no limit.
type pipe struct {
	rate    float64
	carried atomic.Int64

	mu   sync.Mutex
	free time.Time
}

func (p *pipe) carry(bytes int) {
	p.carried.Add(int64(bytes))
	if p.rate == 0 {
		return
	}
	const lateTimer = 2 * time.Millisecond
	p.mu.Lock()
	if idle := time.Now().Add(-lateTimer); p.free.Before(idle) {
		p.free = idle
	}
	p.free = p.free.Add(time.Duration(float64(bytes) / p.rate * float64(time.Second)))
	wait := time.Until(p.free)
	p.mu.Unlock()
	time.Sleep(wait)
}

// pacing puts a site's chunks through the pipe as they are written, which is how the site measures its radio.
func (p *pipe) pacing(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if apapi.IsChunk(r) {
			w = pacedWriter{w, p}
		}
		next.ServeHTTP(w, r)
	})
}

type pacedWriter struct {
	http.ResponseWriter
	pipe *pipe
}

func (w pacedWriter) Write(b []byte) (int, error) {
	w.pipe.carry(len(b))
	return w.ResponseWriter.Write(b)
}

func (w pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// A link passes connections on to an address. While it is lost, those that have anything to carry fall silent for good.
type link struct {
	address   string
	roundTrip time.Duration
	up, down  pipe
	lost      atomic.Bool
}

func newLink(t testing.TB, to string, rate float64, roundTrip time.Duration) *link {
	listener := listen(t)
	l := &link{address: listener.Addr().String(), roundTrip: roundTrip, up: pipe{rate: rate}, down: pipe{rate: rate}}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := wire.Dialer(new(net.Dialer))(t.Context(), "tcp", to)
			if err != nil {
				_ = near.Close()
				continue
			}
			var silent atomic.Bool
			go l.forward(near, far, &l.up, &silent)
			go l.forward(far, near, &l.down, &silent)
		}
	}()
	return l
}

func (l *link) forward(from, to net.Conn, through *pipe, silent *atomic.Bool) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	flying := make(chan packet, 256)
	defer close(flying)
	var gone atomic.Bool
	go func() {
		defer to.Close()
		for p := range flying {
			time.Sleep(time.Until(p.due))
			if _, err := to.Write(p.bytes); err != nil {
				gone.Store(true)
			}
		}
	}()
	for !gone.Load() {
		b := make([]byte, 16<<10)
		n, err := from.Read(b)
		if err != nil {
			return
		}
		if l.lost.Load() {
			silent.Store(true)
		}
		if !silent.Load() {
			through.carry(n)
			flying <- packet{b[:n], time.Now().Add(l.roundTrip / 2)}
		}
	}
}

func listen(t testing.TB) net.Listener {
	listener, err := wire.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}
