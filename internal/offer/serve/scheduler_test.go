package serve_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// A chunk takes 0.4 s on one radio link, and 1.2 s on the backhaul.
const size = 3_000_000

var links = serve.Config{RadioRate: 18.75e6, LinkRate: 7.5e6, BackhaulRate: 2.5e6, SpareRoom: 100 * size}

func id(index int32) chunk.ID { return chunk.ID{Track: 1, Index: index} }

func request(index int32, within, worth float32) bidding.Request {
	return bidding.Request{Chunk: id(index), Within: within, Worth: worth, Stay: 30, Relay: true}
}

// rig carries out a scheduler's grants on perfect links.
type rig struct {
	*serve.Scheduler
	now       float64
	sends     map[serve.Ticket]float64
	pulls     map[chunk.ID]float64
	served    map[serve.Ticket]float64
	withdrawn map[serve.Ticket]bidding.Verdict
	pulled    []chunk.ID
	evicted   []chunk.ID
	sent      float64
	filled    float64
	tickets   serve.Ticket
}

func newRig(cfg serve.Config) *rig {
	return &rig{
		Scheduler: serve.New(cfg), sends: map[serve.Ticket]float64{}, pulls: map[chunk.ID]float64{},
		served: map[serve.Ticket]float64{}, withdrawn: map[serve.Ticket]bidding.Verdict{},
	}
}

func (r *rig) ask(tablet bidding.Tablet, req bidding.Request, placed bool) (serve.Ticket, bidding.Verdict) {
	r.tickets++
	return r.tickets, r.Ask(r.now, r.tickets, tablet, req, size, placed)
}

func (r *rig) run(seconds float64) {
	const tick = 0.01
	for end := r.now + seconds; r.now < end-tick/2; {
		g := r.Step(r.now)
		r.now += tick
		r.filled += g.FillRate * tick
		r.evicted = append(r.evicted, g.Evicted...)
		for _, id := range g.Abandoned {
			delete(r.pulls, id)
		}
		for _, w := range g.Withdrawn {
			r.withdrawn[w.Ticket] = w.Verdict
		}
		for _, s := range g.Sends {
			r.Sent(s.Ticket, s.Rate*tick)
			r.sent += s.Rate * tick
			if r.sends[s.Ticket] += s.Rate * tick; r.sends[s.Ticket] >= size {
				r.served[s.Ticket] = r.now
				r.Finish(s.Ticket)
			}
		}
		for _, p := range g.Pulls {
			r.Pulled(p.Chunk, p.Rate*tick)
			if r.pulls[p.Chunk] += p.Rate * tick; r.pulls[p.Chunk] >= size {
				delete(r.pulls, p.Chunk)
				r.pulled = append(r.pulled, p.Chunk)
				r.PullEnded(p.Chunk, true)
			}
		}
	}
}

func TestRefusesAtOnceWithAReason(t *testing.T) {
	noRelay, badOffset, notANumber := request(0, 9, 1), request(0, 9, 1), request(0, float32(math.NaN()), 1)
	noRelay.Relay, badOffset.From = false, size
	cutOff, full := links, links
	cutOff.BackhaulRate, full.SpareRoom = 0, size-1
	for _, c := range []struct {
		cfg    serve.Config
		req    bidding.Request
		placed bool
		want   bidding.Verdict
	}{
		{links, request(0, 0.5, 1), true, bidding.Admitted},
		{links, request(0, 0.3, 1), true, bidding.RadioBusy},
		{links, request(0, 1.7, 1), false, bidding.Admitted},
		{links, request(0, 1.5, 1), false, bidding.BackhaulBusy},
		{links, noRelay, false, bidding.NotHeld},
		{cutOff, request(0, 9, 1), false, bidding.NoBackhaul},
		{cutOff, request(0, 9, 1), true, bidding.Admitted},
		{full, request(0, 9, 1), false, bidding.NoRoom},
		{links, badOffset, true, bidding.Malformed},
		{links, notANumber, true, bidding.Malformed},
	} {
		r := newRig(c.cfg)
		ticket, verdict := r.ask(1, c.req, c.placed)
		require.Equal(t, c.want, verdict, "%+v", c.req)
		r.run(3)
		_, served := r.served[ticket]
		require.Equal(t, verdict == bidding.Admitted, served)
	}
}

func TestOneTabletCannotFillTheQueue(t *testing.T) {
	r, verdict := newRig(links), bidding.Admitted
	for i := int32(0); i < 100 && verdict == bidding.Admitted; i++ {
		_, verdict = r.ask(1, request(i, 1000, 1), false)
	}
	require.Equal(t, bidding.OverQuota, verdict)
	_, verdict = r.ask(2, request(500, 1000, 1), false)
	require.Equal(t, bidding.Admitted, verdict)
}

func TestTheLastPlacesAreKeptForRequestsThatAreDueSoon(t *testing.T) {
	r, admitted := newRig(links), 0
	for i := range int32(300) {
		if _, verdict := r.ask(bidding.Tablet(i), request(i, 1000, 1), true); verdict == bidding.Admitted {
			admitted++
		}
	}
	require.Equal(t, 160, admitted)
	_, verdict := r.ask(300, request(300, 5, 1), true)
	require.Equal(t, bidding.Admitted, verdict)
}

func TestSimultaneousPullsBecomeOne(t *testing.T) {
	r := newRig(links)
	first, _ := r.ask(1, request(7, 9, 1), false)
	r.run(0.5)
	second, _ := r.ask(2, request(7, 9, 1), false)
	r.Finish(first)
	r.run(2)
	require.Contains(t, r.served, second)
	require.Equal(t, []chunk.ID{id(7)}, r.pulled)
	offer := r.Look(r.now, 3, bidding.Look{Track: 1}, nil)
	require.True(t, offer.Spare.Has(7))
	require.False(t, offer.Placed.Has(7))
}

func TestBackhaulGoesByWorthUntilADeadlineIsNear(t *testing.T) {
	r := newRig(links)
	r.ask(1, request(1, 100, 0.1), false)
	r.ask(2, request(2, 100, 0.9), false)
	r.ask(3, request(3, 100, 0.5), false)
	urgent, _ := r.ask(4, request(4, 6, 0.01), false)
	r.run(6)
	require.Equal(t, []chunk.ID{id(2), id(4), id(3), id(1)}, r.pulled)
	require.LessOrEqual(t, r.served[urgent], 6.0)
}

func TestLosingTheBackhaulWithdrawsRelaysOnly(t *testing.T) {
	r := newRig(links)
	relayed, _ := r.ask(1, request(1, 100, 1), false)
	placed, _ := r.ask(1, request(2, 100, 1), true)
	r.run(0.1)
	r.SetBackhaul(0)
	r.run(1)
	require.Equal(t, map[serve.Ticket]bidding.Verdict{relayed: bidding.NoBackhaul}, r.withdrawn)
	require.Contains(t, r.served, placed)
}

func TestOnlyTheSurePartOfTheBackhaulIsPromised(t *testing.T) {
	r := newRig(links)
	r.Measured(serve.Backhaul{Rate: links.BackhaulRate, Doubt: 0.5, Latency: 0.2})
	_, verdict := r.ask(1, request(1, 2.9, 1), false)
	require.Equal(t, bidding.BackhaulBusy, verdict)
	ticket, verdict := r.ask(1, request(1, 3.1, 1), false)
	require.Equal(t, bidding.Admitted, verdict)
	r.run(2)
	require.Contains(t, r.served, ticket, "the pull has the whole link all the same")
}

func TestASlowerBackhaulWithdrawsAtOnceWhatItHasNoTimeFor(t *testing.T) {
	r := newRig(links)
	for i := range int32(10) {
		_, verdict := r.ask(bidding.Tablet(i), request(i, 20, 1), false)
		require.Equal(t, bidding.Admitted, verdict)
	}
	r.run(0.1)
	r.SetBackhaul(links.BackhaulRate / 4)
	r.run(0.01)
	require.Len(t, r.withdrawn, 6)
	r.run(20)
	require.Len(t, r.served, 4)
}

func TestLosingTheBackhaulEndsStaging(t *testing.T) {
	r, track := newRig(links), &chunk.Track{ID: 1, Count: 10, Bytes: size}
	r.Stage(0, 1, bidding.Staging{Track: 1, Arrive: 30, Wants: []bidding.Want{{Index: 1, Worth: 0.5}}}, track, nil)
	r.run(0.1)
	r.SetBackhaul(0)
	g := r.Step(r.now)
	require.Equal(t, []chunk.ID{id(1)}, g.Abandoned)
	require.True(t, math.IsInf(g.Wake, 1))
}

func TestAFullQueueStillHasRoomForAnOpening(t *testing.T) {
	r, admitted := newRig(links), 0
	for i := range int32(20) {
		if _, verdict := r.ask(bidding.Tablet(i), request(i, 8, 1), false); verdict == bidding.Admitted {
			admitted++
		}
	}
	opening := request(99, 1.9, 1)
	opening.Opening = true
	ticket, verdict := r.ask(99, opening, false)
	require.Equal(t, bidding.Admitted, verdict)
	r.run(8)
	require.LessOrEqual(t, r.served[ticket], 1.9)
	require.Len(t, r.served, admitted+1)
}

func TestFillKeepsItsFloorAndTakesWhatIsIdle(t *testing.T) {
	r := newRig(links)
	r.SetFill(serve.BulkFill)
	r.ask(1, request(1, 100, 0.01), false)
	r.run(1)
	require.InEpsilon(t, 0.1*links.BackhaulRate, r.filled, 0.01)
	r.run(2)
	r.filled = 0
	r.run(1)
	require.InEpsilon(t, links.BackhaulRate, r.filled, 0.01)
}

func TestFillThatIsAheadOfItsFloorLeavesViewersTheWholeLinkForAWhile(t *testing.T) {
	r := newRig(links)
	r.SetFill(serve.BulkFill)
	r.run(60)
	r.filled = 0
	for i := range int32(30) {
		r.ask(bidding.Tablet(i), request(i, 100, 0.1), false)
	}
	r.run(9.9)
	require.Zero(t, r.filled)
	r.run(10.1)
	require.InEpsilon(t, links.BackhaulRate, r.filled, 0.02)
}

func TestOpeningsHaveTheWholeLinkButCannotStarveFill(t *testing.T) {
	filled := func(worth float32) float64 {
		r := newRig(links)
		r.SetFill(serve.BulkFill)
		for i := range int32(150) {
			opening := request(i, 1000, worth)
			opening.Opening = true
			r.ask(bidding.Tablet(i), opening, false)
		}
		r.run(2.5)
		require.Len(t, r.pulled, 2)
		r.run(147.5)
		return r.filled / 150 / links.BackhaulRate
	}
	require.InEpsilon(t, 0.1, filled(0.1), 0.05)
	require.Greater(t, filled(1), 0.95*serve.LeastFloor)
	require.Greater(t, filled(2.4), 0.95*serve.LeastFloor)
}

func TestBulkFillYieldsToViewersInNeedButNeverStops(t *testing.T) {
	share := func(worth, strain float32) float64 {
		r := newRig(links)
		r.SetFill(serve.BulkFill)
		for i := range int32(150) {
			r.ask(bidding.Tablet(i), request(i, 1000, worth), false)
		}
		for second := range 160 {
			if second == 60 {
				r.filled = 0
			}
			r.Look(r.now, 1, bidding.Look{CellularRate: 1e6, Strain: strain}, nil)
			r.run(1)
		}
		return r.filled / 100 / links.BackhaulRate
	}
	require.InEpsilon(t, serve.FillFloor, share(0.1, 0), 0.05)
	require.InEpsilon(t, serve.FillFloor, share(1, 0), 0.05, "the usual price of cellular, and the most that an earlier release bids")
	require.InEpsilon(t, serve.LeastFloor, share(2.4, 0), 0.05)
	require.InEpsilon(t, serve.LeastFloor, share(0.1, 1), 0.05)
}

func TestUrgentRepairYieldsToDeadlinesButNotToStaging(t *testing.T) {
	r, track := newRig(links), &chunk.Track{ID: 1, Count: 10, Bytes: size}
	r.Stage(0, 1, bidding.Staging{Track: 1, Arrive: 30, Wants: []bidding.Want{{Index: 1, Worth: 0.05}}}, track, nil)
	r.SetFill(serve.UrgentFill)
	due, _ := r.ask(2, request(2, 4, 0.05), false)
	r.run(10)
	require.Equal(t, []chunk.ID{id(2)}, r.pulled)
	require.LessOrEqual(t, r.served[due], 4.0)
}

func TestStagingAcceptsOnlyWhatFitsBeforeArrival(t *testing.T) {
	r, track := newRig(links), &chunk.Track{ID: 1, Count: 10, Bytes: size}
	st := bidding.Staging{AP: 5, Track: 1, Arrive: 4}
	for _, index := range []int32{-1, 10, 0, 1, 2, 3, 4, 5} {
		st.Wants = append(st.Wants, bidding.Want{Index: index, Worth: 0.5})
	}
	require.Equal(t, bidding.Staged{AP: 5, Accepted: []int32{0, 1, 2}}, r.Stage(0, 1, st, track, nil))
	r.run(4)
	require.Equal(t, 3, r.Look(r.now, 1, bidding.Look{Track: 1}, nil).Spare.Len())
}

func TestPullsNeverTakeMoreDiskThanThereIs(t *testing.T) {
	cramped := links
	cramped.SpareRoom = 2 * size
	r := newRig(cramped)
	for i := range int32(6) { // Each is worth interrupting the last for.
		_, verdict := r.ask(bidding.Tablet(i), request(i, 60, float32(math.Pow(10, float64(i-5)))), false)
		require.Equal(t, bidding.Admitted, verdict)
		r.run(0.1)
		require.LessOrEqual(t, len(r.pulls), 2)
	}
	opening := request(9, 1.7, 1)
	opening.Opening = true
	ticket, verdict := r.ask(9, opening, false)
	require.Equal(t, bidding.Admitted, verdict)
	r.run(15)
	require.Len(t, r.served, 7)
	require.LessOrEqual(t, r.served[ticket], 0.6+1.7)
}

func TestSpareYieldsLeastRecentlyUsedFirst(t *testing.T) {
	r := newRig(links)
	for i := range int32(4) {
		r.Keep(id(i), size)
	}
	r.ask(1, request(0, 9, 1), false)
	r.run(1)
	r.SetSpareRoom(2 * size)
	r.run(0.1)
	require.Equal(t, []chunk.ID{id(1), id(2)}, r.evicted)
	require.Equal(t, int64(2*size), r.SpareBytes())
}

// At ten times its capacity, the radio stays full and keeps the deadlines that it admitted.
func TestOverloadKeepsPromisesAndTheRadioFull(t *testing.T) {
	r, dice := newRig(links), rand.New(rand.NewPCG(1, 2))
	deadlines, refused := map[serve.Ticket]float64{}, 0
	const seconds = 60
	for n := range int32(seconds * 62) {
		within := 1 + 9*dice.Float32()
		if ticket, verdict := r.ask(bidding.Tablet(dice.IntN(250)), request(n, within, dice.Float32()), dice.IntN(4) > 0); verdict == bidding.Admitted {
			deadlines[ticket] = r.now + float64(within)
		} else {
			refused++
		}
		r.run(0.01 * float64(1+n%2))
	}
	require.Greater(t, r.sent/r.now, 0.95*links.RadioRate)
	r.run(20)
	kept := 0
	for ticket, deadline := range deadlines {
		at, served := r.served[ticket]
		if _, withdrawn := r.withdrawn[ticket]; !withdrawn {
			require.True(t, served)
			require.LessOrEqual(t, at, deadline+0.3)
			kept++
		}
	}
	require.Greater(t, kept, 300)
	require.Less(t, len(r.withdrawn), refused/100)
}

// Nothing arrives, so the only steps are one at the start, one at any other time, and those asked for.
func TestAStalledRelayIsWithdrawnSoonAfterItsDeadline(t *testing.T) {
	const within = 0.3
	for other := 0.0; other < within+0.2; other += 0.01 {
		s := serve.New(links)
		require.Equal(t, bidding.Admitted, s.Ask(0, 1, 1, request(0, within, 1), size/100, false))
		now := min(s.Step(0).Wake, other)
		for g := s.Step(now); len(g.Withdrawn) == 0; g = s.Step(now) {
			now = g.Wake
		}
		require.Less(t, now, within+0.26)
	}
}

func TestBackhaulGoesFirstToWhoeverWillStayToTakeIt(t *testing.T) {
	r, leaving := newRig(links), request(1, 100, 0.6)
	leaving.Stay = 4
	r.ask(1, leaving, false)
	r.ask(2, request(2, 100, 0.4), false)
	r.run(1.5)
	require.Equal(t, []chunk.ID{id(2)}, r.pulled)
}

func TestAPulledChunkGoesBeforeAPlacedOneOfSomewhatMoreWorth(t *testing.T) {
	r := newRig(links)
	r.Keep(id(2), size)
	placed, _ := r.ask(1, request(1, 100, 0.4), true)
	passed, _ := r.ask(1, request(2, 100, 0.2), false)
	r.run(1)
	require.Less(t, r.served[passed], r.served[placed])
}

func TestNothingIsStagedThatWouldBeEvictedBeforeTheTabletComes(t *testing.T) {
	cramped := links
	cramped.SpareRoom = 20 * size
	r, track := newRig(cramped), &chunk.Track{ID: 2, Count: 10, Bytes: size}
	for i := range int32(50) {
		r.ask(bidding.Tablet(i), request(i, 1000, 0.01), false)
	}
	r.run(40)
	staging := bidding.Staging{Track: 2, Arrive: 60, Wants: []bidding.Want{{Index: 1, Worth: 1}}}
	require.Empty(t, r.Stage(r.now, 99, staging, track, nil).Accepted)
	staging.Arrive = 10
	require.NotEmpty(t, r.Stage(r.now, 99, staging, track, nil).Accepted)
}
