package faultsim

import (
	"slices"

	"velmora.example/roadside.git/internal/rollout"
)

// fault is something that happens to a running cluster. Whatever it breaks, it mends in time.
type fault struct {
	name   string
	weight int
	strike func(w *world)
}

var faults = []fault{
	{"access point crash", 10, func(w *world) { pick(w, w.aps).crash(w.outage(), func() {}) }},
	{"wiped disk", 4, func(w *world) { ap := pick(w, w.aps); ap.crash(w.outage(), ap.wipe) }},
	{"long loss", 2, func(w *world) { pick(w, w.aps).crash(4*longestOutage, func() {}) }},
	{"disk backup", 4, func(w *world) { ap := pick(w, w.aps); ap.backup = ap.disk.clone() }},
	{"rolled-back disk", 4, func(w *world) { ap := pick(w, w.aps); ap.crash(w.outage(), func() { ap.disk = ap.backup.clone() }) }},
	{"flipped bits", 4, (*world).flipBits},
	{"full disk", 3, func(w *world) { ap := pick(w, w.aps); ap.full = true; w.after(w.outage(), func() { ap.full = false }) }},
	{"slow backhaul", 3, func(w *world) { ap := pick(w, w.aps); ap.slow = 20; w.after(3*w.outage(), func() { ap.slow = 1 }) }},
	{"power cut", 2, (*world).powerCut},
	{"origin crash", 5, func(w *world) { pick(w, w.nodes).crash(w.outage()) }},
	{"leader crash", 4, func(w *world) { w.leading().crash(w.outage()) }},
	{"all origins crash", 1, (*world).crashOrigins},
	{"pause", 6, func(w *world) { w.anyHost().pausedUntil = w.now + w.outage() }},
	{"leader pause", 3, func(w *world) { w.leading().pausedUntil = w.now + w.outage() }},
	{"partition", 8, (*world).partition},
	{"clock step", 3, func(w *world) { w.anyHost().offset += w.between(-120, 120) }},
	{"store outage", 2, func(w *world) {
		w.registry.blobErrors = true
		w.after(w.outage(), func() { w.registry.blobErrors = false })
	}},
	{"release", 8, (*world).release},
	{"withdrawal", 2, (*world).withdraw},
	{"re-plan", 3, func(w *world) { w.drive(); w.leading().command(rollout.Command{SingleSwitch: w.chance(0.3)}) }},
	{"rollback", 2, func(w *world) { w.leading().command(rollout.Command{Rollback: true}) }},
	{"new access point", 1, (*world).addAP},
	{"retirement", 1, (*world).retire},
	{"restore", 1, (*world).restore},
}

// longestOutage bounds how long most faults last, in seconds.
const longestOutage = 100

func (w *world) outage() float64 { return min(w.ExpFloat64()*15, longestOutage) }

// strike draws one of the given faults.
func (w *world) strike(from []fault) {
	total := 0
	for _, f := range from {
		total += f.weight
	}
	n := w.IntN(total)
	for _, f := range from {
		if n -= f.weight; n < 0 {
			w.note(f.name)
			f.strike(w)
			return
		}
	}
}

func (w *world) leading() *node {
	if w.registry.leader != nil {
		return w.registry.leader
	}
	return w.nodes[0]
}

func (w *world) hosts() []*host {
	hosts := []*host{&w.registry.host}
	for _, n := range w.nodes {
		hosts = append(hosts, &n.host)
	}
	for _, ap := range w.aps {
		hosts = append(hosts, &ap.host)
	}
	return hosts
}

func (w *world) anyHost() *host { return pick(w, w.hosts()) }

func (a *accessPoint) crash(seconds float64, meanwhile func()) {
	if a.up {
		a.up = false
		meanwhile()
		a.after(seconds, a.start)
	}
}

func (n *node) crash(seconds float64) {
	if n.up {
		n.up, n.leader = false, nil
		n.after(seconds, n.start)
	}
}

func (w *world) crashOrigins() {
	for _, n := range w.nodes {
		n.crash(w.outage())
	}
}

func (w *world) flipBits() {
	ap := pick(w, w.aps)
	for _, id := range ap.disk.chunks() {
		if w.chance(0.2) {
			ap.disk.intact[id] = false
		}
	}
}

func (w *world) powerCut() {
	share, seconds := w.between(0.2, 0.7), w.between(5, longestOutage)
	for _, ap := range w.aps {
		if w.chance(share) {
			ap.crash(seconds+w.between(0, 5), func() {})
		}
	}
}

// partition cuts some hosts off from the others, perhaps one way only.
func (w *world) partition() {
	side, oneWay := map[*host]bool{w.anyHost(): true, w.anyHost(): true}, w.chance(0.4)
	var cuts [][2]*host
	for _, a := range w.hosts() {
		for _, b := range w.hosts() {
			if side[a] && !side[b] || !oneWay && side[b] && !side[a] {
				cuts = append(cuts, [2]*host{a, b})
			}
		}
	}
	mark := func(blocked bool) {
		for _, cut := range cuts {
			w.blocked[cut] = blocked
		}
	}
	mark(true)
	w.after(w.outage(), func() { mark(false) })
}

func (w *world) release() {
	for range 1 + w.IntN(4) {
		w.withdraw()
		w.publish()
	}
}

func (w *world) retire() {
	if ap := w.Int32N(int32(len(w.aps))); len(w.aps)-len(w.registry.retired) > 3 && !slices.Contains(w.registry.retired, ap) {
		w.registry.retired = append(w.registry.retired, ap)
	}
}

// restore takes a backup now, and later stops every origin node and goes back to it.
func (w *world) restore() {
	backup := w.registry.state
	w.after(w.outage(), func() { w.restoreTo(backup) })
}

func (w *world) restoreTo(backup []byte) {
	w.crashOrigins()
	r := &w.registry
	r.state, r.revision, r.era, r.leader, r.term, r.leaseUntil = backup, r.revision+1, r.era+1, nil, r.term+1, 0
}
