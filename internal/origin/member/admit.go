package member

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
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
	// Suspect means that the folder keeps crashing etcd, and Full that the disk has no room to start it.
	Suspect, Full bool
	// Running means that the node's etcd is started, and Quorum that it has just reached a majority.
	Running, Quorum bool
	// Log is given only to a node that is starting, and only in place of Quorum. To such a node, Quorum
	// means that this one has caught up since it was asked.
	Log logEnd
	// Acknowledged is how far the leader knows the starting node's log to have come.
	Acknowledged uint64
	// Life names the time since the node last started afresh, and Uptime is its steady clock. Lagging
	// has the other nodes' lives in which this one has seen that clock lose time.
	Life    string
	Uptime  time.Duration
	Lagging []string
}

// starting reports whether a node has a log, and is waiting to run etcd on it.
func (r report) starting() bool { return r.Phase == voter && !r.Running }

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
	// absent names the others that did not, and trusted is the operator's word in place of theirs.
	absent  []string
	trusted bool
}

func (v view) minority() int { return (len(v.heard) + len(v.absent)) / 2 }

// lost reports whether a node's disk is known to have forgotten something.
func (v view) lost(node report) bool {
	if node.Phase == empty || node.Phase == rejoining {
		return true
	}
	// A running node's mark may have risen since it answered.
	return !node.Running && v.contradicted(node)
}

// contradicted reports whether a witness has heard a higher mark from the node than it has now.
func (v view) contradicted(node report) bool {
	heardMore := func(r report) bool { return r.Seen[node.Name] > node.Mark }
	return heardMore(v.self) || v.count(heardMore) > 0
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
	case v.self.starting() && v.count(func(r report) bool { return r.Acknowledged > v.self.Log.Index }) > 0:
		return verdict{action: forget, why: "its log has lost entries that it had acknowledged"}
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
	if v.self.Phase == rejoining || v.standsAside(v.self) {
		return verdict{why: "waiting for a majority of the other nodes, to catch up from them"}
	}
	return v.takeTurn()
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

// standsAside reports whether a node will not vote with the log that it has. A suspect one does only
// where the others are too few without it.
func (v view) standsAside(node report) bool {
	sound := func(r report) bool { return !v.lost(r) && !r.Suspect }
	others := v.count(sound) + len(v.absent)
	if sound(v.self) {
		others++
	}
	return v.lost(node) || node.Suspect && others > v.minority()
}

// takeTurn starts a node that no witness has contradicted. Its disk may still have forgotten a write,
// since a witness's memory of it may be older than that. But within the fault budget each
// acknowledged write is in some node's log, and so in the newest of all. Raft keeps the write if
// every majority has a node with that log. So all must be heard, and at most a minority may run
// with less, until they have caught up.
func (v view) takeTurn() verdict {
	atWork := v.count(func(r report) bool { return r.Quorum }) > 0
	if len(v.absent) > 0 && !atWork && !v.trusted {
		return verdict{why: fmt.Sprintf("waiting for %v, to check that this disk has not been rolled back", v.absent)}
	}
	voters := slices.DeleteFunc(slices.Collect(maps.Values(v.heard)), v.standsAside)
	voters = append(voters, v.self)
	slices.SortFunc(voters, newestFirst)
	newest := voters[0]
	behind := func(r report) bool { return !r.Quorum && (atWork || r.Log != newest.Log) }
	if !behind(v.self) {
		return verdict{action: start}
	}
	var ahead []string // the others that may be voting with less
	if !v.trusted {
		ahead = slices.Clone(v.absent)
	}
	for _, r := range voters {
		goesFirst := r.Running || !r.Full && newestFirst(r, v.self) < 0
		if behind(r) && goesFirst {
			ahead = append(ahead, r.Name)
		}
	}
	if len(ahead) < v.minority() {
		return verdict{action: start}
	}
	return verdict{why: fmt.Sprintf("waiting for %v to catch up with %s, which has the newest log", ahead, newest.Name)}
}

// newestFirst gives every node the same order of starting.
func newestFirst(a, b report) int {
	switch {
	case a.Quorum && !b.Quorum:
		return -1
	case b.Quorum && !a.Quorum:
		return 1
	}
	return cmp.Or(b.Log.compare(a.Log), cmp.Compare(a.Name, b.Name))
}
