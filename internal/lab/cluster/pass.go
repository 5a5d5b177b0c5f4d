package cluster

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/scenario"
)

// headerPass takes a Pass from a vehicle's shaper to an access point's. The daemons know nothing of it.
const headerPass = "Shaper-Pass"

// A Pass is one vehicle's contact on the wall clock. Both ends of its radio link are shaped by it.
type Pass struct {
	Zero    time.Time
	Contact scenario.Contact
}

// Signal follows the contact through the city's radio profile. The zero Pass has full signal.
func (p Pass) Signal(physics *scenario.Physics) shape.Signal {
	return func() float64 {
		if p.Zero.IsZero() {
			return 1
		}
		share, _ := physics.RadioShare(p.Contact, time.Since(p.Zero).Seconds())
		return share
	}
}

// Transport has each request for a chunk name the pass.
func (p Pass) Transport(next http.RoundTripper) http.RoundTripper {
	return passTransport{fmt.Sprint(p.Zero.UnixMicro(), p.Contact.Enter, p.Contact.Leave, p.Contact.Fade), next}
}

type passTransport struct {
	pass string
	next http.RoundTripper
}

func (t passTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if apapi.IsChunk(r) {
		r = r.Clone(r.Context())
		r.Header.Set(headerPass, t.pass)
	}
	return t.next.RoundTrip(r)
}

// passOf gives the zero Pass for a client that is in no vehicle.
func passOf(r *http.Request) (p Pass) {
	var zero int64
	_, err := fmt.Sscan(r.Header.Get(headerPass), &zero, &p.Contact.Enter, &p.Contact.Leave, &p.Contact.Fade)
	if err == nil {
		p.Zero = time.UnixMicro(zero)
	}
	return p
}

// tabletLinks gives each connection to an access point a pipe of its own, while it has a request open.
type tabletLinks struct {
	scale shape.Scale
	rate  float64

	mu   sync.Mutex
	open map[string]*tabletLink
}

type tabletLink struct {
	pipe     *shape.Pipe
	requests int
}

func (ls *tabletLinks) of(r *http.Request) *shape.Pipe {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	link := ls.open[r.RemoteAddr]
	if link == nil {
		link = &tabletLink{pipe: shape.NewRadio(ls.scale, ls.rate)}
		ls.open[r.RemoteAddr] = link
	}
	link.requests++
	context.AfterFunc(r.Context(), func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		link.requests--
		if link.requests == 0 {
			delete(ls.open, r.RemoteAddr)
		}
	})
	return link.pipe
}
