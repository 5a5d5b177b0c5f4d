package ap

import (
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// A tablet's quota goes by connection, since a fleet may share a credential and a gateway's address.
// These bound what all the connections of one device, and of one credential, hold together. They
// apply only while someone else is asking, so a fleet that is alone has the whole access point.
const (
	// requestsPerDevice is eight tablets' quotas, and far more than the radio sends at once.
	requestsPerDevice = 96
	// requestsPerCredential leaves others a quarter of the 256 requests that can be admitted.
	requestsPerCredential = 192
	// askingLasts is more than the 4 s between a viewer's chunks.
	askingLasts = 10 * time.Second
)

// A fairShare counts the open requests of each holder of one kind.
type fairShare struct {
	kind     string
	most     int
	holderOf func(*http.Request) string

	mu   sync.Mutex
	open map[string]int
	// latest asked last, at latestAt. Someone else last did at otherAt.
	latest            string
	latestAt, otherAt time.Time
}

// fairShares has both kinds.
type fairShares struct{ devices, credentials *fairShare }

func newFairShares() fairShares {
	return fairShares{
		devices:     &fairShare{kind: "device", most: requestsPerDevice, holderOf: wire.Client, open: map[string]int{}},
		credentials: &fairShare{kind: "credential", most: requestsPerCredential, holderOf: credentialOf, open: map[string]int{}},
	}
}

func (s fairShares) limit(next wire.Handler) wire.Handler {
	return s.devices.limit(s.credentials.limit(next))
}

func credentialOf(r *http.Request) string {
	id, _ := trust.Peer(r.TLS)
	return id.Subject()
}

// limit answers 429 to a holder that has its share.
func (f *fairShare) limit(next wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		holder := f.holderOf(r)
		if !f.enter(holder) {
			return wire.Errorf(http.StatusTooManyRequests, "too many open requests: the limit is %d for one %s", f.most, f.kind)
		}
		defer f.leave(holder)
		return next(w, r)
	}
}

func (f *fairShare) enter(holder string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if holder != f.latest {
		f.latest, f.otherAt = holder, f.latestAt
	}
	f.latestAt = time.Now()
	if f.open[holder] >= f.most && time.Since(f.otherAt) < askingLasts {
		return false
	}
	f.open[holder]++
	return true
}

func (f *fairShare) leave(holder string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open[holder]--
	if f.open[holder] == 0 {
		delete(f.open, holder)
	}
}
