package cluster

import (
	"net/http"
	"sync"
	"time"
)

// airtimes says for how long a shaped radio has had bytes to carry to each tablet. The kernel says that of a real
// radio, but this one stands before the socket, which is nearly always empty.
type airtimes struct {
	byAddress sync.Map // to *airtime. Ports are used again, which bounds it.
}

func (as *airtimes) of(address string) *airtime {
	value, _ := as.byAddress.LoadOrStore(address, new(airtime))
	a, _ := value.(*airtime)
	return a
}

// handler belongs between the shaper and the daemon.
func (as *airtimes) handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if IsChunk(r) {
			w = timedWriter{w, as.of(r.RemoteAddr)}
		}
		next.ServeHTTP(w, r)
	})
}

// An airtime runs while any of a connection's answers is being written.
type airtime struct {
	mu      sync.Mutex
	writers int
	counted time.Time
	total   time.Duration
}

func (a *airtime) busy() time.Duration { return a.addWriters(0) }

func (a *airtime) addWriters(change int) (total time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if a.writers > 0 {
		a.total += now.Sub(a.counted)
	}
	a.counted = now
	a.writers += change
	return a.total
}

type timedWriter struct {
	http.ResponseWriter
	airtime *airtime
}

func (w timedWriter) Write(p []byte) (int, error) {
	w.airtime.addWriters(1)
	defer w.airtime.addWriters(-1)
	return w.ResponseWriter.Write(p)
}

// Unwrap serves http.ResponseController.
func (w timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
