package faultsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// mute keeps an access point from every origin node for a while.
func (a *accessPoint) mute(seconds float64) {
	mark := func(blocked bool) {
		for _, n := range a.nodes {
			a.blocked[[2]*host{&a.host, &n.host}] = blocked
		}
	}
	mark(true)
	a.after(seconds, func() { mark(false) })
}

// reconnect has access points lose their streams for so long, and then come back by their own backoff.
func (w *world) reconnect(aps []*accessPoint, seconds float64) {
	for _, a := range aps {
		a.mute(seconds + 24*w.Float64()*w.Float64())
	}
}

// queue lets access points in one at a time after so long, as an origin does that is short of processors.
func (w *world) queue(aps []*accessPoint, seconds float64) {
	for i, a := range aps {
		a.mute(seconds + 0.55*float64(i))
	}
}

func (w *world) streamsOf(n *node) []*accessPoint {
	return slices.DeleteFunc(slices.Clone(w.aps), func(a *accessPoint) bool { return a.origin != n })
}

// originFaults leave every access point sound. Each takes how long it lasts.
var originFaults = map[string]func(w *world, seconds float64){
	"the uplink is cut":           func(w *world, seconds float64) { w.reconnect(w.aps, seconds) },
	"the uplink is cut for long":  func(w *world, seconds float64) { w.reconnect(w.aps, 400+seconds) },
	"one node's uplink is cut":    func(w *world, _ float64) { w.reconnect(w.streamsOf(pick(w, w.nodes)), 8) },
	"all queue for a busy origin": func(w *world, seconds float64) { w.queue(w.aps, seconds) },
	"all queue after a restart": func(w *world, seconds float64) {
		w.queue(w.aps, seconds)
		for _, n := range w.nodes {
			n.crash(seconds)
		}
	},
	"a node pauses and loses its streams": func(w *world, _ float64) {
		n := pick(w, w.nodes)
		n.pausedUntil = w.now + 5
		w.reconnect(w.streamsOf(n)[:4], 5)
	},
	"the whole origin pauses": func(w *world, seconds float64) {
		w.reconnect(w.aps[:20], seconds)
		for _, n := range w.nodes {
			n.pausedUntil = w.now + seconds
		}
	},
	"a clock steps while they move": func(w *world, seconds float64) {
		n := pick(w, w.nodes)
		w.reconnect(w.streamsOf(n), 5)
		n.crash(5)
		w.after(12, func() { w.leading().offset += 40 + seconds })
	},
	"a busy origin reads beats late": func(w *world, seconds float64) {
		for round := range 4 {
			for _, a := range w.aps[round%2*40:][:40] {
				w.after(float64(round)*8+w.between(0, 4), func() { a.mute(w.between(8, 9)) })
			}
		}
		for _, a := range w.aps[80:] {
			w.after(2, func() { a.mute(w.between(15, 45)) })
		}
	},
}

func TestAFaultAtTheOriginStartsNoRepair(t *testing.T) {
	for name, strike := range originFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forSeeds(t, max(*schedules/50, 1), func(seed uint64, trace func(string, ...any)) (*world, error) {
				w := newWorld(seed, 1+2*int(seed%2), 90)
				if err := w.settle(); err != nil {
					return w, err
				}
				w.trace = trace
				w.runUntil(w.now + 10)
				clear(w.counts)
				seconds := w.between(10, 70)
				strike(w, seconds)
				w.runUntil(w.now + seconds + 30)
				err := w.settle()
				if proposed := w.counts["proposed"]; proposed > 0 {
					err = errors.Join(err, fmt.Errorf("%d placements were made", proposed))
				}
				clear(w.counts)
				return w, err
			})
		})
	}
}

func TestAReleaseGivesNobodyUpForAFaultAtTheOrigin(t *testing.T) {
	w := slowRelease(t)
	clear(w.counts)
	w.reconnect(w.aps, 120)
	w.runUntil(w.now + 200)
	require.Zero(t, w.counts["proposed"])
}

func TestNobodyIsGivenUpBecauseItsNodeCannotLoadAPlacement(t *testing.T) {
	w := town(t)
	w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != w.leading() })].loadsNothing = true
	w.publish()
	w.runUntil(w.now + 5)
	require.NoError(t, w.settle())
	require.Zero(t, w.counts["superseded"])
}

func TestALossIsRepairedThoughTheOriginKeepsFaltering(t *testing.T) {
	w := town(t)
	lost := w.aps[0]
	faltering := lost.origin
	lost.crash(forever, func() {})
	for end := w.now + 400; w.leading().desk.Snapshot().Active.Requires(lost.index); w.runUntil(w.now + 20) {
		require.Less(t, w.now, end)
		faltering.pausedUntil = w.now + 4
	}
}
