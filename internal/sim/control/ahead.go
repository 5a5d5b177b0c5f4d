package control

import (
	"math"
	"slices"
	"sort"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/sim/score"
)

// A release's later steps are filled ahead by value, so the open parcels of that tier are kept in the holder's order.

// pieceLevels is how many levels one transfer goes on for. A holder chooses afresh for each chunk.
const pieceLevels = 2

// levelParts is the number of steps in which peers see one level of a lane arrive.
const levelParts = 256

// piece is the next bytes of a parcel that is filled by value.
type piece struct {
	bytes int64
	// from and to are the lane's levels that are lacking before and after it, in levelParts.
	from, to uint16
	margin   uint8
}

// heldBy gives the bytes of it that a peer has, which lacks so much of the lane. A peer with a lower cut-off
// has far more of the lane to fill, but all go from the top level down.
func (p *piece) heldBy(lacking uint16) int64 {
	switch {
	case lacking <= p.to:
		return p.bytes
	case lacking >= p.from:
		return 0
	}
	return p.bytes * int64(p.from-lacking) / int64(p.from-p.to)
}

// appraise finds a parcel's next piece.
func (a *accessPoint) appraise(pc *parcel) {
	next := a.rising.Next(pc.cut, pc.size-pc.got-pc.granted, pieceLevels)
	pc.next = piece{
		bytes:  max(next.Bytes, a.plane.City.ChunkBytes),
		from:   uint16(min((float32(next.Top)+next.LeftOfTop)*levelParts, math.MaxUint16)),
		to:     uint16(next.Bottom) * levelParts,
		margin: uint8(placement.Margin(next.Top, pc.cut.Level())),
	}
}

// reappraise follows the grant of a piece, which may be from a feed.
func (a *accessPoint) reappraise(pc *parcel, fed bool) {
	if fed {
		pc.refusals = 0
	}
	a.appraise(pc)
	if at := slices.Index(a.open[1], pc); at >= 0 {
		reorder(a.open[1], at)
	}
}

// turn is lowest for the parcel that is to be tried first.
func (p *parcel) turn() int { return -holder.Priority(int(p.next.margin), int(p.refusals)) }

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
		bytes := min(pc.size-pc.got-pc.granted, pc.next.bytes, room, int64(pieceSeconds*a.rate)+1)
		return bid{ap: a.index, from: score.Origin, parcel: pc, tier: 1, bytes: bytes}
	}
	wanted := open[0]
	for ; refused < len(open) && a.ration.PeersOpen(a.plane.now); refused++ {
		pc := open[refused]
		b = piece(pc)
		found = s.fromPeer(a, &b) || s.helpful(a, pc) == 0
		if found {
			break
		}
		if pc.next.margin > wanted.next.margin {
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
	return b, s.helpful(a, wanted) == 0 || a.ration.OriginOpen(a.plane.now, holder.Patience(false, true))
}
