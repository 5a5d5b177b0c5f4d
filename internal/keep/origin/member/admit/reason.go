package admit

import (
	"fmt"
	"slices"
)

// Cause is why a node is not part of a working majority.
type Cause int

// The causes. What Reason.Nodes names is in brackets.
const (
	Electing      Cause = iota // [the absent]
	MayBeNew                   // [the absent]
	Unpledged                  // [those yet to pledge]
	Unchecked                  // [the absent]
	NeedsMajority              // [the absent]
	Behind                     // [the sources]
	Paired                     // [the partners]
	// The rest end only when an operator acts.
	Unrestored  // [the nodes that still have data]
	Misplaced   // [the nodes that hold a restore]
	Refounded   // [the nodes of the new cluster]
	TwoClusters // [the nodes of the earlier one]
	DisksLost   // [the lost]
)

// Reason says why a node waits, and for whom.
type Reason struct {
	Cause Cause
	Nodes []string
	// Salvage is the node that has the most, once more than a minority of disks are lost. It is set
	// only if all nodes have answered.
	Salvage string
}

// absenceRemedy ends a wait for a node that does not answer.
const absenceRemedy = "a node that is gone for good can be started on an empty folder"

// String gives the reason for an operator. It begins with "stopped" if waiting will not end it.
func (r Reason) String() string {
	switch r.Cause {
	case MayBeNew:
		return fmt.Sprintf("this disk is empty: waiting for %v, to learn whether the cluster is new", r.Nodes)
	case Unpledged:
		return fmt.Sprintf("founding a new cluster with %v", r.Nodes)
	case Unchecked:
		return fmt.Sprintf("waiting for %v, to check that this disk has not been rolled back; %s", r.Nodes, absenceRemedy)
	case NeedsMajority:
		return "waiting for a majority of the other nodes, to catch up from them" + r.noAnswer()
	case Behind:
		return fmt.Sprintf("waiting for %v, to catch up with the newest log", r.Nodes)
	case Paired:
		return fmt.Sprintf("waiting for %v, to end the pair that was made while a node was away; %s", r.Nodes, absenceRemedy)
	case Unrestored:
		return fmt.Sprintf("stopped: a restore is waiting, but %v have folders of another cluster; "+
			"to go on with it, move those aside and start them on empty ones", r.Nodes)
	case Misplaced:
		return fmt.Sprintf("stopped: a restored or salvaged folder must be node 1's, and is at %v; "+
			"stop both nodes, and move it to node 1", r.Nodes)
	case Refounded:
		return fmt.Sprintf("stopped: %v are of a cluster that was founded on empty disks after this one's; "+
			"start them on their own disks, or to give up what is here, start this node on an empty folder", r.Nodes)
	case TwoClusters:
		return fmt.Sprintf("stopped: the disks of %v are empty, damaged or of another cluster than the rest, which is more than a minority. "+
			"Theirs was founded or restored earlier, unless node 1's clock was wrong. Put the right disks back. "+
			"To keep their cluster, start the other nodes on empty folders. To keep the other, restore from a backup%s", r.Nodes, r.orSalvage())
	case DisksLost:
		return fmt.Sprintf("stopped: the disks of %v are empty, rolled back or damaged, which is more than a minority; "+
			"put them back, or restore from a backup%s", r.Nodes, r.orSalvage())
	default:
		return "waiting for a majority of origin nodes to agree on a leader" + r.noAnswer()
	}
}

func (r Reason) noAnswer() string {
	if len(r.Nodes) == 0 {
		return ""
	}
	return fmt.Sprintf(": no answer from %v", r.Nodes)
}

func (r Reason) orSalvage() string {
	if r.Salvage == "" {
		return ""
	}
	return fmt.Sprintf(", or salvage %s, which has the newest log that is left", r.Salvage)
}

// beyondBudget describes the loss, if more than a minority of disks are lost.
func (v View) beyondBudget() (Reason, bool) {
	all := v.all()
	lost := only(all, v.lost)
	if len(lost) <= v.minority() {
		return Reason{}, false
	}
	if slices.ContainsFunc(lost, func(node *Report) bool { return node.Restored && !founded(node) }) {
		return Reason{Cause: Unrestored, Nodes: names(only(all, founded))}, true
	}
	reason := Reason{Cause: DisksLost, Nodes: names(lost)}
	if slices.ContainsFunc(lost, func(node *Report) bool { return node.Phase == Voter && v.superseded(node) }) {
		reason.Cause = TwoClusters
	}
	// A disk that was rolled back may still have more than a sound one that was away.
	best := newest(only(all, func(node *Report) bool { return node.Phase == Voter && !v.superseded(node) }))
	if len(v.Absent) == 0 && len(best) > 0 {
		reason.Salvage = names(best)[0]
	}
	return reason, true
}

// Explain says why a running node has no majority.
func (v View) Explain() Reason {
	if reason, stopped := v.beyondBudget(); stopped {
		return reason
	}
	links := v.Self.Links
	if len(v.Heard) > 0 && slices.Contains(v.Absent, links.Partner) {
		return Reason{Cause: Paired, Nodes: []string{links.Partner}}
	}
	if !links.Behind() {
		return Reason{Cause: Electing, Nodes: v.Absent}
	}
	if _, known := v.sources(); !known {
		return Reason{Cause: Unchecked, Nodes: v.Absent}
	}
	reason := Reason{Cause: Behind}
	for _, source := range links.Sources {
		reason.Nodes = append(reason.Nodes, source.Name)
	}
	return reason
}
