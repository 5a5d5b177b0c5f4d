package origin

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// recorder mends the record of credentials by the certificates that callers show. A restore sets the
// record back, and their holders have no reason to ask for anything. No request waits for it.
type recorder struct {
	catalogue *catalogue.Catalogue
	authority *trust.Authority
	due       chan struct{}

	mu      sync.Mutex
	waiting map[string]catalogue.Shown
}

func newRecorder(c *catalogue.Catalogue, authority *trust.Authority) *recorder {
	return &recorder{catalogue: c, authority: authority, due: make(chan struct{}, 1), waiting: map[string]catalogue.Shown{}}
}

// note takes a request from anyone but another node.
func (r *recorder) note(request *http.Request) {
	_, certified := trust.Peer(request.TLS)
	if !certified {
		return
	}
	shown, lacking := r.catalogue.Credentials.Unrecorded(r.authority, request.TLS.PeerCertificates[0], actorOf(request).From)
	if !lacking {
		return
	}
	r.mu.Lock()
	r.waiting[shown.Subject()] = shown
	r.mu.Unlock()
	select {
	case r.due <- struct{}{}:
	default:
	}
}

// run writes what has been noted, until ctx ends. It never gives one up, since an access point's stream is one request.
func (r *recorder) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.due:
		}
		all := r.take()
		for r.catalogue.Credentials.Record(ctx, r.authority, all) != nil {
			if !pause.For(ctx, settleWait) {
				return
			}
		}
	}
}

func (r *recorder) take() []catalogue.Shown {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := slices.Collect(maps.Values(r.waiting))
	clear(r.waiting)
	return all
}
