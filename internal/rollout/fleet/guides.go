package fleet

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/model/placement"
)

// guides answers tablets' questions about the road ahead from this node's memory, so it needs neither
// a leader nor a majority. It keeps and logs nothing of a question.
type guides struct {
	node      *node
	answerers *answerers

	mu       sync.Mutex
	model    *flow.Model
	bulletin flow.Bulletin
	prefetch *demand.Forecast
	limits   map[int32]*rate.Limiter
	// densities were sampled from the model and this placement.
	densities *guide.Densities
	sampled   placement.Number
}

func newGuides(n *node) *guides {
	g := &guides{node: n, limits: map[int32]*rate.Limiter{}}
	g.answerers = newAnswerers(n.metrics, n.host.Log, g.city)
	return g
}

// serve is for an access point that has no stream.
func (g *guides) serve(w http.ResponseWriter, r *http.Request) error {
	ap, err := g.node.hub.identify(r)
	if err != nil {
		return err
	}
	answered := make(chan []byte, 1)
	q := &question{done: func(answer []byte) { answered <- answer }}
	err = wire.CBOR.Read(r, guide.MaxAskBytes, &q.ask)
	if err != nil {
		return err
	}
	err = g.submit(ap, q)
	if err != nil {
		return err
	}
	select {
	case <-r.Context().Done():
		return r.Context().Err()
	case answer := <-answered:
		if answer == nil {
			return wire.ErrOverloaded
		}
		wire.CBOR.WriteEncoded(w, answer)
		return nil
	}
}

// submit passes a question to the answerers, unless it is out of bounds or the access point asks too often.
func (g *guides) submit(ap int32, q *question) error {
	err := q.ask.Check()
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if !g.limit(ap).AllowN(time.Now(), q.ask.Work()) {
		g.node.metrics.guidesRefused.Inc()
		return wire.Errorf(http.StatusTooManyRequests, "an access point may ask for about %d guides a second", guide.WorkPerSecond)
	}
	g.answerers.submit(q)
	return nil
}

func (g *guides) limit(ap int32) *rate.Limiter {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.limits[ap] == nil {
		g.limits[ap] = rate.NewLimiter(guide.WorkPerSecond, guide.WorkBurst)
	}
	return g.limits[ap]
}

// viewSeconds gives how long views last on average, or 0 before there is a model.
func (g *guides) viewSeconds() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.model == nil {
		return 0
	}
	return g.model.Audience.MeanSeconds()
}

func (g *guides) city() (city guide.City) {
	active := g.node.hub.snapshot().Active
	if active != nil {
		city = guide.City{Number: active.Number, Placement: active.Placement, Tree: active.Tree()}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.densities == nil || g.sampled != city.Number {
		g.densities, g.sampled = new(guide.Densities), city.Number
	}
	city.Flow, city.Bulletin, city.Densities = g.model, g.bulletin, g.densities
	if hot := g.node.hot.Load(); hot != nil {
		g.prefetch = g.prefetch.For(*hot)
	}
	city.Prefetch = g.prefetch
	return city
}

// setBulletin keeps the jams and dark areas that a new leader has yet to hear of.
func (g *guides) setBulletin(bulletin flow.Bulletin) {
	g.mu.Lock()
	defer g.mu.Unlock()
	bulletin.FillFrom(g.bulletin)
	g.bulletin = bulletin
}

// followModel loads each new flow model.
func (g *guides) followModel(ctx context.Context) {
	var loaded title.Hash
	for ctx.Err() == nil {
		r, changed := g.node.mirror.watch()
		if r.settings.Model != loaded {
			err := g.loadModel(ctx, r.settings.Model)
			if err != nil {
				g.node.host.Log.Warn("flow model not loaded", "error", err)
				pause.For(ctx, 5*retryPause)
				continue
			}
			loaded = r.settings.Model
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (g *guides) loadModel(ctx context.Context, digest title.Hash) error {
	encoded, err := blobReader{ctx, g.node.host}.Get(placement.Digest(digest))
	if err != nil {
		return err
	}
	model, err := flow.DecodeModel(encoded)
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.model, g.densities = model, nil
	return nil
}
