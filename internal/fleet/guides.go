package fleet

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/guide"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

const (
	// An access point may ask for this much guide.Ask.Work. A jam of 300 tablets asks for ten a second
	// for each track that they play, and for all at once when the access point restarts.
	guideWorkPerSecond, guideWorkBurst = 40, 300
	// guideTurnWait is short, since a tablet plans without its guide after a fifth of a second.
	guideTurnWait = 250 * time.Millisecond
)

// guides answers tablets' questions about the road ahead from this node's memory, so it needs neither
// a leader nor a majority. It keeps and logs nothing of a question.
type guides struct {
	node *node
	// turns leaves half of the cores to heartbeats and chunks.
	turns *wire.Gate
	// answers lends their memory. Growing it anew was most of a node's garbage, and guides are shed during collections.
	answers sync.Pool

	mu       sync.Mutex
	model    *flow.Model
	bulletin flow.Bulletin
	limits   map[int32]*rate.Limiter
}

func newGuides(n *node) *guides {
	turns := wire.NewGate(max(runtime.GOMAXPROCS(0)/2, 1), guideTurnWait, n.metrics.guidesRefused.Inc)
	return &guides{node: n, turns: turns, answers: sync.Pool{New: func() any { return new(guide.Answer) }}, limits: map[int32]*rate.Limiter{}}
}

func (g *guides) serve(w http.ResponseWriter, r *http.Request) error {
	ap, err := g.node.office.identify(r)
	if err != nil {
		return err
	}
	var ask guide.Ask
	err = wire.CBOR.Read(r, guide.MaxAskBytes, &ask)
	if err != nil {
		return err
	}
	err = ask.Check()
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if !g.limit(ap).AllowN(time.Now(), ask.Work()) {
		g.node.metrics.guidesRefused.Inc()
		return wire.Errorf(http.StatusTooManyRequests, "an access point may ask for about %d guides a second", guideWorkPerSecond)
	}
	encoded, err := g.answer(r.Context(), &ask)
	if err != nil {
		return err
	}
	g.node.metrics.guides.Inc()
	wire.CBOR.WriteEncoded(w, encoded)
	return nil
}

func (g *guides) limit(ap int32) *rate.Limiter {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.limits[ap] == nil {
		g.limits[ap] = rate.NewLimiter(guideWorkPerSecond, guideWorkBurst)
	}
	return g.limits[ap]
}

// answer ends its turn before the answer is sent, so a slow backhaul holds up no other.
func (g *guides) answer(ctx context.Context, ask *guide.Ask) ([]byte, error) {
	city := g.city()
	err := g.turns.Enter(ctx)
	if err != nil {
		return nil, err
	}
	defer g.turns.Leave()
	answer, _ := g.answers.Get().(*guide.Answer)
	defer g.answers.Put(answer)
	city.Answer(ask, answer)
	return wire.CBOR.Marshal(answer)
}

func (g *guides) city() (city guide.City) {
	active := g.node.office.snapshot().Active
	if active != nil {
		city = guide.City{Number: active.Number, Placement: active.Placement, Tree: active.Tree()}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	city.Flow, city.Bulletin = g.model, g.bulletin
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
	g.model = model
	return nil
}
