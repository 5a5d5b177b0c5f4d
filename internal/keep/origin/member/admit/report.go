// Package admit decides when an origin node may run etcd, and with whom it may exchange Raft's
// messages. It does no I/O, so the daemon and the exhaustive search in its tests run the same code.
//
// Raft is safe only while no voter forgets what it has synced, and a disk that was rolled back
// looks like one that was switched off. The rule rests on four invariants:
//
//  1. A source is a node that is known to have every acknowledged write. It has the newest log once
//     all nodes have answered, or has just caught up with a majority, or has a sealed pair.
//  2. A node that starts is a source, or exchanges messages only with sources until it has caught up.
//     So whatever it has forgotten, it helps to elect no leader that lacks a write (start.go).
//  3. A log is left out of the comparison only on proof that its disk is lost. It is given up only
//     to a majority that works without it, and only logs of one founding are compared (view.go).
//  4. While a node has a sealed pair, its partner sends nothing to the third node. So no write is
//     acknowledged without it (pair.go).
//
// The tests visit every state of a model cluster under crashes, partitions, wipes, damage, rollbacks, crash loops, restores
// and --trust-disk. No leader may lack an acknowledged title, nor may a node that answers with its partner away. From each
// state, every documented remedy must end in service, and the node that is named for a salvage must have every title that is
// left.
//
//	go test ./internal/keep/origin/member/admit                       # the short form, and eight planted bugs
//	go test ./internal/keep/origin/member/admit -full -v -timeout 0   # 18 million states, and 20 bugs
//
// With three nodes any number of faults and titles is covered. With five it is any number of faults, and one title with
// every kind of fault or two with most. One election at a time may stay open while its voters are rolled back: over three
// titles, and with five nodes two restarts. Otherwise Raft is reduced to whole terms, a node hears all its answers at one
// moment, and snapshots with memory are not in the model.
package admit

import (
	"cmp"
	"slices"
	"time"
)

// Phase is how far a node's disk has come.
type Phase string

// The phases, as they are stored.
const (
	Empty Phase = "" // nothing on disk
	// Pledged: the node saw that no node has data, and will found a cluster once all have seen so.
	Pledged Phase = "pledged"
	Voter   Phase = "voter"
	// Rejoining: the disk has forgotten something, and the node is not a voter again yet.
	Rejoining Phase = "rejoining"
)

// Founding tells a cluster from those that were at its addresses before a restore.
type Founding struct {
	// At is in Unix milliseconds. It is 0 for a cluster from before foundings were recorded, which
	// has the catalogue's Era in its place, where that is known.
	At  int64  `json:"at"`
	Era uint32 `json:"era"`
	// Blank means that the cluster began with no backup, perhaps only because no disk was mounted.
	Blank bool `json:"blank"`
}

// Compare orders foundings by time. An era that is not known is taken for the same.
func (f Founding) Compare(other Founding) int {
	if f.At != other.At || f.Era == 0 || other.Era == 0 {
		return cmp.Compare(f.At, other.At)
	}
	return cmp.Compare(f.Era, other.Era)
}

// Same reports whether two disks are of one cluster.
func (f Founding) Same(other Founding) bool { return f.Compare(other) == 0 }

// LogEnd is the last entry of a Raft log. The log that ends later holds all that was committed in the other.
type LogEnd struct {
	Term, Index uint64
}

func (e LogEnd) compare(other LogEnd) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

// Report is what nodes tell each other. Its fields' names are the format on the wire.
type Report struct {
	Name     string
	Nodes    []string
	Phase    Phase
	Founding Founding
	// Mark rises twice a second while the node is part of a majority, and is on disk before it is
	// told. Seen has the highest mark that each other node of the same founding was heard to have.
	// So a disk whose mark is below a witness's has been rolled back.
	Mark uint64
	Seen map[string]uint64
	// Suspect means that etcd keeps crashing on the folder, and Restored that the folder holds a
	// backup on which no cluster has been founded yet.
	Suspect, Restored bool
	// Trusted is the operator's word that this disk has not been rolled back, and that the absent nodes are stopped.
	Trusted bool
	// Running means that the node's etcd is started, and Quorum that it has just reached a majority.
	Running, Quorum bool
	// Log is given only to a node that asks as a stopped one, and only in place of Quorum. To such a
	// node, Quorum means that this one has caught up since it was asked, by a write if NeedsWrite says so.
	Log LogEnd
	// Term comes with Log, and is the last term of Raft in which the node may have stood or voted.
	Term uint64
	// Acknowledged is how far the leader knows the asking node's log to have come.
	Acknowledged uint64
	Links        Links
	// Committed is the last entry that a running node knows to be committed, or zero. Disowns means that the node
	// leads, and yet lacks the entry that the asking one gave there.
	Committed LogEnd
	Disowns   bool
	// IsTooOld marks a release that doesn't give Committed, so that a fork would go unseen. Only those have this key.
	IsTooOld bool `cbor:"KeepsLinks,omitempty" json:"KeepsLinks,omitempty"`
	// Hears names the nodes that answered this one last.
	Hears []string
	// Life names the time since the node last started afresh, and Uptime is its steady clock. Lagging
	// has the other nodes' lives in which this one has seen that clock lose time.
	Life    string
	Uptime  time.Duration
	Lagging []string
}

// HasLog reports whether a node has a log to vote with. That of a founder may be empty.
func (r *Report) HasLog() bool { return r.Phase == Voter || r.Phase == Pledged }

// Source is a node that has every acknowledged write. Its disk may be another in its next life.
type Source struct {
	Name, Life string
}

func (r *Report) source() Source { return Source{Name: r.Name, Life: r.Life} }

// Links limits the nodes with which one exchanges Raft's messages. It is kept in memory, for one run of etcd.
type Links struct {
	// Sources, if there are any, are the only such nodes until this one has caught up.
	Sources []Source
	// Partner, if set, is the only such node until the pair is ended.
	Partner string
	Stage   Stage
}

// Behind reports whether the node may lack a write that it once acknowledged.
func (l Links) Behind() bool { return len(l.Sources) > 0 }

// ShutsOut reports whether the node has a partner other than the named one.
func (l Links) ShutsOut(name string) bool { return l.Partner != "" && l.Partner != name }

// Linked reports whether Raft's messages may pass between two nodes.
func Linked(a, b *Report) bool {
	return a.Founding.Same(b.Founding) && a.admits(b) && b.admits(a)
}

func (r *Report) admits(other *Report) bool {
	if r.Links.ShutsOut(other.Name) || r.Disowns {
		return false
	}
	return !r.Links.Behind() || slices.Contains(r.Links.Sources, other.source())
}
