package origin

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// listing is the catalogue as JSON, kept until a title or a forecast changes. Sorting and encoding the city's
// 8,000 titles costs the node far more than sending them.
type listing struct {
	mu        sync.Mutex
	body      []byte
	stale     <-chan struct{}
	forecasts *Forecasts
}

// titleBrowser shows staff the titles, with their manifests and cards.
type titleBrowser struct {
	catalogue *catalogue.Catalogue
	clock     *majorityClock
	hooks     *Hooks
	titles    *replica.Shelf
	openChunk func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error)

	listing listing
}

func (b *titleBrowser) serveTitles(w http.ResponseWriter, r *http.Request) error {
	forecasts, err := b.hooks.Forecasts.Current(r.Context())
	if err != nil {
		return err
	}
	if IsForMonitor(r) {
		titles, _ := b.titlesWith(forecasts)
		now := b.clock.read().earliest
		return wire.JSON.Write(w, slices.DeleteFunc(titles, func(t originapi.Title) bool { return t.IsUnderEmbargoAt(now) }))
	}
	body, err := b.listTitles(forecasts)
	if err == nil {
		wire.JSON.WriteEncoded(w, body)
	}
	return err
}

// oneTitle gives a title's entry as the listing has it.
func (b *titleBrowser) oneTitle(r *http.Request) (originapi.Title, error) {
	name := r.URL.Query().Get("name")
	entry := b.catalogue.Library.Named(name)
	if IsForMonitor(r) && entry.IsUnderEmbargoAt(b.clock.read().earliest) {
		entry = originapi.Title{Name: name, State: originapi.Unknown}
	}
	entry.TakenDown = !IsForMonitor(r) && b.catalogue.Library.IsLostAndTakenDown(entry)
	if entry.State == originapi.Unknown || r.Header.Get("Prefer") == originapi.PreferMinimal {
		return entry, nil
	}
	forecasts, err := b.hooks.Forecasts.Current(r.Context())
	entry.ForecastOverride = forecasts.Of(entry.Name)
	return entry, err
}

func (b *titleBrowser) listTitles(forecasts *Forecasts) (_ []byte, err error) {
	l := &b.listing
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.stale:
		l.body = nil
	default:
	}
	if l.body == nil || l.forecasts != forecasts {
		titles, changed := b.titlesWith(forecasts)
		l.stale, l.forecasts = changed, forecasts
		l.body, err = wire.JSON.Marshal(titles)
	}
	return l.body, err
}

// titlesWith is the catalogue's Titles, with the operators' forecasts.
func (b *titleBrowser) titlesWith(forecasts *Forecasts) ([]originapi.Title, <-chan struct{}) {
	titles, changed := b.catalogue.Library.Titles()
	for i := range titles {
		titles[i].ForecastOverride = forecasts.Of(titles[i].Name)
	}
	return titles, changed
}
