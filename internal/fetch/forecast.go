package fetch

import (
	"cmp"
	"math"
	"math/bits"

	"velmora.example/roadside.git/internal/model/guide"
)

// The kinds of link that a view buys bytes on.
const (
	backhauls = iota
	radios
	linkKinds
)

// A forecast is what a view will need and what the road ahead will supply, block by block. It is the
// working memory of one plan.
type forecast struct {
	blocks []block
	// horizon is the mean time at which the routes end.
	horizon float64
	// here is what the access point in range supplies in a second.
	here supply
	// staysAsHere is the chance that the road goes on so.
	staysAsHere float32
	// margin is the chunks that the view wants in hand beyond its need.
	margin float32
	// cellularRate is the mean on the routes.
	cellularRate float32
	shortages    []byLevel
	costs        []rungCosts
}

// A block is guide.Block chunks in a row. A byte has a bit for each.
type block struct {
	first int32
	// wanted are the chunks that are still to be played. Of those, lacking are not whole in a rung.
	wanted           uint8
	lacking, offered [MaxRungs]uint8
	// missed is the chance that no copy of a lacking chunk is met in time, after this access point.
	missed [MaxRungs][guide.Block]float32
	// needs is what the block takes of each kind of link in each rung, and supply is what the road gives
	// between the block before and this. Both are in chunks of the largest rung.
	needs  [linkKinds][MaxRungs]float32
	supply supply
	// ahead is the seconds until its last chunk is due.
	ahead float32
	// watched is the chance that it is played, and prices are what its bytes are worth having now.
	watched float32
	prices  [linkKinds]float32
	// surcharges sums cellular's over the stops that come between the block before and this. premium is what
	// a relay is worth beyond its price, for the stall that it may spare.
	surcharges, stops, premium float32
}

// survey covers the chunks within reach of the tablet's room.
func (f *forecast) survey(now float64, s *Situation, p *Plan) {
	next := s.Clock.Next
	const furthest = 2000 // chunks, which bounds the work however large the room is
	reach := min(s.Room/max(s.Ladder[0].Track.Bytes, 1), furthest)
	end := min(s.Clock.Count(), next+int32(reach)+1)
	f.blocks = append(f.blocks[:0], make([]block, (end-1)/guide.Block-next/guide.Block+1)...)
	f.addSupply(now, s)
	f.margin = marginChunks * s.caution()
	discount := discountSeconds
	if len(s.Ladder) == 1 {
		discount = oneRungDiscountSeconds
	}
	played := s.Clock.Played()
	staying := max(s.Trip.audience.Staying(played), math.SmallestNonzeroFloat64)
	for n := range f.blocks {
		b := &f.blocks[n]
		b.first = (next/guide.Block + int32(n)) * guide.Block
		b.wanted = uint8(1<<min(end-b.first, guide.Block)-1) &^ uint8(1<<max(next-b.first, 0)-1)
		due := s.Clock.Due(max(b.first, next))
		ahead := max(due-now, 0)
		b.ahead = float32(max(s.Clock.Due(min(b.first+guide.Block, s.Clock.Count())-1)-now, 0))
		stays := s.Trip.audience.Staying(played+ahead) / staying
		b.watched = float32(max(stays*math.Exp(-ahead/discount), 1e-6))
		for r := range s.Ladder {
			f.addNeeds(now, s, p, b, r)
		}
	}
}

// addSupply adds each hop's supply to the block of the first chunk that is due after it. Beyond the routes' ends, the road is
// taken to go on as it has been.
func (f *forecast) addSupply(now float64, s *Situation) {
	f.here, f.staysAsHere = s.supplyHere(now), staysAsHere
	if s.inJam(now) {
		f.staysAsHere = jamStays
	}
	leave := max(s.Leave(now), now)
	f.spread(s, &f.here, now, leave)
	routes := float64(s.Outlook.Routes())
	var total supply
	f.horizon = 0
	hops, cellular := 0, 0.0
	for route := range s.Outlook.Routes() {
		s.jam.begin(now, s)
		end := s.Outlook.Walk(now, s, route, func(st Stop) {
			s.jam.pass(now, s, st)
			s.cover.pass(now, s, st)
			one := s.supplyAt(st.Load)
			total.add(&one, st.Stay)
			hops++
			cellular += min(cmp.Or(meanCellularRate(st.Load), s.CellularRate), s.CellularRate)
			n := int(st.First/guide.Block - s.Clock.Next/guide.Block)
			if n < len(f.blocks) {
				f.blocks[n].supply.add(&one, st.Stay/routes)
				f.blocks[n].surcharges += st.Load.Surcharge
				f.blocks[n].stops++
			}
		})
		f.horizon += end / routes
	}
	f.cellularRate = float32((cellular + s.cellularRate()) / float64(hops+1) / s.sharers)
	if hops == 0 {
		f.horizon = leave
		f.spread(s, &f.here, leave, math.Inf(1))
		return
	}
	var beyond supply
	beyond.add(&total, 1/(routes*max(f.horizon-leave, 1)))
	f.spread(s, &beyond, f.horizon, math.Inf(1))
}

// spread adds a steady supply between two times to the blocks that fall due meanwhile.
func (f *forecast) spread(s *Situation, perSecond *supply, from, to float64) {
	for n := 0; n < len(f.blocks) && from < to; n++ {
		end := min((s.Clock.Next/guide.Block+int32(n)+1)*guide.Block, s.Clock.Count())
		until := min(s.Clock.Due(end-1), to)
		if until > from {
			f.blocks[n].supply.add(perSecond, until-from)
			from = until
		}
	}
}

// addNeeds sums what a block needs in a rung: all that it lacks over the radio, and over a backhaul
// what it is unlikely to meet.
func (f *forecast) addNeeds(now float64, s *Situation, p *Plan, b *block, rung int) {
	lacking := b.wanted &^ eight(s.Buffer.have[rung].Word(b.first/64), b.first)
	if lacking == 0 {
		return
	}
	b.lacking[rung] = lacking
	b.offered[rung] = eight(s.Site.Word(rung, b.first/64), b.first)
	s.Outlook.missed(max(now, s.Leave(now)), s, f.horizon, Part{b.first, rung}, &b.missed[rung])
	awaited := eight(s.Awaited.Word(b.first/64), b.first)
	var relays float32
	for left := lacking &^ b.offered[rung]; left != 0; left &= left - 1 {
		at := bits.TrailingZeros8(left)
		if awaited>>at&1 != 0 && int(p.Rungs[b.first+int32(at)]) == rung {
			b.missed[rung][at] *= stageDoubt
		}
		relays += b.missed[rung][at]
	}
	size := float32(s.Ladder[rung].Size)
	b.needs[backhauls][rung] = relays * size
	b.needs[radios][rung] = float32(bits.OnesCount8(lacking)) * size
}

// eight gives a block's bits of the word that it lies in.
func eight(word uint64, first int32) uint8 { return uint8(word >> (first % 64)) }
