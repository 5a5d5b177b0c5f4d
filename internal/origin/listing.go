package origin

import (
	"net/http"
	"sync"

	"velmora.example/roadside.git/internal/wire"
)

// listing is the catalogue as JSON, kept until a title changes. Sorting and encoding the city's
// 8,000 titles costs the node far more than sending them.
type listing struct {
	mu    sync.Mutex
	body  []byte
	stale <-chan struct{}
}

func (s *service) serveTitles(w http.ResponseWriter, _ *http.Request) error {
	body, err := s.listTitles()
	if err == nil {
		wire.JSON.WriteEncoded(w, body)
	}
	return err
}

func (s *service) listTitles() (_ []byte, err error) {
	l := &s.listing
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.stale:
		l.body = nil
	default:
	}
	if l.body == nil {
		titles, changed := s.catalogue.Titles()
		l.stale = changed
		l.body, err = wire.JSON.Marshal(titles)
	}
	return l.body, err
}
