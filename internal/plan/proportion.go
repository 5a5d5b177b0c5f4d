package plan

// The work for a change of titles is in proportion to the change. Demand moves all the time, and following it can take half
// of all disks. So only a release does that, and any other change leaves it to the daily plan. journal/levels-only.md has the trials.
const (
	// A release brings titles for over smallChange of the disks, or leaves over mostEmptied of them empty.
	smallChange, mostEmptied = 0.01, 0.03
	// It fetches at most mostTimesOwn the bytes that come and go with its own titles. The street city's takes about as many.
	mostTimesOwn = 2
)

// arriving marks the titles that the active plan lacks, or has on other rungs.
func (s *start) arriving(v *values) map[uint64]bool {
	titles := map[uint64]bool{}
	for i, e := range v.entries {
		unplanned := s.in.Tracks[i].Full == 0 && s.now.Table.Entry(e.Track) == nil
		if unplanned || s.changesRung(e) {
			titles[e.Title] = true
		}
	}
	return titles
}

// onlyFor gives the levelling in which, at a price of zero, all other titles keep the copies that they have.
func (l *levelling) onlyFor(titles map[uint64]bool) *levelling {
	own := &levelling{spans: make([]pricedSpan, len(l.spans)), copies: l.copies}
	for i, span := range l.spans {
		if !titles[span.title] {
			span.value = float32(span.inPlace)
		}
		own.spans[i] = span
	}
	return own
}

// isRelease reports whether a change's own titles are worth levelling all anew, at the price that fills so much room.
func isRelease(own, all *levelling, price float32, room float64) bool {
	arrives, placed := own.bytes(0)
	if arrives <= smallChange*room && placed >= (1-mostEmptied)*room {
		return false
	}
	emptied := max(room-(placed-arrives), 0)
	fetched, _ := all.bytes(price)
	return fetched <= mostTimesOwn*(arrives+emptied)
}
