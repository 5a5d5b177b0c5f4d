package ap

import (
	"context"
	"errors"
	"io"
	"slices"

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
	transfer
	daemon *Daemon
	ctx    context.Context //nolint:containedctx // Read takes none.
	chunk  store.Chunk
	passes bool // through memory

	// The daemon's lock guards these. latest is the last moment to go on and be on time, and
	// leaveOrigin is set while the origin is the source.
	latest      float64
	leaveOrigin context.CancelCauseFunc
	// listed is raised when the scheduler has the pull run, or makes it the next.
	listed signal

	leg    *leg // nil between sources
	offset int64
	// senders have sent some of the bytes so far.
	senders []int32
	failed  int
}

// startPull fetches a chunk into spare space, once for all who wait for it.
func (d *Daemon) startPull(id chunk.ID, passes bool) {
	ctx, cancel := context.WithCancelCause(d.life)
	p := &pull{transfer: transfer{cancel: cancel}, daemon: d, ctx: ctx, passes: passes, listed: newSignal()}
	d.pulls[id] = p
	go func() {
		defer cancel(nil)
		err := p.run(id)
		if err != nil && ctx.Err() == nil {
			d.log.Debug("a pull failed", "chunk", id, "error", err)
			d.metrics.failures.WithLabelValues("pull").Inc()
		}
		d.update(func() {
			switch d.pulls[id] {
			case p:
				delete(d.pulls, id)
				d.endPull(id, err)
			case nil: // It was abandoned, perhaps just as it ended.
				if err == nil {
					d.scheduler.PullEnded(id, true)
				}
			}
			// A copy that is not on offer stays listed, for the next who ask to relay it, until it is deleted.
			if d.store.Kind(id) <= store.Spare {
				d.recount(id)
			}
		})
	}()
}

func (d *Daemon) endPull(id chunk.ID, err error) {
	if errors.Is(err, errNoSource) {
		d.scheduler.Unsourced(id, d.sources.WhyNot(d.now(), id))
	} else {
		d.scheduler.PullEnded(id, err == nil)
	}
}

// run verifies and stores the chunk. If a neighbour may have lied, it starts again without that one.
func (p *pull) run(id chunk.ID) (err error) {
	d := p.daemon
	p.chunk, err = d.describe(p.ctx, id)
	if err != nil {
		return err
	}
	for lies := 0; ; lies++ {
		err = d.put(p.ctx, p.put)
		p.endLeg()
		if !errors.Is(err, store.ErrMismatch) {
			return err
		}
		d.blame(id, p.senders)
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
		return p.daemon.store.Pass(p.chunk, p)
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
	d := p.daemon
	p.offset += bytes
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pulls[p.chunk.ID] == p {
		d.scheduler.Pulled(p.chunk.ID, float64(bytes))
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
		p.daemon.shun(from, relay.Slow)
	case from != duty.Origin:
		p.daemon.peerFailed(from, cause)
	case !p.daemon.hasHolder(p.chunk.ID):
		return cause
	default:
		p.daemon.shun(from, relay.Silent)
	}
	p.failed++
	if p.failed == mostLegs {
		return cause
	}
	return nil
}

// awaitTurn returns when a paused pull is to go on, or is the next to.
func (p *pull) awaitTurn() error {
	select {
	case <-p.listed: // That was its last turn.
	default:
	}
	_, rate := p.valve.usage()
	if rate <= 0 {
		p.listed.wait(p.ctx)
	}
	return context.Cause(p.ctx)
}

// beginLeg searches until a source has begun to send.
func (p *pull) beginLeg() error {
	d := p.daemon
	search := relay.Search{Chunk: p.chunk.ID, Began: d.now()}
	for p.ctx.Err() == nil {
		d.mu.Lock()
		try := d.sources.Next(d.now(), &search, p.latest-d.now(), d.outlook.Rate, d.roundTrip())
		d.mu.Unlock()
		from, found := duty.Origin, try.Origin
		if len(try.Ask) > 0 {
			from, found = d.firstFree(p.ctx, p.chunk.ID, try)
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
	d, ctx := p.daemon, p.ctx
	if from == duty.Origin {
		var leave context.CancelCauseFunc
		ctx, leave = context.WithCancelCause(ctx)
		d.mu.Lock()
		p.leaveOrigin = leave
		d.mu.Unlock()
	}
	p.leg, err = d.openLeg(ctx, &download{chunk: p.chunk, kind: store.Spare, from: from, offset: p.offset, least: least, valve: &p.valve, turn: p})
	if err != nil {
		return err
	}
	p.gives(p.leg.source.most)
	p.setReady(true)
	return nil
}

// gives tells the scheduler the bytes a second that the source can give.
func (p *pull) gives(most float64) {
	d := p.daemon
	d.update(func() {
		if d.pulls[p.chunk.ID] == p {
			d.scheduler.Sourced(p.chunk.ID, most)
		}
	})
}

func (p *pull) setReady(ready bool) {
	d := p.daemon
	d.update(func() {
		if d.pulls[p.chunk.ID] == p {
			d.scheduler.Ready(p.chunk.ID, ready)
		}
	})
}

func (p *pull) endLeg() {
	if p.leg != nil {
		p.leg.close()
		p.leg = nil
		p.setReady(false)
	}
	p.daemon.mu.Lock()
	defer p.daemon.mu.Unlock()
	if p.leaveOrigin != nil {
		p.leaveOrigin(nil)
		p.leaveOrigin = nil
	}
}

// leaveSilentOrigin has the pulls that wait for a silent origin look elsewhere, or end.
func (d *Daemon) leaveSilentOrigin() {
	for id, p := range d.pulls {
		if p.leaveOrigin != nil && d.sources.LeavesOrigin(d.now(), id) {
			p.leaveOrigin(errOriginLost)
		}
	}
}
