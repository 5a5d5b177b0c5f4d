package admit_test

import "velmora.example/roadside.git/internal/keep/origin/member/admit"

// ballot is an election that stays open over other moves, as when its candidate is paused or cut off, or a vote
// is delayed. A vote counts from when it is cast, however late it arrives. One ballot is open at a time.
type ballot struct {
	candidate, votes set
	// bound has the nodes whose disks have the ballot's term. They cast no further vote in it, and take no part in an earlier one.
	bound set
}

// ballotTerm is the term that a bound node reports.
const ballotTerm = 1

// part tells nodes apart by what they have done in the ballot.
func (b ballot) part(i int) (flags byte) {
	for bit, nodes := range []set{b.candidate, b.votes, b.bound} {
		if nodes.has(i) {
			flags |= 1 << bit
		}
	}
	return flags
}

// canvass opens a ballot, or adds a vote to it.
func (m moves) canvass(all *reports) {
	voting := m.those(func(n *node) bool { return n.running && !n.learner })
	if m.ballot.candidate == 0 {
		for i := range voting.each {
			next := m.world
			next.ballot = ballot{candidate: one(i), votes: one(i), bound: one(i)}
			next.nodes[i].quorum = false
			m.emit("a node stands for election", next)
		}
		return
	}
	candidate := m.ballot.candidate.first()
	for i := range (voting &^ m.ballot.bound &^ m.ballot.votes).each {
		if m.nodes[i].log > m.nodes[candidate].log || !admit.Linked(&all.own[candidate], &all.own[i]) {
			continue
		}
		next := m.world
		next.ballot.votes |= one(i)
		next.ballot.bound |= one(i)
		next.nodes[i].quorum = false
		m.emit("a node votes for the candidate", next)
	}
}

// checkBallot fails if a candidate can lead without a title, since no later term has overtaken its own.
func (w *world) checkBallot() {
	if w.ballot.votes.size() > w.minority() && !w.complete(w.ballot.candidate.first()) {
		panic(titleLost)
	}
}

// overtake closes the ballot if a majority is at work in its term or a later one. Any other may be in an earlier one.
func (w *world) overtake(majority set) {
	if majority&w.ballot.bound != 0 {
		w.ballot = ballot{}
	}
}

// reads lets a majority show that it is at work with no write, if the rule takes that for enough.
func (m moves) reads(all *reports) {
	if admit.NeedsWrite(int(m.size)) {
		return
	}
	current := m.those(func(n *node) bool { return n.phase == voter && !n.learner && n.log == m.acknowledged })
	for leader := range current.each {
		for readers := range m.reach(all, leader, current).subsets {
			if !readers.has(leader) || readers.size() <= m.minority() {
				continue
			}
			next := m.world
			next.overtake(readers)
			for i := range readers.each {
				next.nodes[i].quorum = true
			}
			m.emit("a majority confirms its leader, and writes nothing", next)
		}
	}
}

// forgetVote rolls a disk back to before its vote, with the log that it has or any older one. No witness notices.
func (m moves) forgetVote(i int) {
	if (m.unhealed() | one(i)).size() > m.minority() {
		return
	}
	n := m.nodes[i]
	for log := range n.log + 1 {
		next := m.world
		next.swapDisk(i, disk{phase: voter, founding: n.founding, log: log})
		m.emitRestart("a disk is rolled back, and loses any vote", next)
	}
}
