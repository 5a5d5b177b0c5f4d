package seat

import (
	"net/netip"
	"slices"
	"strings"
)

// unkeptPrefix begins the key of a page whose browser stores nothing for it. Each load of that page is a new seat.
const unkeptPrefix = "unkept-"

// Inherit gives a new seat with an unkept key the lowest age limit of all such seats at its address. Which of those
// was the same passenger's can't be known, so it gets nothing else of theirs.
func (all *Seats) Inherit(s *Seat, key string, from netip.Addr) error {
	if !strings.HasPrefix(key, unkeptPrefix) || s.isUnkept.Load() {
		return nil
	}
	s.age.choosing.Lock()
	defer s.age.choosing.Unlock()
	if s.isUnkept.Load() || s.isUnread.Load() {
		return nil
	}
	for _, earlier := range all.those(func(other *Seat) bool { return other.isUnkept.Load() && slices.Contains(other.addresses, from) }) {
		s.age.chosen.Store(lower(s.ChosenAgeLimit(), earlier.ChosenAgeLimit()))
	}
	s.isUnkept.Store(true)
	if s.files.hasEnded() { // It is vacant.
		return nil
	}
	return all.save(s)
}
