package member

import (
	"fmt"
	"maps"
	"slices"
)

// phase is how far a node's disk has come.
type phase string

const (
	empty phase = "" // nothing on disk
	// pledged: the node saw that no node has data, and will found a cluster once all have seen so.
	pledged phase = "pledged"
	voter   phase = "voter"
	// rejoining: the disk has forgotten something, and the node is not a voter again yet.
	rejoining phase = "rejoining"
)

// freshMarks is how many marks a witness may be behind, and still have been in touch to the end.
const freshMarks = 6

// report is what nodes tell each other about their disks.
type report struct {
	Name  string
	Nodes []string
	Phase phase
	// Mark rises twice a second while the node is part of a majority, and is on disk before it is
	// told. Seen has the highest mark that each other node was heard to have. So a disk whose mark
	// is below a witness's has been rolled back.
	Mark uint64
	Seen map[string]uint64
	// Suspect means that the folder is a copy of the one that the node wrote, or keeps crashing etcd.
	Suspect bool
	// Running means that the node's etcd is started, and Quorum that it has just reached a majority.
	Running, Quorum bool
}

type action int

const (
	wait action = iota
	pledge
	start
	forget // admit that the disk is lost
	rejoin
)

// verdict is what a node whose etcd is stopped should do next.
type verdict struct {
	action action
	via    string // for rejoin, a node that has a majority
	why    string // for wait and forget
}

// view is what one node knows at one moment.
type view struct {
	self  report
	heard map[string]report // the other nodes that answered
	// absent names the others that did not, and overdue is whether they have had their time to.
	absent  []string
	overdue bool
}

func (v view) minority() int { return (len(v.heard) + len(v.absent)) / 2 }

// lost reports whether a node's disk is known to have forgotten something.
func (v view) lost(node report) bool {
	if node.Phase == empty || node.Phase == rejoining {
		return true
	}
	// A running node's mark may have risen since it answered.
	return !node.Running && (v.self.Seen[node.Name] > node.Mark || v.count(func(r report) bool { return r.Seen[node.Name] > node.Mark }) > 0)
}

// count counts among the other nodes.
func (v view) count(matches func(report) bool) (n int) {
	for _, r := range v.heard {
		if matches(r) {
			n++
		}
	}
	return n
}

// beyondBudget describes the loss, if more than a minority of disks are lost.
func (v view) beyondBudget() string {
	var names []string
	for _, r := range append(slices.Collect(maps.Values(v.heard)), v.self) {
		if v.lost(r) {
			names = append(names, r.Name)
		}
	}
	if len(names) <= v.minority() {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf("stopped: the disks of %v are empty, rolled back or damaged, which is more than a minority; "+
		"put them back, restore from a backup, or salvage a node that is left", names)
}

// decide keeps a node from voting on a disk that may have forgotten a vote or an acknowledged write.
func (v view) decide() verdict {
	founded := v.count(func(r report) bool { return r.Running || r.Phase == voter || r.Phase == rejoining }) > 0
	switch {
	case !founded && (v.self.Phase == empty || v.self.Phase == pledged):
		return v.found()
	case v.self.Phase != rejoining && v.lost(v.self):
		return verdict{action: forget, why: "its disk is empty or rolled back"}
	case v.self.Phase == pledged:
		return verdict{action: start}
	}
	if v.self.Phase == rejoining || v.self.Suspect {
		for _, name := range slices.Sorted(maps.Keys(v.heard)) {
			if v.heard[name].Quorum {
				return verdict{action: rejoin, via: name}
			}
		}
	}
	if why := v.beyondBudget(); why != "" {
		return verdict{why: why}
	}
	if v.self.Phase == rejoining || !v.vouched() {
		return verdict{why: v.waitingFor()}
	}
	return verdict{action: start}
}

// found starts a new cluster in two steps, so that no node runs etcd while another is still
// empty. An empty node that meets a running one therefore knows that it has lost its disk.
func (v view) found() verdict {
	switch {
	case len(v.absent) > 0:
		return verdict{why: fmt.Sprintf("this disk is empty: waiting for %v, to learn whether the cluster is new", v.absent)}
	case v.self.Phase == empty:
		return verdict{action: pledge}
	case v.count(func(r report) bool { return r.Phase == empty }) > 0:
		return verdict{why: "founding a new cluster"}
	}
	return verdict{action: start}
}

// vouched reports whether enough witnesses have spoken for a disk that none has contradicted.
func (v view) vouched() bool {
	sound := func(r report) bool { return !v.lost(r) && !r.Suspect }
	switch {
	case v.self.Suspect:
		// Where the sound nodes are a majority, they go first. Where they aren't, as when every
		// folder was moved, the word of all the witnesses has to do.
		return len(v.absent) == 0 && v.count(sound) <= v.minority()
	case len(v.absent) == 0 || v.count(sound) > v.minority():
		return true // every majority that this node was ever in has a witness here
	}
	// The absent nodes may have seen more. They can't have if a majority stopped hearing from
	// this node just when its disk says that it stopped.
	inTouch := func(r report) bool { return sound(r) && r.Seen[v.self.Name]+freshMarks >= v.self.Mark }
	return v.overdue && v.count(inTouch) >= v.minority()
}

func (v view) waitingFor() string {
	if v.self.Phase == rejoining || len(v.absent) == 0 {
		return "waiting for a majority of the other nodes, to catch up from them"
	}
	return fmt.Sprintf("waiting for %v, to check that this disk has not been rolled back", v.absent)
}
