package ap

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/store"
)

const (
	// mostLegs bounds the sources that may fail one pull, and mostLies how often it starts again after wrong bytes.
	mostLegs = 6
	mostLies = 2
)

var (
	errOriginLost = errors.New("the origin has fallen silent")
	errNoSource   = errors.New("the origin is down, and no neighbour can send the chunk")
)

// A pull reads one chunk for viewers, from one source after another.
type pull struct {
	cancel context.CancelCauseFunc
	puller *puller
	ctx    context.Context //nolint:containedctx // Read takes none.
	chunk  store.Chunk
	passes bool // through memory

	// The core's lock guards these. latest is the last moment to go on and be on time, and
	// leaveOrigin is set while the origin is the source.
	latest      float64
	leaveOrigin context.CancelCauseFunc
	// ready says that it has a source, and stepped is the last step that listed it.
	ready   bool
	stepped uint64
	// standing is set under the same lock.
	standing atomic.Int32
	// listed is raised when the scheduler has the pull run, or makes it the next.
	listed signal

	leg    *leg // nil between sources
	offset int64
	// senders have sent some of the bytes so far.
	senders []int32
	failed  int
}

// run verifies and stores the chunk. If a neighbour may have lied, it starts again without that one.
func (p *pull) run(id chunk.ID) (err error) {
	ps := p.puller
	p.chunk, err = ps.tracks.describe(p.ctx, id)
	if err != nil {
		return err
	}
	for lies := 0; ; lies++ {
		err = ps.downloader.put(p.ctx, p.put)
		p.endLeg()
		if !errors.Is(err, store.ErrMismatch) {
			return err
		}
		ps.downloader.blame(id, p.senders)
		onlyOrigin := slices.Equal(p.senders, []int32{duty.Origin})
		if onlyOrigin || lies == mostLies {
			return err
		}
		p.advance(-p.offset)
		p.senders = nil
	}
}

func (p *pull) put() error {
	if p.passes {
		return p.puller.store.Pass(p.chunk, p)
	}
	return p.putOnDisk()
}

func (p *pull) Read(b []byte) (int, error) {
	for p.offset < int64(p.chunk.Size) {
		if p.leg == nil {
			err := p.beginLeg()
			if err != nil {
				return 0, err
			}
		}
		from := p.leg.from
		n, err := p.leg.Read(b)
		if n > 0 {
			p.puller.backhaul.life.note()
			p.advance(int64(n))
			if !slices.Contains(p.senders, from) {
				p.senders = append(p.senders, from)
			}
		}
		if err != nil && p.offset < int64(p.chunk.Size) {
			err = p.recover(from, err)
		}
		if n > 0 || err != nil {
			return n, err
		}
	}
	return 0, io.EOF
}

func (p *pull) advance(bytes int64) {
	ps := p.puller
	p.offset += bytes
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.arrived.Add(ps.now(), float64(bytes))
	if ps.pulls[p.chunk.ID] == p {
		ps.scheduler.Pulled(p.chunk.ID, float64(bytes))
	}
}

// recover lets go of a source that has failed, and gives an error if no other is to be tried.
func (p *pull) recover(from int32, cause error) error {
	p.endLeg()
	switch {
	case p.ctx.Err() != nil:
		return cause
	case errors.Is(cause, errPaused):
		return p.awaitTurn()
	case errors.Is(cause, errSlowSource):
		p.puller.shun(from, relay.Lagged)
	case from != duty.Origin:
		p.puller.neighbours.peerFailed(from, cause)
	case !p.puller.hasHolder(p.chunk.ID):
		return cause
	default:
		p.puller.shun(from, relay.Silent)
	}
	p.failed++
	if p.failed == mostLegs {
		return cause
	}
	return nil
}

func (p *pull) stands() standing { return standing(p.standing.Load()) }

// stand sets the pull's standing, and notes any change in a grant.
func (p *pull) stand(s standing, g *grant) {
	if standing(p.standing.Swap(int32(s))) != s {
		g.reordered, g.anotherRuns = true, g.anotherRuns || s == running
	}
}

// awaitTurn returns when a paused pull is to go on, or is the next to.
func (p *pull) awaitTurn() error {
	select {
	case <-p.listed: // That was its last turn.
	default:
	}
	if p.stands() == paused {
		p.listed.wait(p.ctx)
	}
	return context.Cause(p.ctx)
}

// beginLeg searches until a source has begun to send.
func (p *pull) beginLeg() error {
	ps := p.puller
	search := relay.Search{Chunk: p.chunk.ID, Began: ps.now(), Bytes: float64(int64(p.chunk.Size) - p.offset)}
	for p.ctx.Err() == nil {
		ps.mu.Lock()
		search.HoldsUp = ps.scheduler.HoldsUp(p.chunk.ID)
		try := ps.sources.Next(ps.now(), &search, p.latest-ps.now(), ps.outlook.Rate, ps.roundTrip())
		ps.mu.Unlock()
		from, found := duty.Origin, try.Origin
		if len(try.Ask) > 0 {
			from, found = ps.neighbours.firstFree(p.ctx, p.chunk.ID, try)
		} else if !found {
			return errNoSource
		}
		if !found {
			continue
		}
		err := p.open(from, try.Least)
		if err == nil {
			return nil
		}
		if refused(err) {
			continue // Someone else was quicker.
		}
		err = p.recover(from, err)
		if err != nil {
			return err
		}
	}
	return context.Cause(p.ctx)
}

// open asks a source for the rest of the chunk, at no less than the given rate.
func (p *pull) open(from int32, least float64) (err error) {
	ps, ctx := p.puller, p.ctx
	if from == duty.Origin {
		var leave context.CancelCauseFunc
		ctx, leave = context.WithCancelCause(ctx)
		ps.mu.Lock()
		p.leaveOrigin = leave
		ps.mu.Unlock()
	}
	p.leg, err = ps.downloader.openLeg(ctx, &download{chunk: p.chunk, kind: store.Spare, from: from, offset: p.offset, least: least, stands: p.stands})
	if err != nil {
		return err
	}
	p.setReady(true, p.leg.source.most)
	return nil
}

// setReady tells the scheduler that the pull has a source, which gives at most so many bytes a second, or that it has lost it.
func (p *pull) setReady(ready bool, most float64) {
	ps := p.puller
	ps.update(func() {
		p.ready = ready
		if ps.pulls[p.chunk.ID] != p {
			return
		}
		if ready {
			ps.scheduler.Sourced(p.chunk.ID, most)
		}
		ps.scheduler.Ready(p.chunk.ID, ready)
	})
}

func (p *pull) endLeg() {
	if p.leg != nil {
		p.leg.close()
		p.leg = nil
		p.setReady(false, 0)
	}
	p.puller.mu.Lock()
	defer p.puller.mu.Unlock()
	if p.leaveOrigin != nil {
		p.leaveOrigin(nil)
		p.leaveOrigin = nil
	}
}
