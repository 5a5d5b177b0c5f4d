package withheld

import (
	"slices"
	"sort"
)

// A cluster that has been rolled back signs other changes under revisions that it has used. Two parts that give one
// revision different epochs prove that to anybody. A list keeps to the branch that it has, and sets the other's parts
// aside as rivals. They are not in force. It passes them on until they reach the origin, which stops.

// contradicts reports whether two parts are of different branches. Both must have the revision at which the earlier one ends.
func (p *Part) contradicts(q *Part) bool {
	if q.To.Less(p.To) {
		p, q = q, p
	}
	return q.From <= p.To.Revision && q.To.Compare(p.To, q.History) == Forked
}

// continues reports whether a part is known to go on from another.
func (p *Part) continues(earlier *Part) bool {
	return p.follows(earlier.To) && earlier.To.Epoch != 0 && p.History.At(earlier.To.Revision) == earlier.To.Epoch
}

// reaching gives the first of some parts in order that gets as far as a version, or else the last. It is nil if there are none.
func reaching(parts []*Part, v Version) *Part {
	if len(parts) == 0 {
		return nil
	}
	return parts[sort.Search(len(parts)-1, func(i int) bool { return !parts[i].To.Less(v) })]
}

// isOpposed reports whether the list, or some parts that it is about to take, contradict one. What a retired key has
// signed may be a thief's, and counts on neither side.
func (l *List) isOpposed(p *Part, taken []*Part, keys Keys) bool {
	opposes := func(own *Part) bool { return own != nil && own.contradicts(p) && !own.isRetired(keys.Oldest) }
	return !p.isRetired(keys.Oldest) && (opposes(reaching(l.chain, p.To)) || opposes(l.latest) || opposes(reaching(taken, p.To)))
}

// split parts an offer into what is of the list's branch, and the rivals that are news.
func (l *List) split(parts []*Part, keys Keys) (own, rivals []*Part) {
	for _, p := range parts {
		isKnown := func(rival *Part) bool { return rival.From == p.From && rival.To == p.To }
		isContinued := func(rival *Part) bool { return p.continues(rival) && !rival.isRetired(keys.Oldest) }
		switch {
		case !l.isOpposed(p, own, keys) && !slices.ContainsFunc(rivals, isContinued) && !slices.ContainsFunc(l.Rivals(keys), isContinued):
			own = append(own, p)
		case !slices.ContainsFunc(l.rivals, isKnown):
			rivals = append(rivals, p)
		}
	}
	return own, rivals
}

// Rivals gives the other branch's parts, if they still prove that the list's era has forked. Do not change it.
func (l *List) Rivals(keys Keys) []*Part {
	if !slices.ContainsFunc(l.rivals, func(p *Part) bool { return p.To.Era >= l.Version().Era && l.isOpposed(p, nil, keys) }) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.rivals), func(p *Part) bool { return p.isRetired(keys.Oldest) })
}

// Compare relates a version to the list's. Once the list has rivals, it can't tell of which branch any other of its era is.
func (l *List) Compare(theirs Version) Relation {
	ours := l.Version()
	ours.Cluster = l.cluster
	var history History
	if part := reaching(l.chain, theirs); part != nil {
		history = part.History
	}
	relation := ours.Compare(theirs, history)
	if relation != Foreign && len(l.rivals) > 0 && theirs.Era == l.rivals[0].To.Era {
		return Forked
	}
	return relation
}

// Branch gives the parts by which another list can tell that it is of another branch, latest first.
func (l *List) Branch() []*Part {
	parts := slices.Clone(l.chain)
	if l.Version().Less(l.Latest()) {
		parts = append(parts, l.latest)
	}
	slices.Reverse(parts)
	return parts
}
