package admit

import "slices"

// Action is what a node whose etcd is stopped does next.
type Action int

// The actions.
const (
	Wait Action = iota
	// Pledge records a founding on an empty disk.
	Pledge
	// Start runs etcd on the log that is there.
	Start
	// Rejoin swaps the node's place for a learner's, and only then gives up its log.
	Rejoin
)

// Verdict is an action and what it needs.
type Verdict struct {
	Action   Action
	Reason   Reason   // for Wait
	Founding Founding // for Pledge and Rejoin
	Links    Links    // for Start
	// Abstain, for Start, is the last term in which the node may have cast a vote that its disk has lost.
	Abstain uint64
	Via     string // for Rejoin: a node that has a majority
}

func waitFor(cause Cause, nodes []string) Verdict {
	return Verdict{Reason: Reason{Cause: cause, Nodes: nodes}}
}

// Decide says what a node whose etcd is stopped does next.
func (v View) Decide() Verdict {
	if !slices.ContainsFunc(v.all(), founded) {
		return v.found()
	}
	lost := v.lost(v.Self) || v.shortened()
	atWork := v.atWork()
	if len(atWork) > 0 && (lost || v.Self.Suspect) {
		return v.rejoin(atWork)
	}
	if reason, stopped := v.beyondBudget(); stopped {
		return Verdict{Reason: reason}
	}
	if lost {
		return waitFor(NeedsMajority, v.Absent)
	}
	sources, known := v.sources()
	if !known {
		return waitFor(Unchecked, v.Absent)
	}
	links := Links{Sources: sources}
	// A promise to a partner outlives this node's memory of it.
	bound := only(v.Heard, func(node *Report) bool { return node.countsOn(v.Self) })
	switch len(bound) {
	case 0:
	case 1:
		links.Partner = bound[0].Name
		links.Stage = Promised
	default:
		return waitFor(Paired, names(bound))
	}
	return Verdict{Action: Start, Links: links, Abstain: v.lastTerm()}
}

// NeedsWrite reports whether a majority shows a stopped node that it is at work only by committing a write.
//
// The node may have lost a vote that an absent candidate still counts. That one also needs a vote from the
// majority, which refuses it once it has an entry that the candidate lacks. Of three nodes, the majority has the candidate.
func NeedsWrite(nodes int) bool { return nodes > 3 }

// lastTerm gives the latest term that another node is known to have reached. A candidate syncs its term before
// it asks for a vote, and so does a voter before it answers.
func (v View) lastTerm() (term uint64) {
	for _, node := range v.Heard {
		if node.Founding.Same(v.Self.Founding) {
			term = max(term, node.Term)
		}
	}
	return term
}

// rejoin gives up a log to a working majority, unless their cluster knows nothing of the one that the log is from.
func (v View) rejoin(atWork []*Report) Verdict {
	founding := atWork[0].Founding
	// What is staged may be the only copy of a catalogue, and a cluster that began without it never takes it in.
	if v.Self.Restored && !founding.Same(v.Self.Founding) {
		return waitFor(Unrestored, names(only(v.Heard, founded)))
	}
	// Without its state a disk has no mark, and its founding is not known.
	served := v.Self.Phase == Voter && v.Self.Mark > 0
	if founding.Blank && served && v.superseded(v.Self) {
		return waitFor(Refounded, names(atWork))
	}
	return Verdict{Action: Rejoin, Via: atWork[0].Name, Founding: founding}
}

// sources finds the nodes that have every acknowledged write. It gives none if this node is one.
func (v View) sources() (sources []Source, known bool) {
	complete := only(v.Heard, func(node *Report) bool {
		return !v.lost(node) && (node.Quorum || node.vouchesFor(v.Self))
	})
	// The operator's word is for a minority. A node that is only cut off may count on this one.
	trusted := v.Self.Trusted && len(v.Absent) <= v.minority()
	// Within the fault budget, each write is in some log that is not lost, and so in the newest.
	if len(complete) == 0 && (len(v.Absent) == 0 || trusted) {
		complete = newest(only(v.all(), func(node *Report) bool { return !v.lost(node) }))
	}
	for _, node := range complete {
		if node.Name == v.Self.Name {
			return nil, true
		}
		sources = append(sources, node.source())
	}
	return sources, len(sources) > 0
}

// found starts a new cluster in two steps, so that no node runs etcd while another is still
// empty. An empty node that meets a running one therefore knows that it has lost its disk.
func (v View) found() Verdict {
	if len(v.Absent) > 0 {
		return waitFor(MayBeNew, v.Absent)
	}
	restored := only(v.Heard, func(node *Report) bool { return node.Restored })
	if v.First && !v.Self.Restored && len(restored) > 0 {
		return waitFor(Misplaced, names(restored))
	}
	founding, stamped := v.nextFounding()
	if !stamped {
		return waitFor(Unpledged, names(v.Heard))
	}
	if v.Self.Restored && !v.First && founding.Blank { // The others pledged before this folder came.
		return waitFor(Misplaced, []string{v.Self.Name})
	}
	pledged := func(node *Report) bool { return node.Phase == Pledged && node.Founding.Same(founding) }
	if !pledged(v.Self) {
		return Verdict{Action: Pledge, Founding: founding}
	}
	late := only(v.Heard, func(node *Report) bool { return !pledged(node) })
	if len(late) > 0 {
		return waitFor(Unpledged, names(late))
	}
	return Verdict{Action: Start}
}

// nextFounding gives the latest pledge. Only node 1 makes the first.
func (v View) nextFounding() (founding Founding, stamped bool) {
	pledges := only(v.all(), func(node *Report) bool { return node.Phase == Pledged })
	if len(pledges) == 0 {
		return Founding{At: max(v.Now.UnixMilli(), v.Succeeds+1), Blank: !v.Self.Restored}, v.First
	}
	return slices.MaxFunc(pledges, func(a, b *Report) int { return a.Founding.Compare(b.Founding) }).Founding, true
}

// Revise gives a running node's next links. Before it takes the stage Sealed, it must commit a write.
func (v View) Revise() Links {
	links := v.Self.Links
	if v.Self.Quorum {
		links.Sources = nil
	} else if links.Behind() {
		// A source may have restarted, or lost its disk.
		if sources, known := v.sources(); known {
			links.Sources = sources
		}
	}
	links.Partner, links.Stage = v.pair()
	return links
}
