package tablet

import (
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/title"
)

const (
	bulletinEvery = 30 * time.Second
	downloadRetry = 5 * time.Second
)

// forecast is what the tablet has downloaded about the city. It only guides choices, so it is
// fetched in the background, over the radio, and used however stale it is.
type forecast struct {
	placement download[placement.Placement]
	flow      download[flow.Model]

	bulletin     flow.Bulletin
	nextBulletin time.Time
}

// download is the newest blob of one kind that the tablet has, and the one that it wants.
type download[T any] struct {
	value      *T
	have, want title.Hash
	running    bool
	retry      time.Time
}

func (f *forecast) current() fetch.Forecast {
	now := fetch.Forecast{Flow: f.flow.value, Bulletin: f.bulletin}
	if f.placement.value != nil {
		now.Placement = f.placement.value
	}
	return now
}

// refreshForecast starts the downloads that are due.
func (t *Tablet) refreshForecast() {
	f, r := &t.forecast, t.radio
	if r == nil || t.cfg.Policy != fetch.Full {
		return
	}
	f.placement.refresh(t, &t.cfg.Shared.placements, placement.Decode)
	f.flow.refresh(t, &t.cfg.Shared.flows, flow.DecodeModel)
	if len(t.streams) == 0 || time.Now().Before(f.nextBulletin) {
		return
	}
	f.nextBulletin = time.Now().Add(downloadRetry)
	t.spawn(func() {
		if bulletin, err := r.client.Bulletin(r.ctx); err == nil && len(bulletin) > 0 {
			t.mu.Lock()
			defer t.mu.Unlock()
			f.bulletin, f.nextBulletin = bulletin, time.Now().Add(bulletinEvery)
		}
	})
}

func (d *download[T]) refresh(t *Tablet, cache *byDigest[T], decode func([]byte) (*T, error)) {
	want, r := d.want, t.radio
	if want == d.have || d.running {
		return
	}
	if value := cache.get(want); value != nil {
		d.value, d.have = value, want
		return
	}
	if time.Now().Before(d.retry) || t.life.Err() != nil || !cache.claim(want) {
		return
	}
	d.running = true
	t.spawn(func() {
		defer cache.release(want)
		var value *T
		b, err := r.client.Blob(r.ctx, want)
		if err == nil {
			value, err = decode(b)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if d.running = false; err != nil {
			slog.Debug("can't download a forecast", "digest", want, "error", err)
			d.retry = time.Now().Add(downloadRetry)
			return
		}
		cache.put(want, value)
		d.value, d.have = value, want
	})
}
