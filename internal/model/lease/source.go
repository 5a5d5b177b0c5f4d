package lease

import (
	"slices"
	"time"

	"velmora.example/roadside.git/internal/media/title"
)

// A Row is a title as the origin has it, open or not.
type Row struct {
	Entry Entry
	// Live says that it is open within its dates, which are zero for none.
	Live        bool
	From, Until time.Time
	// Revision is that of its last change.
	Revision int64
}

func (r Row) isOpenAt(now time.Time) bool {
	return r.Live && !now.Before(r.From) && (r.Until.IsZero() || now.Before(r.Until))
}

// A Source is the origin's titles at one revision and time. It keeps nothing of any holder, so any node can
// follow on from another. It never changes.
type Source struct {
	*Catalogue
	rows     []Row
	era      uint32
	revision int64
	// No licence begins or ends from made until nextDate, which is zero if none ever does.
	made, nextDate time.Time
}

// NewSource takes over the rows of a revision.
func NewSource(rows []Row, era uint32, revision int64, now time.Time) *Source {
	s := &Source{rows: rows, era: era, revision: revision, made: now.Round(0)} // Dates go by the wall clock, also when it is set back.
	var open []Entry
	for i := range rows {
		row := &rows[i]
		if !row.Until.IsZero() {
			row.Entry.Until = row.Until.Unix()
		}
		if row.isOpenAt(now) {
			open = append(open, row.Entry)
		}
		for _, date := range []time.Time{row.From, row.Until} {
			if date.After(now) && (s.nextDate.IsZero() || date.Before(s.nextDate)) {
				s.nextDate = date
			}
		}
	}
	s.Catalogue = NewCatalogue(open)
	return s
}

// HoldsAt reports whether the same titles are open at another time.
func (s *Source) HoldsAt(now time.Time) bool {
	return !now.Before(s.made) && (s.nextDate.IsZero() || now.Before(s.nextDate))
}

// OpensAny reports a version that is open here, and that an earlier source had closed.
func (s *Source) OpensAny(earlier *Source) bool {
	closed := map[title.Hash]bool{}
	for _, row := range earlier.rows {
		closed[row.Entry.Manifest] = !row.isOpenAt(earlier.made)
	}
	return slices.ContainsFunc(s.entries, func(open Entry) bool { return closed[open.Manifest] })
}

// MarkAt needs a time at which the source holds.
func (s *Source) MarkAt(now time.Time) Mark {
	return Mark{Root: s.Root(), Era: s.era, Revision: s.revision, At: now.Unix()}
}

// Whole gives the changes for a holder that has nothing.
func (s *Source) Whole() Changes { return Changes{Whole: true, Open: s.entries} }

// Since gives the changes for the holder of a mark. They miss a title whose row has been deleted since, or whose
// version is gone under an embargo, and that holder then asks with no mark.
func (s *Source) Since(has Mark) (changes Changes) {
	if has.Era != s.era {
		return s.Whole()
	}
	first, last := min(has.At, s.made.Unix()), max(has.At, s.made.Unix()) // Nodes' clocks differ.
	isBetween := func(date time.Time) bool { return date.Unix() >= first && date.Unix() <= last }
	for i := range s.rows {
		row := &s.rows[i]
		mayDiffer := row.Revision > has.Revision || slices.ContainsFunc([]time.Time{row.From, row.Until}, isBetween)
		switch {
		case !mayDiffer:
		case row.isOpenAt(s.made):
			changes.Open = append(changes.Open, row.Entry)
		case s.made.Before(row.From) && row.Entry.Manifest == (title.Hash{}): // It is purged, so any tag could be guessed.
		case s.made.Before(row.From):
			changes.Closed = append(changes.Closed, row.Entry.secretTag())
		default:
			changes.Closed = append(changes.Closed, tagOf(row.Entry.Name))
		}
	}
	return changes
}
