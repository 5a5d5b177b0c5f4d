package callback

import (
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// mostLines lets a fleet work in which few sites can be dialled. Each takes a connection and a request from the tablets.
	mostLines = 16
	// mostWaiting calls on one line are more than a site could serve.
	mostWaiting = 16
)

// A Switchboard is a go-between's part. Its callers must have shown an access point's credential. The zero value has no lines.
type Switchboard struct {
	mu    sync.Mutex
	lines map[string]chan apapi.Call // by the site's name
}

// Attend holds a site's line open, and passes on its calls.
func (s *Switchboard) Attend(w http.ResponseWriter, r *http.Request) error {
	site, _ := trust.Peer(r.TLS)
	line, opened := s.open(site.Name)
	if !opened {
		return wire.Errorf(http.StatusServiceUnavailable, "this access point is the go-between of %d others already", mostLines)
	}
	defer s.drop(site.Name, line)
	wire.SetType(w, wire.TypeBytes)
	for call := (apapi.Call{}); apapi.WriteCall(w, call) == nil; {
		select {
		case call, opened = <-line:
			if !opened {
				return nil
			}
		case <-time.After(apapi.LinePulse):
			call = apapi.Call{}
		case <-r.Context().Done():
			return nil
		}
	}
	return nil
}

// open ends the site's earlier line, which may have died unseen.
func (s *Switchboard) open(name string) (line chan apapi.Call, opened bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch earlier := s.lines[name]; {
	case earlier != nil:
		close(earlier)
	case len(s.lines) >= mostLines:
		return nil, false
	case s.lines == nil:
		s.lines = map[string]chan apapi.Call{}
	}
	s.lines[name] = make(chan apapi.Call, mostWaiting)
	return s.lines[name], true
}

func (s *Switchboard) drop(name string, line chan apapi.Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines[name] == line {
		delete(s.lines, name)
	}
}

// Ring puts a call on a site's line.
func (s *Switchboard) Ring(_ *http.Request, ring apapi.Ring) (struct{}, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case s.lines[ring.Name] <- ring.Call:
		return struct{}{}, nil
	default:
		return struct{}{}, wire.Errorf(http.StatusNotFound, "that access point takes no calls here now")
	}
}
