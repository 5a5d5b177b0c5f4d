package origin

import (
	"net/http"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// listing is the catalogue as JSON, kept until a title or a forecast changes. Sorting and encoding the city's
// 8,000 titles costs the node far more than sending them.
type listing struct {
	mu        sync.Mutex
	body      []byte
	stale     <-chan struct{}
	forecasts *Forecasts
}

func (s *service) serveTitles(w http.ResponseWriter, r *http.Request) error {
	forecasts, err := s.lent.Forecasts.Current(r.Context())
	if err != nil {
		return err
	}
	if IsForMonitor(r) {
		titles, _ := s.titlesWith(forecasts)
		now := s.clock.read().earliest
		return wire.JSON.Write(w, slices.DeleteFunc(titles, func(t originapi.Title) bool { return t.IsUnderEmbargoAt(now) }))
	}
	body, err := s.listTitles(forecasts)
	if err == nil {
		wire.JSON.WriteEncoded(w, body)
	}
	return err
}

// oneTitle gives a title's entry as the listing has it.
func (s *service) oneTitle(r *http.Request) (originapi.Title, error) {
	name := r.URL.Query().Get("name")
	entry := s.catalogue.Named(name)
	if IsForMonitor(r) && entry.IsUnderEmbargoAt(s.clock.read().earliest) {
		entry = originapi.Title{Name: name, State: originapi.Unknown}
	}
	if entry.State == originapi.Unknown || r.Header.Get("Prefer") == originapi.PreferMinimal {
		return entry, nil
	}
	forecasts, err := s.lent.Forecasts.Current(r.Context())
	entry.ForecastOverride = forecasts.Of(entry.Name)
	return entry, err
}

func (s *service) listTitles(forecasts *Forecasts) (_ []byte, err error) {
	l := &s.listing
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.stale:
		l.body = nil
	default:
	}
	if l.body == nil || l.forecasts != forecasts {
		titles, changed := s.titlesWith(forecasts)
		l.stale, l.forecasts = changed, forecasts
		l.body, err = wire.JSON.Marshal(titles)
	}
	return l.body, err
}

// titlesWith is the catalogue's Titles, with the operators' forecasts.
func (s *service) titlesWith(forecasts *Forecasts) ([]originapi.Title, <-chan struct{}) {
	titles, changed := s.catalogue.Titles()
	for i := range titles {
		titles[i].ForecastOverride = forecasts.Of(titles[i].Name)
	}
	return titles, changed
}
