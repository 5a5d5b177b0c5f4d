package sim

import (
	"slices"

	"velmora.example/roadside.git/internal/sim/account"
)

// bookAirtime enters the bytes that a send has just moved, at its present link rate.
func (s *station) bookAirtime(k *worker, now float64, t *send, bytes float64) {
	if t.entry == nil || bytes <= 0 {
		return
	}
	best := k.live.Vehicles[t.vehicle.index].Contacts[t.vehicle.contact].Signal() * payload(k.city.RadioAPMbps)
	if len(k.city.RadioProfile) > 0 {
		best *= slices.Max(k.city.RadioProfile)
	}
	t.entry.Moved(now, bytes, bytes/t.linkRate*s.timeShare/k.radioStreams(), bytes/best)
}

// lastSite gives the page of the last access point that the vehicle joined, or nil before the first.
func (v *vehicle) lastSite(w *world) *account.Site {
	if v.contact < 0 {
		return nil
	}
	return w.book.Site(w.live.Vehicles[v.index].Contacts[v.contact].AP)
}

// closeRecord enters the current view in the account, if one is kept.
func (v *seat) closeRecord(w *world) {
	if v.record != nil {
		v.record.Close(v.offered, v.lastSite(w))
	}
}

// closeBook enters the views that are still under way, and gives the account, or nil if none was kept.
func (w *world) closeBook() account.Account {
	if w.book == nil {
		return nil
	}
	for i := range w.vehicles {
		for n := range w.vehicles[i].seats {
			w.vehicles[i].seats[n].closeRecord(w)
		}
	}
	return w.book.Account()
}
