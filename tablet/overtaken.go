package tablet

import (
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// A shownPurge is a link in the chain of the answers that have shown a purge, in the order of their coming. A question
// keeps the link that was the last when it was asked, so what follows that may be later than its own answer. Dates can't
// tell: they are in seconds, and by several nodes' clocks. Links that no question leads to are garbage.
type shownPurge struct {
	spelling string
	era      uint32
	version  uint64
	next     atomic.Pointer[shownPurge]
}

// followedBy gives the chain's last link once an answer has come. Calls must not overlap.
func (last *shownPurge) followedBy(l originapi.Lookup) *shownPurge {
	if l.LastPurged() == 0 && !l.PurgedInEra {
		return last
	}
	next := &shownPurge{spelling: title.Spelling(l.Name), era: l.Era, version: l.LastPurged()}
	last.next.Store(next)
	return next
}

// isOvertaken reports whether an answer that has come since a link shows that a live one is out of date.
func isOvertaken(l originapi.Lookup, since *shownPurge) bool {
	spelling := title.Spelling(l.Name)
	for shown := since.next.Load(); shown != nil; shown = shown.next.Load() {
		isLater := shown.era > l.Era || shown.era == l.Era && shown.version >= l.Version
		if shown.spelling == spelling && isLater {
			return true
		}
	}
	return false
}
