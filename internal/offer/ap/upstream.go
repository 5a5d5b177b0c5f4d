package ap

import (
	"context"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/agent"
	"velmora.example/roadside.git/internal/offer/store"
)

// upstream is the origin, as the other parts reach it.
type upstream struct {
	*env
	backhaul *backhaul
	origin   *originapi.Client
	agent    atomic.Pointer[agent.Agent]
	passes   *agent.Passes
	// lookups bounds the tablets' questions about titles that are being passed on.
	lookups *wire.Gate
	// passless bounds those about tracks that show no pass. Each chunk of a stock needs one, and they would crowd the others out.
	passless *wire.Gate
}

// withAgent calls use if the agent has started.
func (u *upstream) withAgent(use func(*agent.Agent)) {
	if a := u.agent.Load(); a != nil {
		use(a)
	}
}

func (u *upstream) reportContact(tablet bidding.Tablet, enter, leave time.Time) {
	u.withAgent(func(a *agent.Agent) { a.Contact(uint64(tablet), enter, leave) })
}

func (u *upstream) connected() bool {
	a := u.agent.Load()
	return a != nil && a.Connected()
}

// askAsViewer puts a tablet's question about a title to the origin, in its turn.
func (u *upstream) askAsViewer(ctx context.Context, ask func(context.Context) error) error {
	return u.askThrough(ctx, u.lookups, ask)
}

func (u *upstream) askThrough(ctx context.Context, gate *wire.Gate, ask func(context.Context) error) error {
	if !u.backhaul.up() {
		return errNoBackhaul
	}
	if err := u.passes.CheckCluster(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	err := gate.Enter(ctx)
	if err != nil {
		return err
	}
	defer gate.Leave()
	answered := u.backhaul.expect()
	err = ask(ctx)
	answered(err)
	return err
}

// describeAlone asks the origin for one chunk's size and hash. A share has only a few chunks of most
// tracks, so their whole lists would add about 1% to filling, and push the viewers' out of the cache.
func (u *upstream) describeAlone(ctx context.Context, id chunk.ID) (store.Chunk, error) {
	ctx, cancel := context.WithTimeout(ctx, trackWait)
	defer cancel()
	answered := u.backhaul.expect()
	c, err := u.origin.Describe(ctx, id)
	answered(err)
	return store.Chunk{ID: id, Size: c.Size, Digest: c.Hash}, err
}
