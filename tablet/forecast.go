package tablet

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/guide"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

const (
	bulletinEvery = 30 * time.Second
	downloadRetry = 5 * time.Second
	// forecastRate is the mean of the bytes a second that a tablet spends on each kind of blob: 1.3% of
	// a 6 Mbps stream. A city's placement has over 10 MB, and a repair can replace it every 20 s.
	forecastRate = 10e3
)

// forecast is what the tablet has downloaded about the city. It only guides choices, so it is
// fetched in the background, over the radio, and used however stale it is.
type forecast struct {
	placement download[provenPlacement]
	flow      download[flow.Model]

	bulletin     flow.Bulletin
	nextBulletin time.Time
}

// download is the newest blob of one kind that the tablet has, and the one that it wants.
type download[T any] struct {
	value      *T
	have, want title.Hash
	running    bool
	notBefore  time.Time
	// start is what earlier contacts brought of the blob begun, since a city's placement can take several.
	start []byte
	begun title.Hash
}

// provenPlacement is a placement with the tree that proves each access point's share of it.
type provenPlacement struct {
	*placement.Placement
	tree *placement.Tree
}

func decodePlacement(encoded []byte) (*provenPlacement, error) {
	p, err := placement.Decode(encoded)
	if err != nil {
		return nil, err
	}
	return &provenPlacement{p, p.Tree()}, nil
}

// proof lets an access point that missed the news switch to the tablet's placement. It is nil
// until that placement is downloaded.
func (f *forecast) proof(ap int32) placement.Proof {
	if d := &f.placement; d.value != nil && d.have == d.want {
		return d.value.tree.Proof(ap)
	}
	return nil
}

func (f *forecast) answer(ask *guide.Ask) *guide.Answer {
	city := guide.City{Flow: f.flow.value, Bulletin: f.bulletin}
	if f.placement.value != nil {
		city.Placement, city.Number = f.placement.value.Placement, f.placement.value.Number
	}
	var answer guide.Answer
	city.Answer(ask, &answer)
	return &answer
}

// refreshForecast starts the downloads that are due.
func (t *Tablet) refreshForecast() {
	f, r := &t.forecast, t.radio
	if r == nil || r.ctx.Err() != nil || t.cfg.Policy != fetch.Full && t.cfg.Policy != fetch.Greedy {
		return
	}
	f.placement.refresh(t, &t.cfg.Shared.placements, decodePlacement)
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
	if time.Now().Before(d.notBefore) || t.life.Err() != nil || !cache.claim(want) {
		return
	}
	if d.running = true; d.begun != want {
		d.start, d.begun = nil, want
	}
	t.spawn(func() {
		defer cache.release(want)
		var value *T
		b, err := d.finish(r)
		if err == nil {
			value, err = decode(b)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if d.running = false; err != nil {
			slog.Debug("can't download a forecast", "digest", want, "error", err)
			if r.ctx.Err() == nil { // otherwise the next access point carries on at once
				d.notBefore = time.Now().Add(downloadRetry)
			}
			return
		}
		cache.put(want, value)
		d.value, d.have = value, want
		d.notBefore = time.Now().Add(time.Duration(len(b)) * (time.Second / forecastRate))
	})
}

// finish reads the rest of the blob. Only the one running download calls it.
func (d *download[T]) finish(r *radio) ([]byte, error) {
	body, err := r.client.OpenBlob(r.ctx, d.begun, int64(len(d.start)))
	if err != nil {
		if wire.Status(err) == http.StatusRequestedRangeNotSatisfiable { // the start is not this blob's
			d.start = nil
		}
		return nil, err
	}
	defer body.Close()
	whole := bytes.NewBuffer(d.start)
	_, err = whole.ReadFrom(io.LimitReader(body, int64(apapi.MaxBlobBytes-len(d.start))))
	if d.start = whole.Bytes(); err != nil {
		return nil, err
	}
	if d.start = nil; title.Sum(whole.Bytes()) != d.begun {
		return nil, title.ErrWrongBytes
	}
	return whole.Bytes(), nil
}
