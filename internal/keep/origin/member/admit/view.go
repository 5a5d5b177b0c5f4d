package admit

import (
	"cmp"
	"slices"
	"time"
)

// View is what one node knows after it has asked all the others.
type View struct {
	// Self is the node's report from before it asked, but for Log, which it read afterwards.
	Self *Report
	// Heard has the answers, and Absent names the nodes that gave none. Both are in order of name.
	Heard  []*Report
	Absent []string
	// Gone means that the absent nodes seem to be stopped, and not just cut off for a moment.
	Gone bool
	// First is set on node 1, which stamps a new founding with Now. The stamp is later than Succeeds,
	// that of the cluster which is being restored, whatever the clocks say.
	First    bool
	Now      time.Time
	Succeeds int64
}

// all gives the reports of this node and of those that answered.
func (v View) all() []*Report { return append(slices.Clip(v.Heard), v.Self) }

func (v View) minority() int { return (len(v.Heard) + len(v.Absent)) / 2 }

func only(nodes []*Report, matches func(*Report) bool) []*Report {
	matching := make([]*Report, 0, len(nodes))
	for _, node := range nodes {
		if matches(node) {
			matching = append(matching, node)
		}
	}
	return matching
}

func names(nodes []*Report) (all []string) {
	for _, node := range nodes {
		all = append(all, node.Name)
	}
	slices.Sort(all)
	return all
}

// founded reports whether a node has ever run etcd in some cluster.
func founded(node *Report) bool {
	return node.Running || node.Phase == Voter || node.Phase == Rejoining
}

// superseded reports whether a disk is not of the latest cluster that has run.
func (v View) superseded(node *Report) bool {
	var latest Founding
	consider := func(other *Report) {
		// Of two that are taken for the same, the one whose era is known says more.
		order := cmp.Or(other.Founding.Compare(latest), cmp.Compare(other.Founding.Era, latest.Era))
		if founded(other) && order > 0 {
			latest = other.Founding
		}
	}
	consider(v.Self)
	for _, other := range v.Heard {
		consider(other)
	}
	return !node.Founding.Same(latest)
}

// contradicted reports whether a witness has heard a higher mark from a node than it has now.
func (v View) contradicted(node *Report) bool {
	heardMore := func(witness *Report) bool {
		return witness.Founding.Same(node.Founding) && witness.Seen[node.Name] > node.Mark
	}
	// Another running node's mark may have risen since it answered.
	mayHaveRisen := node.Running && node.Name != v.Self.Name
	return heardMore(v.Self) || !mayHaveRisen && slices.ContainsFunc(v.Heard, heardMore)
}

// lost reports whether there is proof that a node's disk has forgotten something.
func (v View) lost(node *Report) bool {
	return !node.HasLog() || v.superseded(node) || v.contradicted(node)
}

// atWork gives the other nodes that are part of a working majority.
func (v View) atWork() []*Report {
	return only(v.Heard, func(node *Report) bool { return node.Quorum && !v.lost(node) })
}

// shortened reports whether a leader has had more from this node's log than it holds now. etcd would
// end the process at that leader's first word.
func (v View) shortened() bool {
	return slices.ContainsFunc(v.Heard, func(leader *Report) bool {
		return leader.Founding.Same(v.Self.Founding) && leader.Acknowledged > v.Self.Log.Index
	})
}

// RolledBack reports whether a running node must stop etcd, since it has forgotten something.
func (v View) RolledBack() bool {
	replaced := v.superseded(v.Self) && len(v.atWork()) > 0
	return replaced || v.contradicted(v.Self) || v.Self.Links.Behind() && v.shortened()
}

// newest gives the nodes whose logs end last.
func newest(nodes []*Report) []*Report {
	if len(nodes) == 0 {
		return nil
	}
	last := slices.MaxFunc(nodes, func(a, b *Report) int { return a.Log.compare(b.Log) })
	return only(nodes, func(node *Report) bool { return node.Log == last.Log })
}
