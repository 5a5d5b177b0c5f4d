package control

import (
	"slices"
	"sort"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/sim/score"
)

// A release's later steps are filled ahead by value, so the open parcels of that tier are kept in the holder's order.

// pieceLevels is how many levels one transfer goes on for. A holder chooses afresh for each chunk.
const pieceLevels = 2

// appraise finds the margin of a parcel's next bytes.
func (a *accessPoint) appraise(pc *parcel) {
	level, bytes := a.rising.Next(pc.cut, pc.size-max(pc.got+pc.granted, pc.required), pieceLevels)
	pc.margin, pc.piece = uint8(placement.Margin(level, pc.cut.Level())), max(bytes, a.plane.City.ChunkBytes)
}

// reappraise follows the grant of a piece, which may be from a feed.
func (a *accessPoint) reappraise(pc *parcel, fed bool) {
	at := slices.Index(a.open[1], pc)
	if at < 0 {
		return
	}
	if fed {
		pc.refusals = 0
	}
	a.appraise(pc)
	reorder(a.open[1], at)
}

// turn is lowest for the parcel that is to be tried first.
func (p *parcel) turn() int { return -holder.Priority(int(p.margin), int(p.refusals)) }

// reorder moves the parcel at a place in a list that is otherwise in order.
func reorder(open []*parcel, at int) {
	pc := open[at]
	ahead := sort.Search(at, func(i int) bool { return open[i].turn() > pc.turn() })
	if ahead < at {
		copy(open[ahead+1:], open[ahead:at])
		open[ahead] = pc
		return
	}
	rest := open[at+1:]
	passed := sort.Search(len(rest), func(i int) bool { return rest[i].turn() >= pc.turn() })
	copy(open[at:], rest[:passed])
	open[at+passed] = pc
}

// bidByValue is bid for the bytes that are filled ahead by value.
func (s *sources) bidByValue(a *accessPoint, room int64) (b bid, found bool) {
	open, refused := a.open[1], 0
	piece := func(pc *parcel) bid {
		if !pc.hasFeeds {
			pc.feeds, pc.hasFeeds = a.plane.newest.Feeds(a.index, a.ahead, pc.cut.Lane()), true
		}
		bytes := min(pc.size-pc.got-pc.granted, pc.piece, room, int64(pieceSeconds*a.rate)+1)
		return bid{ap: a.index, from: score.Origin, parcel: pc, tier: 1, bytes: bytes}
	}
	wanted := open[0]
	for ; refused < len(open) && a.ration.PeersOpen(a.plane.now); refused++ {
		pc := open[refused]
		b = piece(pc)
		found = s.fromPeer(a, &b) || len(pc.feeds.Peers()) == 0
		if found {
			break
		}
		if pc.margin > wanted.margin {
			wanted = pc
		}
	}
	for at := refused - 1; at >= 0; at-- {
		open[at].refusals++
		reorder(open[at:], 0)
	}
	if found {
		return b, true
	}
	b = piece(wanted)
	b.bytes = min(b.bytes, max(a.plane.City.ChunkBytes, int64(a.rate*a.plane.Step)))
	return b, len(wanted.feeds.Peers()) == 0 || a.ration.OriginOpen(a.plane.now, holder.Patience(false, true))
}
