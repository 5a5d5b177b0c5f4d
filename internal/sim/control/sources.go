package control

import (
	"slices"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

const (
	// pieceSeconds is the time that one transfer would take with a backhaul to itself.
	pieceSeconds = 6
	// rounds is the most transfers that an access point begins in a step.
	rounds = 3
	// originFillShare is the part of the origin's link that filling may take.
	originFillShare = 0.2
	// block is the number of access points that one goroutine takes at a time.
	block = 256
)

// sources finds a source for each piece of filling, and shares out the uplinks.
type sources struct {
	// lack has, for each lane and access point, how much of its parcel has yet to arrive. All fill a
	// lane in one order, so a peer that lacks less has the next piece.
	lack    map[laneKey][]uint16
	uplinks []uplink
	// origin is what the origin can yet send in this step.
	origin float64
	// bids has the requests of each block of access points.
	bids [][]bid
}

// uplink is what peers see of an access point.
type uplink struct {
	// uploads counts the transfers that it sends, and sent the bytes that they took in the last step.
	uploads atomic.Int32
	sent    atomic.Int64
	// rate is 0 while it can't be reached. It may send credit bytes in this step, and offers each
	// transfer an equal share. What one leaves unused is for all in the next step.
	rate, credit, share float64
	// most is how many transfers it sends at once.
	most int32
	link neighbour.Link
}

func (u *uplink) free() bool { return u.rate > 0 && u.uploads.Load() < u.most }

// bid is a request that a source could meet, going by the state before the round.
type bid struct {
	ap, from int32
	parcel   *parcel
	tier     int
	bytes    int64
	accepted bool
}

func newSources(aps int) sources {
	return sources{lack: map[laneKey][]uint16{}, uplinks: make([]uplink, aps), bids: make([][]bid, (aps+block-1)/block)}
}

// publish shows an access point's parcels to its peers, or takes them away.
func (s *sources) publish(a *accessPoint, shown bool) {
	for i := range a.parcels {
		pc := &a.parcels[i]
		if !shown {
			pc.lack[a.index] = 0
			continue
		}
		if s.lack[pc.key] == nil {
			s.lack[pc.key] = make([]uint16, len(s.uplinks))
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

// grant gives each access point enough transfers for the coming step. They look for sources side
// by side, and the sources then take the bids in a fixed order, so the result is the same on any
// number of cores.
func (s *sources) grant(p *Plane) {
	perStep := originFillShare * scenario.BytesPerSecond(p.City.OriginMbps) * p.Step * float64(p.origin.nodesUp()) / float64(p.OriginNodes)
	s.origin = min(s.origin+perStep, perStep)
	for ap := range s.uplinks {
		u, a, site := &s.uplinks[ap], &p.aps[ap], &p.City.APs[ap]
		if u.rate, u.link = 0, plan.CityLink(site); a.connected() {
			u.rate = min(a.rate, scenario.Payload*site.Uplink())
			u.most = holder.Uploads(a.rate / (scenario.Payload * scenario.BytesPerSecond(site.BackhaulMbps)))
		}
		u.credit = min(u.credit-float64(u.sent.Swap(0)), u.rate*p.Step) + u.rate*p.Step
	}
	for round := 0; round <= rounds && (round == 0 || slices.ContainsFunc(s.bids, func(b []bid) bool { return len(b) > 0 })); round++ {
		parallel.For(len(s.bids), func(i int) { s.collect(p, i, round) })
		for i := range s.bids {
			bids := s.bids[(i+int(p.now))%len(s.bids)]
			for j := range bids {
				s.consider(&bids[j])
			}
		}
	}
	for ap := range s.uplinks {
		u := &s.uplinks[ap]
		u.share = min(max(u.credit, 0)/float64(max(u.uploads.Load(), 1)), u.rate*p.Step)
	}
}

// collect begins the accepted transfers of one block, and makes its next bids.
func (s *sources) collect(p *Plane, i, round int) {
	last := s.bids[i]
	s.bids[i] = last[:0]
	want := func(a *accessPoint) {
		if round < rounds && len(a.transfers) < duty.MostFills && len(a.open[0])+len(a.open[1]) > 0 && a.connected() && !a.outdated {
			if b, ok := s.bid(a); ok {
				s.bids[i] = append(s.bids[i], b)
			}
		}
	}
	for _, b := range last {
		if b.accepted {
			p.aps[b.ap].begin(b)
		}
		want(&p.aps[b.ap])
	}
	for ap := i * block; round == 0 && ap < min((i+1)*block, len(p.aps)); ap++ {
		want(&p.aps[ap])
	}
}

func (s *sources) consider(b *bid) {
	if b.from == score.Origin {
		if b.accepted = s.origin > 0; b.accepted {
			s.origin -= float64(b.bytes)
		}
	} else if b.accepted = s.uplinks[b.from].free(); b.accepted {
		s.uplinks[b.from].uploads.Add(1)
	}
}

// bid picks one piece by the holder's rules: from a feed if one has it, and else from the origin if
// the allowance or the wait permits. A lane that its feeds refuse waits until the others have had
// their turn.
func (s *sources) bid(a *accessPoint) (bid, bool) {
	for tier, open := range a.open {
		room := a.room(tier)
		if room <= 0 || len(open) == 0 {
			continue
		}
		if tier == 1 && a.rising != nil {
			return s.bidByValue(a, room)
		}
		piece := func(pc *parcel) bid {
			bytes := min(pc.end(tier)-pc.got-pc.granted, room, int64(pieceSeconds*a.rate)+1)
			return bid{ap: a.index, from: score.Origin, parcel: pc, tier: tier, bytes: bytes}
		}
		// The origin is asked for what the most peers wait for. Filling ahead goes evenly through the
		// lanes, so there that is one of those just tried.
		wanted := open[tier*a.cursor[tier]%len(open)]
		for tried := 0; tried < len(open) && a.ration.PeersOpen(a.plane.now); tried++ {
			pc := open[a.cursor[tier]%len(open)]
			if b := piece(pc); s.fromPeer(a, &b) || s.helpful(a, pc) == 0 {
				a.cursor[tier] = a.cursor[tier]%len(open) + tier
				return b, true
			}
			if a.cursor[tier] = a.cursor[tier]%len(open) + 1; pc.feeds.Depth < wanted.feeds.Depth {
				wanted = pc
			}
		}
		if b := piece(wanted); s.helpful(a, wanted) == 0 || a.ration.OriginOpen(a.plane.now, holder.Patience(tier == 0, a.rising != nil)) {
			b.bytes = min(b.bytes, max(a.plane.City.ChunkBytes, int64(a.rate*a.plane.Step)))
			return b, true
		}
	}
	return bid{}, false
}

func (s *sources) helps(a *accessPoint, feed int32) bool {
	return s.uplinks[feed].link.Helps(s.uplinks[a.index].link, scenario.BytesPerSecond(a.plane.City.APs[a.index].BackhaulMbps))
}

// helpful counts those of a parcel's feeds that are worth asking.
func (s *sources) helpful(a *accessPoint, pc *parcel) (count int) {
	for _, feed := range pc.feeds.Peers() {
		if s.helps(a, feed) {
			count++
		}
	}
	return count
}

func (s *sources) fromPeer(a *accessPoint, b *bid) bool {
	pc := b.parcel
	for _, feed := range pc.feeds.Peers() {
		if !a.ration.PeersOpen(a.plane.now) {
			break
		}
		if !s.helps(a, feed) {
			continue
		}
		// The piece must be a whole chunk, or all that is asked.
		has := pc.heldBy(pc.lack[feed])
		if s.uplinks[feed].free() && has >= min(b.bytes, a.plane.City.ChunkBytes) {
			b.from, b.bytes = feed, min(b.bytes, has, int64(pieceSeconds*s.uplinks[feed].rate)+1)
			return true
		}
		a.ration.Refused(a.plane.now, a.plane.now)
	}
	return false
}

func (a *accessPoint) begin(b bid) {
	pc := b.parcel
	if pc.granted += b.bytes; b.from == score.Origin {
		a.ration.Spend(holder.Charge(b.bytes, a.plane.sources.helpful(a, pc), len(pc.feeds.Peers()), a.rising != nil))
	}
	a.transfers = append(a.transfers, transfer{parcel: pc, left: b.bytes, row: score.Row{Kind: score.Fill, AP: a.index, From: b.from}})
	for tier, open := range a.open {
		if granted, end := pc.got+pc.granted, pc.end(tier); granted < end || granted-b.bytes >= end {
			continue
		}
		if i := slices.Index(open, pc); i >= 0 {
			if a.open[tier] = slices.Delete(open, i, i+1); i < a.cursor[tier] {
				a.cursor[tier]--
			}
		}
	}
	if pc.byValue {
		a.reappraise(pc, b.from != score.Origin)
		a.transfers[len(a.transfers)-1].leaves = pc.next.from
	}
}
