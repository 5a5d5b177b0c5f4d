package withheld

// Counts order an entry's changes on one branch, and mean nothing between the branches of a cluster that was rolled back.
// So a change that may lift a takedown, or is one, also has a time, which rises with the count on each branch. Two changes
// whose counts and times disagree are of different branches, and then neither lifts the other.

// NextAt gives the At of a change that follows another.
func NextAt(last, now int64) int64 { return max(last+1, now) }

// Covers reports whether an entry is another for the same key, or a later word than that.
func (e Entry) Covers(other Entry) bool {
	isEarlier := e.Since.Era == other.Since.Era && e.At != 0 && e.At < other.At
	return !e.Since.Less(other.Since) && !isEarlier
}

// Joined gives the later of two entries for one key. If neither is, it gives one that covers both, and withholds all that either does.
func (e Entry) Joined(other Entry) Entry {
	switch {
	case e.Covers(other):
		return e
	case other.Covers(e):
		return other
	case other.Withdrawn:
		e, other = other, e
	}
	e.Since.Count, e.At = max(e.Since.Count, other.Since.Count), max(e.At, other.At)
	if e.Serial != other.Serial {
		e.Serial = ""
	}
	return e
}
