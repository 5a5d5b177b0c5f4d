package admit_test

import (
	"cmp"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// A breach ends the search.
type breach string

const (
	titleLost     breach = "a title is lost"
	noService     breach = "a remedy does not end in service"
	restartCosts  breach = "a restart with one node down is an outage"
	noLookups     breach = "a partner that is cut off stops lookups"
	harmfulAdvice breach = "the advice loses data"
)

// moves finds what may happen next. A node that is down, paused or cut off is one that makes no
// move, answers no survey and is left out of rounds, so that needs no move of its own.
type moves struct {
	world
	scope
	emit func(event string, next world)
}

func (m moves) all() {
	var all reports
	m.describe(&all)
	m.rounds(&all)
	if m.ballots {
		m.canvass(&all)
		m.reads(&all)
	}
	for i := range (m.everyone() &^ m.off).each {
		m.decisions(&all, i)
		next := m.world
		if next.act(i) {
			m.emit("a node does what it had decided", next)
		}
		next = m.world
		next.restart(i)
		m.emitRestart("a node restarts, or its clock is stepped", next)
		if m.ballots {
			m.forgetVote(i)
		} else {
			m.faults(i)
		}
		m.operate(i)
	}
	if m.restores {
		m.emit("the cluster is restored or salvaged", restored(int(m.size)))
	}
}

func (m moves) emitRestart(event string, next world) {
	if m.maxRestarts > 0 {
		next.restarts++
	}
	if next.restarts <= m.maxRestarts {
		m.emit(event, next)
	}
}

func (m moves) decisions(all *reports, i int) {
	n := m.nodes[i]
	if n.intent.action != nothing {
		return
	}
	variants := []survey{{}}
	if m.those(func(n *node) bool { return n.quorum }) != 0 {
		variants = append(variants, survey{unsure: true})
	}
	if n.links.partner != 0 {
		variants = append(variants, survey{chatty: true})
	}
	for heard := range (m.everyone() &^ one(i) &^ m.off).subsets {
		for _, s := range variants {
			s.heard = heard
			next := m.world
			if !next.intend(i, decide(m.view(all, i, s))) {
				continue
			}
			if !m.slow && !next.nodes[i].sealing() {
				next.act(i)
			}
			m.emit("a node asks the others, and decides", next)
		}
	}
}

// intend reports whether a decision changes anything.
func (w *world) intend(i int, decided intent) bool {
	n := &w.nodes[i]
	if decided.action == nothing || decided.action == toRelink && decided.links == n.links {
		return false
	}
	n.intent = decided
	return true
}

func (n *node) sealing() bool {
	return n.intent.action == toRelink && n.intent.links.stage == uint8(admit.Sealed) && n.links.stage != uint8(admit.Sealed)
}

// act carries out a node's decision, however old it is by now.
func (w *world) act(i int) bool {
	n := &w.nodes[i]
	decided, sealing := n.intent, n.sealing()
	n.intent = intent{}
	switch decided.action {
	case nothing:
		promoted := n.running && !n.learner && n.phase == rejoining
		if promoted {
			n.phase = voter
		}
		return promoted
	case toPledge:
		n.phase, n.founding = pledged, decided.founding
	case toStart:
		n.phase, n.links = voter, decided.links
		n.running, n.suspect = true, false
		if decided.abstains {
			w.ballot.bound |= one(i)
		}
	case toRelink:
		stage := n.links.stage
		n.links = decided.links
		if sealing { // Its write has failed. One that succeeds is part of a round.
			n.links.stage = stage
		}
	case toLeave:
		w.stopEtcd(i)
		n.damaged = true
	case toRejoin:
		n.damaged = n.damaged || !n.suspect
		if w.those(func(n *node) bool { return n.quorum }) != 0 {
			n.disk = disk{phase: rejoining, founding: decided.founding, restored: n.restored}
			n.memory = memory{running: true}
			n.learner, n.unhealed = true, true
		}
	}
	return true
}

// stopEtcd also ends what the others could show of a majority that was at work since this node asked.
func (w *world) stopEtcd(i int) {
	w.nodes[i].memory = memory{trusted: w.nodes[i].trusted}
	if w.ballot.candidate.has(i) { // Raft starts as a follower, which counts no votes.
		w.ballot = ballot{}
	}
	for j := range w.nodes {
		w.nodes[j].quorum = false
	}
}

func (w *world) restart(i int) {
	w.stopEtcd(i)
	w.nodes[i].trusted = false
	w.endTrust()
	for j := range w.nodes {
		for _, sources := range []*set{&w.nodes[j].links.sources, &w.nodes[j].intent.links.sources} {
			if sources.has(i) {
				*sources = cmp.Or(*sources&^one(i), pastLife)
			}
		}
	}
}

func (w *world) endTrust() {
	if w.those(func(n *node) bool { return n.trusted }) == 0 {
		w.off = 0
	}
}

// swapDisk restarts a node on another disk, which counts against the budget.
func (w *world) swapDisk(i int, d disk) {
	w.restart(i)
	for j := range w.nodes {
		w.nodes[j].witnesses &^= one(i)
	}
	w.ballot.bound &^= one(i)
	w.nodes[i].disk, w.nodes[i].unhealed = d, true
}

func (m moves) faults(i int) {
	n := m.nodes[i]
	if m.crashLoops && n.phase == voter && m.those(func(n *node) bool { return n.suspect }) == 0 {
		next := m.world
		next.restart(i)
		next.nodes[i].suspect = true
		m.emit("a node fails four starts in a row, though its log is sound", next)
	}
	// Until its cluster is founded, a restored folder is the only copy.
	if (m.unhealed()|one(i)).size() > m.minority() || n.restored {
		return
	}
	swap := func(event string, d disk) {
		next := m.world
		next.swapDisk(i, d)
		m.emit(event, next)
	}
	swap("a disk is wiped", disk{})
	swap("a disk is put back to before the restore", disk{phase: voter, founding: earlier})
	if n.phase != voter || n.founding == earlier {
		return
	}
	swap("a disk is damaged", disk{phase: rejoining, founding: n.founding})
	others := m.everyone() &^ one(i)
	for witnesses := range others.subsets {
		if witnesses != 0 && (m.acknowledged == 0 || !m.loneWitnesses && witnesses != others) {
			continue
		}
		swap("a disk is rolled back to its pledge", disk{phase: pledged, founding: n.founding, witnesses: witnesses})
		for log := range n.log {
			swap("a disk is rolled back", disk{phase: voter, founding: n.founding, log: log, witnesses: witnesses})
		}
	}
}

// operate gives --trust-disk on its documented condition: this disk is sound, and the absent nodes are kept stopped.
func (m moves) operate(i int) {
	if !m.trust || m.nodes[i].unhealed || m.nodes[i].phase != voter {
		return
	}
	for off := range (m.everyone() &^ one(i)).subsets {
		if off == 0 || off.size() > m.minority() || m.off != 0 && off != m.off {
			continue
		}
		next := m.world
		next.trustDisks(one(i), off)
		m.emit("the operator gives --trust-disk", next)
	}
}

func (w *world) trustDisks(nodes, off set) {
	for i := range (nodes | off).each {
		w.restart(i)
		w.nodes[i].trusted = nodes.has(i)
	}
	w.off = off
}

// reach gives the nodes that one could send entries to, itself included, if they would also elect it.
func (w *world) reach(all *reports, leader int, among set) set {
	voters := w.those(func(n *node) bool { return !n.learner })
	if !w.nodes[leader].running || !voters.has(leader) {
		return 0
	}
	var reached, votes set
	for i := range among.each {
		if i != leader && (!w.nodes[i].running || !admit.Linked(&all.own[leader], &all.own[i])) {
			continue
		}
		reached |= one(i)
		if voters.has(i) && (w.nodes[i].log <= w.nodes[leader].log || w.nodes[leader].founding == earlier) {
			votes |= one(i)
		}
	}
	if 2*votes.size() <= voters.size() {
		return 0
	}
	if !w.complete(leader) {
		panic(titleLost)
	}
	return reached
}

func (m moves) rounds(all *reports) {
	for leader := range m.everyone().each {
		for receivers := range m.reach(all, leader, m.everyone()).subsets {
			next := m.world
			if m.maxTitles > 0 {
				next.titles++
			}
			if receivers.has(leader) && next.titles <= m.maxTitles {
				next.round(leader, receivers)
				m.emit("a leader is elected, and sends a title to some nodes", next)
			}
		}
	}
}

// round is one term of Raft. The title is acknowledged if the receivers are a majority of the voters.
func (w *world) round(leader int, receivers set) {
	voters := w.those(func(n *node) bool { return !n.learner })
	committed := 2*(receivers&voters).size() > voters.size()
	w.overtake(receivers)
	log := w.acknowledged + 1
	for _, n := range w.nodes {
		log = max(log, n.log+1)
	}
	for i := range w.everyone().each {
		n := &w.nodes[i]
		n.quorum = false
		if !receivers.has(i) {
			continue
		}
		n.log = log
		if !committed {
			continue
		}
		n.learner = false
		if n.phase != voter || n.intent.action == toLeave {
			continue
		}
		if n.sealing() {
			n.links, n.intent = n.intent.links, intent{}
		}
		n.quorum = true
		n.unhealed, n.witnesses = false, 0
		n.trusted, n.restored = false, false
	}
	if committed {
		w.acknowledged, w.founding = log, w.nodes[leader].founding
		w.endTrust()
	}
}
