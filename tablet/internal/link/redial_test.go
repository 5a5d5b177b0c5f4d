package link

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
)

const tooLong = time.Minute

// readCounter stands for the cap, of which a redialler needs only this.
type readCounter struct {
	Cap
	reads atomic.Int64
}

func (c *readCounter) ReadCount() int64 { return c.reads.Load() }

// keptConnection gives a GET through a redialler that has one kept connection. That one's next answer takes
// keptTakes, and any other's freshTakes.
func keptConnection(t *testing.T, keptTakes, freshTakes time.Duration) (link *readCounter, get func() (onKept bool)) {
	var kept atomic.Pointer[string]
	server := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		takes, status := freshTakes, http.StatusCreated
		switch {
		case kept.CompareAndSwap(nil, &r.RemoteAddr):
			return
		case *kept.Load() == r.RemoteAddr:
			takes, status = keptTakes, http.StatusOK
		}
		select {
		case <-time.After(takes):
		case <-r.Context().Done():
		}
		rw.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	t.Parallel()
	link = new(readCounter)
	client := http.Client{Transport: New(Config{Cap: link}).redialIfDead(new(http.Transport))}
	get = func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), tooLong/2)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
		require.NoError(t, err)
		answer, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		return answer.StatusCode == http.StatusOK
	}
	get()
	return link, get
}

func TestAKeptConnectionThatIsOnlySlowIsNotGivenUp(t *testing.T) {
	_, get := keptConnection(t, 2*time.Second, tooLong)
	require.True(t, get())
}

func TestADeadConnectionIsReplacedWhileOthersBringBytes(t *testing.T) {
	link, get := keptConnection(t, tooLong, 0)
	go func() {
		for t.Context().Err() == nil {
			link.reads.Add(1)
			time.Sleep(10 * time.Millisecond)
		}
	}()
	require.False(t, get())
}

// modem is a network in memory with one server, which takes some time over each answer.
type modem struct {
	client http.Client
	takes  atomic.Int64
	// address counts the modem's resets. A connection from before the last gets no answer.
	address, connections atomic.Int32
	isAway               atomic.Bool
}

func newModem(t *testing.T) *modem {
	m := new(modem)
	kept := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		if m.isAway.Load() {
			return nil, syscall.ENODEV
		}
		m.connections.Add(1)
		near, far := net.Pipe()
		context.AfterFunc(t.Context(), func() { _ = far.Close() })
		go m.serve(t.Context(), far, m.address.Load())
		return near, nil
	}}
	m.client.Transport = New(Config{Cap: new(readCounter)}).redialIfDead(kept)
	return m
}

func (m *modem) serve(ctx context.Context, conn net.Conn, address int32) {
	for requests := bufio.NewReader(conn); ; {
		_, err := http.ReadRequest(requests)
		if err != nil || m.address.Load() != address || !pause.For(ctx, time.Duration(m.takes.Load())) {
			return
		}
		_, _ = io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
	}
}

func (m *modem) get(t *testing.T) (took time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), tooLong)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://origin/", nil)
	require.NoError(t, err)
	began := time.Now()
	answer, err := m.client.Do(request)
	require.NoError(t, err)
	require.NoError(t, answer.Body.Close())
	return time.Since(began)
}

func TestAModemThatIsBackFromAResetIsUsedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const away = 4500 * time.Millisecond
		m := newModem(t)
		m.get(t)
		m.address.Add(1)
		m.isAway.Store(true)
		time.AfterFunc(away, func() { m.isAway.Store(false) })
		require.LessOrEqual(t, m.get(t), away+doubtAfter)
	})
}

func TestASlowOriginIsNotPaidWithAConnectionForEachRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModem(t)
		m.takes.Store(int64(3 * time.Second))
		for range 50 {
			m.get(t)
		}
		require.LessOrEqual(t, m.connections.Load(), int32(3))

		m.takes.Store(0)
		m.get(t)
		m.address.Add(1)
		require.Equal(t, doubtAfter, m.get(t), "one quick answer brings the usual patience back")
	})
}
