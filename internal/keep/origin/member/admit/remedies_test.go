package admit_test

import (
	"sync"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// settleTurns is many more turns than a restore, a rejoin and the end of a pair take together.
const settleTurns = 20

// settle lets some nodes run with no further fault, and reports whether they all come to serve.
func (w *world) settle(up set) bool {
	var all reports
	for range settleTurns {
		changed := false
		for i := range up.each {
			changed = w.act(i) || changed
			w.describe(&all)
			changed = w.intend(i, decide(w.view(&all, i, survey{heard: up &^ one(i), chatty: up == w.everyone()}))) || changed
			if !w.nodes[i].sealing() {
				w.act(i)
			}
		}
		if !changed && up.within(w.those(func(n *node) bool { return n.quorum })) {
			return true
		}
		if !w.bestRound(&all, up) && !changed {
			return false
		}
	}
	return false
}

func (w *world) bestRound(all *reports, up set) bool {
	w.describe(all)
	best, receivers := 0, set(0)
	for leader := range up.each {
		reached := w.reach(all, leader, up)
		if reached.size() > receivers.size() {
			best, receivers = leader, reached
		}
	}
	if receivers != 0 {
		w.round(best, receivers)
		w.compact()
	}
	return receivers != 0
}

// advice gives what each node says, once all have answered and nothing moves.
func (w *world) advice() (reasons []admit.Reason) {
	var all reports
	w.describe(&all)
	for i := range w.everyone().each {
		v := w.view(&all, i, survey{heard: w.everyone() &^ one(i)})
		if v.Self.Running {
			reasons = append(reasons, v.Explain())
		} else {
			reasons = append(reasons, v.Decide().Reason)
		}
	}
	return reasons
}

// checkRemedies tries what the docs tell an operator to do. Replacing a node by an empty one is a
// move of the search, after which the first of these is tried again.
func (w world) checkRemedies() {
	if w.unhealed().size() > w.minority() {
		return // A node that kept crashing has given up its disk too.
	}
	w.checkStartingAll()
	for off := range w.everyone().subsets {
		if off != 0 && off.size() <= w.minority() && (w.off == 0 || w.off == off) {
			w.checkTrust(off)
		}
	}
	for down := range w.everyone().each {
		w.checkRestart(down)
	}
	if w.those(func(n *node) bool { return n.memory != memory{} }) == 0 {
		w.checkSalvage()
	}
}

func (w world) checkStartingAll() {
	if w.settle(w.everyone()) {
		return
	}
	// The one thing that may need more is a restore that meets an old disk before it has run.
	reason := w.advice()[0]
	if reason.Cause != admit.Unrestored {
		panic(noService)
	}
	for i := range named(reason.Nodes...).each {
		if w.nodes[i].founding != earlier && w.acknowledged != 0 {
			panic(harmfulAdvice)
		}
		w.swapDisk(i, disk{})
	}
	if !w.settle(w.everyone()) {
		panic(noService)
	}
}

// trustTried saves time, since the restarts make many states alike.
var trustTried sync.Map

func (w world) checkTrust(off set) {
	up := w.everyone() &^ off
	if !up.within(w.those(func(n *node) bool { return n.phase == voter && !n.unhealed })) {
		return
	}
	waiting := up & w.those(func(n *node) bool { return !n.running || n.links.sources != 0 })
	for _, given := range []set{up, waiting} {
		if given == 0 {
			continue
		}
		next := w
		next.trustDisks(given, off)
		_, tried := trustTried.LoadOrStore(next.canonical(), nil)
		if !tried && !next.settle(up) {
			panic(noService)
		}
	}
}

// checkRestart stops one node of a sound cluster, and then restarts each of the others in turn.
func (w world) checkRestart(down int) {
	up := w.everyone() &^ one(down)
	if !up.within(w.those(func(n *node) bool { return n.quorum })) {
		return
	}
	w.restart(down)
	if !w.settle(up) {
		return // It was a partner that the third had not yet relieved.
	}
	w.checkRelief(down)
	for i := range up.each {
		w.restart(i)
		if !w.settle(up) {
			panic(restartCosts)
		}
	}
}

// checkRelief brings back the node that was down just as another is cut off. Lookups must go on.
func (w world) checkRelief(down int) {
	for away := range (w.everyone() &^ one(down)).each {
		next, up := w, w.everyone()&^one(away)
		if !next.settle(up) && next.holdingAll(up) == 0 {
			panic(noLookups)
		}
	}
}

// holdingAll gives those of some nodes that would answer lookups with no majority.
func (w *world) holdingAll(up set) (holders set) {
	var all reports
	w.describe(&all)
	for i := range up.each {
		if w.view(&all, i, survey{heard: up &^ one(i)}).HoldsAll() {
			holders |= one(i)
		}
	}
	return holders
}

// checkLookups has each node answer with no other's word, and with that of any one other.
func (w world) checkLookups() {
	var all reports
	w.describe(&all)
	for i := range w.everyone().each {
		if w.complete(i) {
			continue
		}
		for j := range w.everyone().each {
			if w.view(&all, i, survey{heard: one(j) &^ one(i), unsure: true, logs: true}).HoldsAll() {
				panic(titleLost)
			}
		}
	}
}

// checkSwap cuts off one of three sound nodes, at any stage of a pair. One of the other two must answer lookups.
func (w world) checkSwap() {
	steady := w.those(func(n *node) bool {
		return n.running && n.phase == voter && !n.unhealed && n.links.sources == 0 && n.intent.action == nothing
	})
	if w.size != 3 || steady != w.everyone() {
		return
	}
	for away := range w.everyone().each {
		next, up := w, w.everyone()&^one(away)
		for i := range next.nodes {
			next.nodes[i].quorum = false
		}
		if !next.settle(up) && next.holdingAll(up) == 0 {
			panic(noLookups)
		}
	}
}

// checkSalvage loses more than a minority of disks in ways that show. The cluster must stop, and name
// a node that has every title, if there is one.
func (w world) checkSalvage() {
	if w.unhealed() != 0 || w.those(func(n *node) bool { return n.phase != voter || n.restored }) != 0 {
		return
	}
	for lost := range w.everyone().subsets {
		if lost.size() != w.minority()+1 {
			continue
		}
		for wiped := range lost.subsets {
			next := w
			for i := range lost.each {
				next.swapDisk(i, disk{})
			}
			for i := range (lost &^ wiped).each {
				next.nodes[i].disk = w.nodes[i].disk
				next.nodes[i].witnesses = w.everyone() &^ lost
			}
			next.checkAdvice()
		}
	}
}

func (w world) checkAdvice() {
	if w.settle(w.everyone()) {
		panic(titleLost)
	}
	var complete set
	for i := range w.everyone().each {
		if w.nodes[i].phase == voter && w.complete(i) {
			complete |= one(i)
		}
	}
	for _, reason := range w.advice() {
		if reason.Salvage == "" {
			panic(noService)
		}
		if complete != 0 && !named(reason.Salvage).within(complete) {
			panic(harmfulAdvice)
		}
	}
}
