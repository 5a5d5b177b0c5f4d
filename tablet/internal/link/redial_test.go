package link

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
