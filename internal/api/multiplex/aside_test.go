package multiplex

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A gap holds up what one end reads, as a lost packet does.
type gap struct {
	net.Conn
	open sync.Mutex
}

func (g *gap) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	g.open.Lock()
	defer g.open.Unlock()
	return n, err
}

func sockets(t *testing.T) (near, far *gap) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	a, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	b, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return &gap{Conn: a}, &gap{Conn: b}
}

// asidePair has its aside in use. Its handler gives a verdict and then a body, and counts its calls.
type asidePair struct {
	pair
	near, far, nearAside *gap
	handled              *atomic.Int32
}

func newAsidePair(t *testing.T) asidePair {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	p := asidePair{handled: new(atomic.Int32)}
	p.near, p.far = sockets(t)
	nearAside, farAside := sockets(t)
	server := &Server{Conn: tls.Server(p.far, lender.TLS), Aside: func() net.Conn { return farAside }}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		p.handled.Add(1)
		_ = http.NewResponseController(w).Flush()
		_, _ = io.WriteString(w, "bytes")
	})
	go server.Serve(context.Background())
	p.pair, p.nearAside = pair{NewClient(tls.Client(p.near, &tls.Config{InsecureSkipVerify: true})), t, server}, nearAside
	p.mustRead()
	go p.UseAside(nearAside)
	require.Eventually(t, func() bool { return p.aside.Load() != nil }, time.Minute, time.Millisecond)
	return p
}

func (p asidePair) mustRead() {
	_, body, err := p.read("/", nil)
	require.NoError(p.t, err)
	require.Equal(p.t, "bytes", string(body))
}

func TestAVerdictOvertakesALossEitherWayAndItsCallRunsOnce(t *testing.T) {
	p := newAsidePair(t)
	p.near.open.Lock()
	p.far.open.Lock()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	answer, err := p.ask(ctx, "/", nil)
	require.NoError(t, err)
	defer answer.Body.Close()
	p.near.open.Unlock()
	p.far.open.Unlock()
	body, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	require.Equal(t, "bytes", string(body))

	var calls sync.WaitGroup
	for range 500 {
		calls.Go(p.mustRead)
	}
	calls.Wait()
	require.EqualValues(t, 502, p.handled.Load())
}

func TestAFrameThatIsNotSealedEndsOnlyTheAside(t *testing.T) {
	p := newAsidePair(t)
	var unsealed frames
	require.NoError(t, unsealed.addValue(kindRequest, 1000, requestHead{Method: http.MethodGet, Target: "/a/long/enough/target"}))
	require.NoError(t, unsealed.send(p.nearAside))
	require.Eventually(t, func() bool { return p.aside.Load() == nil }, time.Minute, time.Millisecond)
	p.mustRead()
	require.EqualValues(t, 2, p.handled.Load())
}
