package faultsim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/rollout"
)

// These tests see that a site which is reconnecting after a fault at the origin counts as it did before.

func TestARetiredSiteIsStillNamedWhileItReconnects(t *testing.T) {
	t.Parallel()
	w := town(t)
	w.registry.held, w.registry.retired = true, []int32{4, 5, 6}
	w.restsAt(t, "shortfall")
	unheard := false
	for _, n := range w.nodes {
		if n == w.leading() {
			continue
		}
		n.pausedUntil = w.now + 20
		for end := w.now + 60; w.now < end; w.runUntil(w.now + 0.1) {
			require.Equal(t, w.registry.retired, w.status().Retiring)
			unheard = unheard || slices.ContainsFunc(w.registry.retired, func(ap int32) bool { return w.health(ap) == rollout.Unheard })
		}
	}
	require.True(t, unheard)
}

// firstPlacementOfALeaderThatHears gives what a new leader would prepare, had it heard only these sites.
func (w *world) firstPlacementOfALeaderThatHears(t *testing.T, heard []*accessPoint) *rollout.Layout {
	now := w.clock(&w.leading().host)
	l := rollout.NewLeader(rollout.Config{Sign: sign}, now, w.leading().leader.Snapshot())
	l.SetFleet(len(w.aps), nil)
	l.SetCatalogue(now, w.registry.catalogue, false)
	desk := rollout.NewDesk(1, nil)
	for end := now + 30; now < end; now++ {
		for _, a := range heard {
			desk.Report(now, a.index, a.holder.Report(backhaul))
		}
		summary := desk.Summary(now)
		desk.Ack(l.Summary(now, &summary))
		step := l.Step(now)
		if step.Commit != nil {
			l.Committed(now)
		}
		if l.Snapshot().Pending != nil {
			return l.Snapshot().Pending
		}
		if step.Job != nil {
			_, err := step.Job.Run(w.input, &w.registry)
			require.NoError(t, err)
			require.NoError(t, l.Finished(now, step.Job))
		}
	}
	return nil
}

func TestANewLeadersLinkKeepsTheLastCopiesOfUnheardSites(t *testing.T) {
	t.Parallel()
	w := fullTown(t)
	for _, a := range w.aps {
		a.slow = 5
	}
	for range 20 {
		w.publish()
		w.registry.tracks[len(w.registry.tracks)-1].Forecast *= 3
	}
	w.drive()
	w.await(t, 30, w.pendingFor(rollout.ReasonRelease))
	w.cut(6, forever)
	links := 0
	for !w.released() {
		before := w.active()
		w.await(t, 600, func() bool { return w.active().Digest != before.Digest })
		active := w.active()
		if !active.Table.InChain() || active.Requires(0) || w.state().Pending != nil {
			continue
		}
		next := w.firstPlacementOfALeaderThatHears(t, w.aps[6:15])
		if next.Table.Digest() == active.Table.Digest() {
			continue
		}
		links++
		for _, a := range w.aps[15:] {
			for id := range active.Shares[a.index].Chunks() {
				keeps := func(b *accessPoint) bool { return next.Shares[b.index].Has(id) }
				require.True(t, next.Index().Target(id) == 0 || slices.ContainsFunc(w.aps[6:], keeps), "%v has lost its last copy", id)
			}
		}
	}
	require.Positive(t, links)
}

func TestANewLeadersRepairAsksUnheardSitesToo(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 40)
	w.registry.diskBytes = 1 << 16 // A leader remembers this size exactly.
	for _, a := range w.aps {
		a.crash(1, func() {})
	}
	require.NoError(t, w.settle())
	n := w.leading()
	n.leader.GraceSeconds = forever
	w.cut(3, forever)
	w.await(t, 120, func() bool { s := w.status(); return s.Settled && s.Repair != nil })
	n.offset += rollout.DefaultGraceSeconds
	active := w.active()
	next := w.firstPlacementOfALeaderThatHears(t, w.aps[3:24])
	require.NotNil(t, next)
	var asked []chunk.ID
	for ap := 24; ap < len(w.aps); ap++ {
		asked = slices.AppendSeq(asked, next.Shares[ap].Minus(active.Shares[ap]))
	}
	require.NotEmpty(t, asked)
}
