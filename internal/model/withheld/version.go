package withheld

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// Cluster tells apart origins that have the same keys. A restored origin keeps its backup's. It is 0 if unknown.
type Cluster uint64

// Differs reports two clusters that are both known, and not the same. The word of one counts for nothing in the other.
func (c Cluster) Differs(other Cluster) bool { return c != 0 && other != 0 && c != other }

// ClusterOf takes the word that was drawn when a cluster was founded.
func ClusterOf(lineage string) Cluster { return Cluster(hashOf("cluster " + lineage)) }

// An Epoch is drawn whenever a voter starts, and marks the changes from then on. So a cluster that is put back from
// snapshots gives its revisions again under another. It is 0 if unknown, and then contradicts none.
type Epoch uint64

func (e Epoch) contradicts(other Epoch) bool { return e != other && e != 0 && other != 0 }

// Version names one state of a cluster's list. The zero value is that of a device which has none.
type Version struct {
	_       struct{} `cbor:",toarray"`
	Cluster Cluster
	// Era rises with each restore, and Revision with each change within an era.
	Era      uint32
	Revision int64
	// Epoch is the revision's. The array can't grow, so a message that tells it has a key for it.
	Epoch Epoch `cbor:"-"`
}

// Less orders the versions of one history.
func (v Version) Less(w Version) bool { return v.stamp().Less(w.stamp()) }

func (v Version) stamp() Stamp { return Stamp{Era: v.Era, Count: v.Revision} }

// String implements fmt.Stringer.
func (v Version) String() string { return fmt.Sprintf("%d.%d", v.Era, v.Revision) }

// A Relation is that of somebody's version to ours.
type Relation uint8

// The relations.
const (
	Same Relation = iota
	// Behind is also that of somebody with no list.
	Behind
	// Ahead may turn out to be Forked, once we have got as far.
	Ahead
	// Forked says that one of the two has changes which the cluster has since lost, and has not been restored from.
	Forked
	// Foreign is that of another cluster's.
	Foreign
)

// IsCovered reports whether our list has all that theirs has.
func (r Relation) IsCovered() bool { return r == Same || r == Behind }

// Compare relates a version to v, which has a history. With none, it sees a fork only at v's own revision.
func (v Version) Compare(theirs Version, history History) Relation {
	switch {
	case theirs.Cluster.Differs(v.Cluster):
		return Foreign
	case v.Less(theirs):
		return Ahead
	case !theirs.Less(v) && theirs.Epoch.contradicts(v.Epoch):
		return Forked
	case !theirs.Less(v):
		return Same
	case theirs.Era == v.Era && theirs.Epoch.contradicts(history.At(theirs.Revision)):
		return Forked
	}
	return Behind
}

// A History has some of an era's epochs, oldest first and with none left out between them.
type History []EpochStart

// An EpochStart gives an epoch the revisions from one on.
type EpochStart struct {
	_     struct{} `cbor:",toarray"`
	Epoch Epoch
	From  int64
}

// At gives the epoch of a revision.
func (h History) At(revision int64) Epoch {
	if n := h.begunBy(revision); n > 0 {
		return h[n-1].Epoch
	}
	return 0
}

// With gives a new history that also has an epoch.
func (h History) With(start EpochStart) History {
	with := append(slices.Clone(h), start)
	slices.SortFunc(with, func(a, b EpochStart) int { return cmp.Compare(a.From, b.From) })
	return with
}

// Without gives a new history that lacks an epoch.
func (h History) Without(start EpochStart) History {
	return slices.DeleteFunc(slices.Clone(h), func(s EpochStart) bool { return s == start })
}

func (h History) begunBy(revision int64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].From > revision })
}

// between gives the epochs of two revisions, and those between.
func (h History) between(first, last int64) History {
	return h[max(h.begunBy(first)-1, 0):h.begunBy(last)]
}
