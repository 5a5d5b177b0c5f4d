package faultsim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
)

var cities = flag.Int("cities", 60, "how many small cities to put through their operators' changes")

// changes are what happens to a city whose network is sound, so that each has to take effect.
var changes = []fault{
	{"release", 4, (*world).release},
	{"large release", 4, (*world).largeRelease},
	{"re-plan", 2, func(w *world) { w.drive(); w.leading().command(rollout.Command{SingleSwitch: w.chance(0.3)}) }},
	{"rollback", 1, func(w *world) { w.leading().command(rollout.Command{Rollback: true}) }},
	{"hold", 1, func(w *world) { w.registry.held = true; w.after(3*w.outage(), func() { w.registry.held = false }) }},
	{"restore", 3, (*world).restoreLater},
	{"crowd", 3, func(w *world) { w.announce(scenario.Crowd, pick(w, w.aps), w.between(0, 600), forever) }},
	{"maintenance", 2, (*world).maintain},
	{"resize", 3, (*world).resize},
	{"death once ready", 4, (*world).killOnceReady},
	{"wiped disk", 1, func(w *world) { ap := pick(w, w.aps); ap.crash(w.outage(), ap.wipe) }},
	{"flipped bits", 1, (*world).flipBits},
	{"power cut", 1, (*world).powerCut},
	{"leader crash", 2, func(w *world) { w.leading().crash(w.outage()) }},
	{"new access point", 1, (*world).addAP},
	{"retirement", 1, (*world).retire},
}

// longestChange bounds the time from a change to the end of all that it has set off, in seconds.
const longestChange = 700

func (w *world) largeRelease() {
	for range 1 + len(w.registry.tracks)/4 {
		if w.chance(0.5) {
			w.withdraw()
		}
		w.publishOf(24)
	}
}

// restoreLater takes a backup of the catalogue too, and goes back to it after further changes.
func (w *world) restoreLater() {
	backup := w.registry
	w.after(w.between(10, 400), func() {
		w.registry.tracks, w.registry.catalogue = backup.tracks, backup.catalogue
		w.restoreTo(backup.state)
	})
}

// announce tells the origin of an event that begins in so many seconds.
func (w *world) announce(kind scenario.AnnouncementKind, ap *accessPoint, in, lasts float64) {
	event := scenario.Announcement{Kind: kind, AP: ap.index, From: w.now + in, To: w.now + in + lasts}
	if kind == scenario.Crowd {
		event.Tablets = 40
	}
	w.registry.events = append(w.registry.events, rollout.Announcement{Announcement: event, Made: w.now})
}

func (w *world) maintain() {
	ap, in, lasts := pick(w, w.aps), w.between(30, 200), w.between(60, 400)
	w.announce(scenario.Away, ap, in, lasts)
	w.after(in, func() { ap.crash(lasts-10, func() {}) })
}

func (w *world) resize() {
	ap := pick(w, w.aps)
	ap.crash(w.outage(), func() { ap.quota = int64(w.between(0.5, 1) * float64(w.registry.diskBytes)) })
}

// killOnceReady has a site lose power just after it has reported its next pending share as verified. The others
// finish theirs only once the leader can know of that.
func (w *world) killOnceReady() {
	ap, until := pick(w, w.aps), w.now+300
	var watch func()
	watch = func() {
		if pending := w.leading().desk.Snapshot().Pending; pending != nil && ap.up {
			if report := ap.holder.Report(0); report.Ready(pending.Share(ap.index).Digest()) {
				w.note("died once ready", ap.name)
				ap.report()
				ap.crash(w.between(20, 300), func() {})
				w.delayFilling(rollout.SilentSeconds + 2)
				return
			}
		}
		if w.now < until {
			w.after(0.5, watch)
		}
	}
	watch()
	w.release()
}

func (w *world) delayFilling(seconds float64) {
	for _, ap := range w.aps {
		ap.refusesChunks = true
		w.after(seconds, func() { ap.refusesChunks = false })
	}
}

// smallCity gives a settled one with full disks. Every second one has its releases go out in steps.
func smallCity(seed uint64) (*world, error) {
	w := newWorld(seed, 3, 4+int(seed%13))
	w.inSteps = seed%2 == 0
	// Events go by the wall clock, on which origin nodes agree.
	for _, n := range w.nodes {
		n.offset, n.rate = w.nodes[0].offset, 1
	}
	for range 10 + w.IntN(20) {
		w.publishOf(24)
	}
	return w, w.settle()
}

func runCity(seed uint64, trace func(string, ...any)) (*world, error) {
	w, err := smallCity(seed)
	if err != nil {
		return w, err
	}
	w.trace = trace
	for range 4 + w.IntN(8) {
		w.strike(changes)
		w.runUntil(w.now + w.ExpFloat64()*40)
	}
	w.runUntil(w.now + longestChange)
	// A step that a repair has displaced waits for most of its time, which can be an hour.
	for end := w.now + 3600; w.now < end && w.active().Rises(); {
		w.runUntil(w.now + 60)
	}
	if err := w.settle(); err != nil {
		return w, errors.Join(w.judge(), err)
	}
	return w, errors.Join(w.judge(), w.offersItsTargets(), w.plannedForDisks(), w.plannedForCrowds())
}

func (w *world) offersItsTargets() error {
	if short := w.belowTargets(w.members()); short > 0 {
		return fmt.Errorf("settled with %d copies not on offer", short)
	}
	return nil
}

// plannedForDisks checks that the last plan was made for each disk's size, and that none is overfilled. A resized one is nearly
// full, and a plan may hold another back by a quarter. Steps fill by whole levels, and on disks of some dozens of chunks one level is a large part.
func (w *world) plannedForDisks() error {
	for _, a := range w.members() {
		least := 0.75 * (1 - 2*plan.DefaultReserve) * (1 - plan.DefaultReserve) // An emptier one is not held back.
		switch {
		case w.inSteps:
			least = 0.5
		case a.quota != 0:
			least = 0.7
		}
		disk, planned := cmp.Or(a.quota, w.registry.diskBytes), w.active().Planned[a.index].Bytes()
		plannedFor := w.state().Active.Disks.Of(a.index)
		if change := float64(disk) / float64(plannedFor); change < 0.99 || change > 1.1 {
			return fmt.Errorf("%s has a disk of %d bytes, and the plan is for %d", a.name, disk, plannedFor)
		}
		if planned > disk || float64(planned) < least*float64(disk) {
			return fmt.Errorf("%s has a disk of %d bytes, and %d are planned for it", a.name, disk, planned)
		}
	}
	return nil
}

func (w *world) plannedForCrowds() error {
	planned := w.state().Active.Basis.At - w.leading().offset
	for _, event := range w.registry.events {
		if event.Kind == scenario.Crowd && event.Made > planned {
			return fmt.Errorf("the crowd that was announced at %.0f has had no plan", event.Made)
		}
	}
	return nil
}

// notices gives the events as of now, on the node's clock.
func (n *node) notices() rollout.Notices {
	events := slices.Clone(n.registry.events)
	for i := range events {
		e := &events[i]
		e.From, e.To, e.Made = n.offset+e.From, n.offset+e.To, n.offset+e.Made
	}
	return rollout.NoticesAt(n.clock(&n.host), events, graceSeconds)
}

func (n *node) inputWithEvents() (*plan.Input, error) {
	in, err := n.input()
	in.Announce(n.notices().Traffic)
	return in, err
}

// No switch takes a last copy or counts on a dead site, repair ends at the targets, and no change is forgotten.
func TestSmallCitiesKeepTheRulesOfRollout(t *testing.T) {
	counts := forSeeds(t, *cities, runCity)
	for _, what := range []string{"superseded", "died once ready", "link of a chain", "step", "prepared: restore", "prepared: repair bulk"} {
		require.True(t, counts == nil || counts[what] > 0, what)
	}
}
