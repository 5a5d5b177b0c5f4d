package control

import (
	"slices"

	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/score"
)

const (
	// pieceSeconds is the longest that one transfer is meant to take.
	pieceSeconds = 4
	// uplinkQueueSeconds is the work that a peer takes on before it refuses more.
	uplinkQueueSeconds = 2
	// probes is the number of lanes for which an access point can ask its feeds in a second.
	probes = 8
	// originFillShare is the part of the origin's link that filling may take.
	originFillShare = 0.2
)

// sources finds a source for each piece of filling, and shares out the uplinks.
type sources struct {
	// lack has, for each lane and access point, how much of its parcel has yet to arrive. All fill a
	// lane in one order, so a peer that lacks less has the next piece.
	lack map[laneKey][]uint8
	// origin is what the origin can yet send in this step.
	origin float64
	turn   int
}

// publish shows an access point's parcels to its peers, or takes them away.
func (s *sources) publish(p *Plane, a *accessPoint, shown bool) {
	for i := range a.parcels {
		pc := &a.parcels[i]
		if !shown {
			pc.lack[a.index] = 0
			continue
		}
		if s.lack[pc.key] == nil {
			s.lack[pc.key] = make([]uint8, len(p.aps))
		}
		pc.lack = s.lack[pc.key]
		pc.lack[a.index] = pc.lacking()
	}
}

// cutTransfers ends the transfers that an event of this step breaks.
func (p *Plane) cutTransfers(rows *score.Shard) {
	for i := range p.aps {
		a := &p.aps[i]
		a.endTransfers(rows, func(t *transfer) bool {
			if t.row.From == score.Origin {
				return !a.connected() || p.origin.nodesUp() == 0
			}
			return !a.connected() || !p.aps[t.row.From].connected()
		})
	}
}

// grant gives each access point enough transfers for the coming step.
func (s *sources) grant(p *Plane) {
	perStep := originFillShare * scenario.BytesPerSecond(p.City.OriginMbps) * p.Step * float64(p.origin.nodesUp()) / float64(p.OriginNodes)
	s.origin = min(s.origin+perStep, perStep)
	s.turn += len(p.aps)/7 + 1
	for i := range p.aps {
		a := &p.aps[(i+s.turn)%len(p.aps)]
		for len(a.open[0])+len(a.open[1]) > 0 && a.connected() && !a.outdated && a.queued() < p.Step && s.next(a) {
		}
	}
}

// next grants one transfer by the holder's rules: from a feed if one has the piece, and else from
// the origin if the allowance or the wait permits.
func (s *sources) next(a *accessPoint) bool {
	var refused *parcel
	var refusedTier int
	for tier := range a.open {
		if a.room(tier) <= 0 {
			continue
		}
		for range min(int(probes*a.plane.Step)+1, len(a.open[tier])) {
			a.cursor[tier] = (a.cursor[tier] + 1) % len(a.open[tier])
			pc := a.open[tier][a.cursor[tier]]
			if s.fromPeer(a, pc, tier) || len(pc.feeds.Peers()) == 0 && s.fromOrigin(a, pc, tier) {
				return true
			}
			if refused == nil {
				refused, refusedTier = pc, tier
			}
		}
		if refused != nil && (a.allowance > 0 || refusedTier == 0 && a.plane.now-a.fedAt >= holder.PatienceSeconds) {
			return s.fromOrigin(a, refused, refusedTier)
		}
	}
	return false
}

func (s *sources) fromPeer(a *accessPoint, pc *parcel, tier int) bool {
	now := a.plane.now
	for _, feed := range pc.feeds.Peers() {
		// The piece must be a whole chunk, or the end of the parcel.
		has := pc.size - pc.size*int64(pc.lack[feed])/255 - pc.got - pc.granted
		if has <= 0 || pc.lack[feed] > 0 && has < a.plane.City.ChunkBytes {
			continue
		}
		peer := &a.plane.aps[feed]
		if peer.uplink > now+uplinkQueueSeconds || !peer.connected() {
			continue
		}
		bytes := a.begin(pc, tier, feed, min(a.rate, peer.rate), has)
		peer.uplink, a.fedAt = max(peer.uplink, now)+float64(bytes)/peer.rate, now
		return true
	}
	return false
}

func (s *sources) fromOrigin(a *accessPoint, pc *parcel, tier int) bool {
	if s.origin <= 0 {
		return false
	}
	bytes := a.begin(pc, tier, score.Origin, a.rate, max(a.plane.City.ChunkBytes, int64(a.rate*a.plane.Step)))
	s.origin, a.allowance = s.origin-float64(bytes), a.allowance-bytes
	return true
}

// begin starts a transfer of at most the given bytes, and gives its size.
func (a *accessPoint) begin(pc *parcel, tier int, from int32, rate float64, most int64) int64 {
	end := [...]int64{pc.required, pc.size}[tier]
	bytes := min(most, end-pc.got-pc.granted, int64(pieceSeconds*rate)+1, a.room(tier))
	pc.granted += bytes
	a.transfers = append(a.transfers, transfer{parcel: pc, left: bytes, rate: rate, row: score.Row{Kind: score.Fill, AP: a.index, From: from}})
	for t, end := range [...]int64{pc.required, pc.size} {
		if granted := pc.got + pc.granted; granted >= end && granted-bytes < end {
			a.open[t] = slices.DeleteFunc(a.open[t], func(other *parcel) bool { return other == pc })
		}
	}
	return bytes
}
