package sim

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/lease"
	"velmora.example/roadside.git/internal/offer/relay"
)

// leaseBytes is a lease for a tablet that has the catalogue.
const leaseBytes = 330

// A lessee is a tablet's lease. It has none until it has met an access point.
type lessee struct{ due, ends float64 }

// renewLease is called whenever a vehicle acts.
func (v *vehicle) renewLease(k *worker, s *station, now float64) {
	isDue := k.lease > 0 && v.joined && now >= v.lease.due
	if isDue && k.shared.majority && s.reachesOrigin() {
		v.lease = lessee{due: now + lease.RenewAfter(k.lease).Seconds(), ends: now + k.lease.Seconds()}
		s.download(k, now, leaseBytes)
		s.tell(k, now, v, leaseBytes)
	}
}

// startByLease is lookUp with no origin. The manifest comes from a holder of one of the title's first chunks.
func (v *seat) startByLease(k *worker, s *station, now float64) (at float64, ok bool) {
	at = max(now, k.live.Views[v.view].Start+lease.Patience.Seconds())
	if at >= v.lease.ends || !v.joined || !s.powered {
		return now + lookupRetry, false
	}
	size, isHere := k.manifestBytes(v.track.Count), false
	for rung := range v.ladder {
		isHere = isHere || v.placedAt(k, s, rung).Has(0)
	}
	if !isHere {
		holder, found := s.holderOfFirstChunk(k, now, v.ladder)
		if !found {
			return now + lookupRetry, false
		}
		bytes := k.scaled(handshakeBytes + size)
		s.logControl(k, now, holder, bytes)
		at += s.askTrips(holder)*relay.Between(s.cfg.BackhaulRTT) + s.hearNeighbour(k, now, holder, bytes)
	}
	v.outlined = false
	return at + s.cfg.RadioRTT + s.tell(k, now, v.vehicle, size), true
}

func (s *station) holderOfFirstChunk(k *worker, now float64, ladder []*chunk.Track) (ap int32, found bool) {
	if s.sources.Finder == nil || !s.reachesNeighbours() {
		return 0, false
	}
	var holders []int32
	for _, track := range ladder {
		holders = s.sources.Finder.Holders(chunk.ID{Track: track.ID}, holders)
	}
	holders = slices.DeleteFunc(holders, func(ap int32) bool { return !s.meets(k, now, ap) })
	if len(holders) == 0 {
		return 0, false
	}
	return holders[int(s.ap)%len(holders)], true
}
