package tablet

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// keptConnection gives a GET through a redialler that has one kept connection. That one's next answer takes
// keptTakes, and any other's freshTakes.
func keptConnection(w *world, keptTakes, freshTakes time.Duration) (t *Tablet, get func() (onKept bool)) {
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
	w.Cleanup(server.Close)
	t = w.rider(withCellular(w)).Tablet
	client := http.Client{Transport: t.redialIfDead(new(http.Transport))}
	get = func() bool {
		ctx, cancel := context.WithTimeout(w.Context(), longEnough/2)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
		require.NoError(w, err)
		answer, err := client.Do(request)
		require.NoError(w, err)
		require.NoError(w, answer.Body.Close())
		return answer.StatusCode == http.StatusOK
	}
	get()
	return t, get
}

func TestAKeptConnectionThatIsOnlySlowIsNotGivenUp(t *testing.T) {
	_, get := keptConnection(newWorld(t), 2*time.Second, longEnough)
	require.True(t, get())
}

func TestADeadConnectionIsReplacedWhileOthersBringBytes(t *testing.T) {
	w := newWorld(t)
	tablet, get := keptConnection(w, longEnough, 0)
	w.background(func(ctx context.Context) error {
		for ctx.Err() == nil {
			tablet.allowance.reads.Add(1)
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	require.False(t, get())
}
