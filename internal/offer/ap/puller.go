package ap

import (
	"context"
	"errors"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/offer/store"
)

// A puller runs the pulls that the scheduler grants.
type puller struct {
	*core
	upstream   *upstream
	neighbours *neighbours
	tracks     *tracks
	downloader *downloader

	// The core's lock guards the rest.
	pulls map[chunk.ID]*pull
	steps uint64
}

// grant opens the pulls that a step lists, gives them their standing, and pauses the others. The caller holds the lock.
func (ps *puller) grant(listed []serve.Pull) {
	ps.steps++
	var g grant
	for _, granted := range listed {
		if ps.pulls[granted.Chunk] == nil {
			ps.startPull(granted.Chunk, granted.Passes)
		}
		p := ps.pulls[granted.Chunk]
		p.stepped, p.latest = ps.steps, ps.now()+granted.Slack
		s := standby
		if granted.Rate > 0 && p.ready {
			s = running
			g.rate += ps.outlook.gauge.PullPace(granted.Rate)
			g.expected += granted.Rate
		}
		p.stand(s, &g)
		p.listed.raise()
	}
	for _, p := range ps.pulls {
		if p.stepped != ps.steps {
			p.stand(paused, &g)
		}
	}
	ps.backhaul.pulls.grant(g)
}

// startPull fetches a chunk into spare space, once for all who wait for it.
func (ps *puller) startPull(id chunk.ID, passes bool) {
	ctx, cancel := context.WithCancelCause(ps.life)
	p := &pull{cancel: cancel, puller: ps, ctx: ctx, passes: passes, listed: newSignal()}
	ps.pulls[id] = p
	go func() {
		defer cancel(nil)
		err := p.run(id)
		if err != nil && ctx.Err() == nil {
			ps.log.Debug("a pull failed", "chunk", id, "error", err)
			ps.metrics.failures.WithLabelValues("pull").Inc()
		}
		ps.update(func() {
			switch ps.pulls[id] {
			case p:
				delete(ps.pulls, id)
				ps.endPull(id, err)
			case nil: // It was abandoned, perhaps just as it ended.
				if err == nil {
					ps.scheduler.PullEnded(id, true)
				}
			}
			// A copy that is not on offer stays listed, for the next who ask to relay it, until it is deleted.
			if ps.store.Kind(id) <= store.Spare {
				ps.recount(id)
			}
		})
	}()
}

func (ps *puller) endPull(id chunk.ID, err error) {
	if errors.Is(err, errNoSource) {
		ps.scheduler.Unsourced(id, ps.sources.WhyNot(ps.now(), id))
	} else {
		ps.scheduler.PullEnded(id, err == nil)
	}
}

// leaveSilentOrigin has the pulls that wait for a silent origin look elsewhere, or end.
func (ps *puller) leaveSilentOrigin() {
	for id, p := range ps.pulls {
		if p.leaveOrigin != nil && ps.sources.LeavesOrigin(ps.now(), id) {
			p.leaveOrigin(errOriginLost)
		}
	}
}

// watchQueue asks after the origin while a relay that only it can supply waits behind others. Those
// may all come from neighbours, and so show nothing of it.
func (ps *puller) watchQueue(ctx context.Context) {
	b := ps.backhaul
	for b.reliedOn.wait(ctx) {
		for pause.For(ctx, answerWait) && ps.awaitsOrigin() {
			if b.quiet() > answerWait {
				answered := b.expect()
				answered(ps.upstream.reachOrigin(ctx))
			}
		}
	}
}

func (ps *puller) awaitsOrigin() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.scheduler.Queues(func(id chunk.ID) bool { return !ps.sources.HasHolder(ps.now(), id) })
}
