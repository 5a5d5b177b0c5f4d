package seat

import (
	"slices"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/pause"
)

type ageLimit struct {
	operators *int
	chosen    atomic.Pointer[int]
	// choosing is held through a change, and comes before all the seat's other locks.
	choosing pause.Lock
}

func (a *ageLimit) get() *int { return lower(a.operators, a.chosen.Load()) }

// lower takes nil for no limit.
func lower(a, b *int) *int {
	if a == nil || b != nil && *b < *a {
		return b
	}
	return a
}

// AgeLimit gives the lower of the seat's own and the operator's, or nil. The central one holds too.
func (s *Seat) AgeLimit() *int { return s.age.get() }

// ChosenAgeLimit gives the seat's own, or nil.
func (s *Seat) ChosenAgeLimit() *int { return s.age.chosen.Load() }

// SetAgeLimit sets a seat's own, which may be nil, and ends the views above it for good. It holds even while it can't be saved.
func (all *Seats) SetAgeLimit(s *Seat, limit *int) error {
	s.age.choosing.Lock()
	defer s.age.choosing.Unlock()
	// The spool may have views that the old limit bars, so that is lifted only once those have ended.
	s.age.chosen.Store(lower(s.ChosenAgeLimit(), limit))
	s.Views.endBarred()
	s.age.chosen.Store(limit)
	s.isUnread.Store(false)
	return all.save(s)
}

// endBarred ends the views that are not known to suit the age limit.
func (n *Views) endBarred() {
	limit := n.age.get()
	if limit == nil {
		return
	}
	n.mu.Lock()
	unrated := slices.DeleteFunc(slices.Clone(n.views), func(named *entry) bool { return named.details != nil })
	n.mu.Unlock()
	for _, named := range unrated {
		_, e, err := n.read(named, nil)
		if err == nil {
			n.mu.Lock()
			named.details = new(e.Details)
			n.mu.Unlock()
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for at, named := range slices.Backward(n.views) {
		if named.details == nil || !named.details.Suits(limit) {
			n.bar(at)
		}
	}
	n.manifests.reserve()
}

// bar needs the lock.
func (n *Views) bar(at int) {
	n.files.doom(n.views[at].id + ViewSuffix)
	n.end(at)
}
