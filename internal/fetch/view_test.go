package fetch_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/tablets"
)

const size = 3_000_000

var (
	track  = &chunk.Track{ID: 9, Count: 200, Bytes: size, Seconds: 4}
	config = fetch.Config{Room: 2e9, Startup: 2, LinkRate: 7.5e6, RadioRate: 18.75e6, CellularRate: 1.5e6, Join: 1}
	idle   = flow.Load{BackhaulRate: 2.5e6}
)

func set(indexes ...int32) chunk.Set {
	s := chunk.NewSet(track.Count)
	for _, i := range indexes {
		s.Add(i)
	}
	return s
}

type copies struct{ at map[int32]chunk.Set }

func (c *copies) Held(ap int32, _ *chunk.Track, into chunk.Set) {
	clear(into)
	copy(into, c.at[ap])
}

// road is a forecast for 40 access points in a row, 20 s apart.
func road(at map[int32]chunk.Set) guide.City {
	var v scenario.Vehicle
	for ap := range int32(40) {
		v.Contacts = append(v.Contacts, scenario.Contact{AP: ap, Enter: float32(20 * ap), Leave: float32(20*ap + 16)})
	}
	f := guide.City{Placement: &copies{at}, Flow: flow.Build(40, []scenario.Vehicle{v, v, v, v}), Bulletin: flow.NewBulletin(40)}
	for ap := range int32(40) {
		f.Bulletin.Set(ap, idle)
	}
	return f
}

// step steps a view, and answers at once if it asks the city for a guide.
func step(v *fetch.View, now float64, city guide.City) *fetch.Orders {
	orders := v.Step(now)
	if orders.Guide != nil {
		var answer guide.Answer
		city.Answer(orders.Guide, &answer)
		v.Guided(&answer)
	}
	return orders
}

// joined gives a view that has the first chunks already, and has just had an offer from access point 0.
func joined(t *testing.T, cfg fetch.Config, f guide.City, has int32, placed chunk.Set) (*fetch.View, *fetch.Trip) {
	t.Helper()
	trip := fetch.NewTrip()
	trip.Enter(0, 0)
	v := fetch.NewView(cfg, trip, 0, []*chunk.Track{track}, 0)
	for i := range has {
		v.Holds(fetch.Part{Index: i})
	}
	require.NotEmpty(t, step(v, 0, f).Looks)
	v.Offered([]bidding.Offer{{Placed: placed, Load: idle}})
	return v, trip
}

// drain completes every radio get at once, and gives them in the order asked.
func drain(v *fetch.View, f guide.City) (asked []bidding.Request) {
	for {
		gets := step(v, 0, f).Gets
		if len(gets) == 0 {
			return asked
		}
		for _, g := range gets {
			asked = append(asked, g.Request)
			v.Ended(0, g.ID, size, fetch.Whole)
		}
	}
}

func TestTakesFirstWhatItWillNotMeetAgain(t *testing.T) {
	f := road(map[int32]chunk.Set{1: set(30), 2: set(30)})
	v, _ := joined(t, config, f, 20, set(30, 90))
	first := step(v, 0, f).Gets[0].Request
	require.Equal(t, chunk.ID{Track: 9, Index: 90}, first.Chunk)
	require.False(t, first.Relay)
}

func TestAFastReaderWithLittleRoomIsNotKeptWaiting(t *testing.T) {
	cramped, f := config, road(nil)
	cramped.Room = 4 * size
	placed := set()
	for i := range track.Count {
		placed.Add(i)
	}
	v, _ := joined(t, cramped, f, 0, placed)
	asked := set()
	for next := range int32(30) {
		v.Playing(next, 2+4*float64(next))
		for _, r := range drain(v, f) {
			asked.Add(r.Chunk.Index)
		}
		require.True(t, asked.Has(next), "chunk %d", next)
	}
}

func TestRelaysOnlyWhatTheRoadAheadLacks(t *testing.T) {
	ahead := set()
	for i := range track.Count {
		if i != 14 {
			ahead.Add(i)
		}
	}
	f := road(map[int32]chunk.Set{1: ahead, 2: ahead})
	v, trip := joined(t, config, f, 12, nil)
	trip.SetRoute([]int32{1, 2, 3})
	require.NotNil(t, step(v, 0, f).Guide, "a route that becomes known is asked about at once")
	asked := drain(v, f)
	require.Len(t, asked, 1)
	require.Equal(t, int32(14), asked[0].Chunk.Index)
	require.True(t, asked[0].Relay)

	// With no route, the vehicle may turn off. What the usual road has is then worth only a small bid.
	v, _ = joined(t, config, f, 12, nil)
	asked = drain(v, f)
	require.Equal(t, int32(14), asked[0].Chunk.Index)
	for _, hedge := range asked[1:] {
		require.Less(t, hedge.Worth, asked[0].Worth/3)
	}
}

func TestBidsMoreBeforeADarkArea(t *testing.T) {
	bid := func(dark bool) float32 {
		f := road(nil)
		for ap := int32(1); dark && ap < 30; ap++ {
			f.Bulletin.SetDark(ap)
		}
		v, _ := joined(t, config, f, 40, nil)
		return step(v, 0, f).Gets[0].Request.Worth
	}
	require.Greater(t, bid(true), 3*bid(false))
}

func TestStagesEachChunkAtOneAccessPointAhead(t *testing.T) {
	f := road(nil)
	v, _ := joined(t, config, f, 10, nil)
	stagings, seen := step(v, 0, f).Stagings, map[int32]bool{}
	require.NotEmpty(t, stagings)
	for n, st := range stagings {
		require.Equal(t, int32(n+1), st.AP)
		for _, w := range st.Wants {
			require.False(t, seen[w.Index])
			require.Greater(t, 2+4*float32(w.Index), st.Arrive)
			seen[w.Index] = true
		}
	}
}

// justLeft is a trip between two access points.
func justLeft() *fetch.Trip {
	trip := fetch.NewTrip()
	trip.Enter(0, 0)
	trip.Leave()
	return trip
}

func TestFallsBackInTimeAndNoSooner(t *testing.T) {
	v := fetch.NewView(config, justLeft(), 0, []*chunk.Track{track}, 0)
	for i := range int32(5) {
		v.Holds(fetch.Part{Index: i})
	}
	orders := step(v, 0, guide.City{})
	require.Empty(t, orders.Gets)
	const due, takes = 22, 2
	require.InDelta(t, due-takes-0.5, orders.Wake, 0.45)
	get := step(v, orders.Wake, guide.City{}).Gets[0]
	require.True(t, get.Cellular)
	require.Equal(t, int32(5), get.Request.Chunk.Index)
}

func TestAPieceContinuesElsewhereUnlessItFailsTheHash(t *testing.T) {
	cfg, f := config, guide.City{}
	cfg.Policy = tablets.Lookahead.Policy()
	v, trip := joined(t, cfg, f, 20, set(50))
	get := step(v, 0, f).Gets[0]
	trip.Leave()
	v.Ended(1, get.ID, 1000, fetch.Cut)

	trip.Enter(3, 1)
	step(v, 3, f)
	v.Offered([]bidding.Offer{{Placed: set(50), Load: idle}})
	get = step(v, 3, f).Gets[0]
	require.Equal(t, int64(1000), get.Request.From)
	v.Ended(3.5, get.ID, size-1000, fetch.Corrupt)

	get = step(v, 6, f).Gets[0]
	require.Zero(t, get.Request.From)
	require.Equal(t, int32(50), get.Request.Chunk.Index)
	v.Ended(6.5, get.ID, size, fetch.Corrupt)
	require.Empty(t, step(v, 9, f).Gets, "an access point that sent a whole wrong chunk is not asked again")
}

// Whatever the answers, a view keeps within its room, asks only for chunks of its track, and plays to the end.
func TestKeepsItsRoomAndFinishesUnderRandomAnswers(t *testing.T) {
	for seed := range uint64(40) {
		dice, cfg, f := rand.New(rand.NewPCG(seed, 0)), config, road(nil)
		cfg.Policy, cfg.Room = []tablets.Kind{tablets.Full, tablets.Greedy, tablets.Lookahead, tablets.Player}[seed%4].Policy(), size*int64(2+dice.IntN(30))
		trip := fetch.NewTrip()
		v, held, open, next := fetch.NewView(cfg, trip, 0, []*chunk.Track{track}, 0), map[int32]int64{}, map[fetch.GetID]fetch.Get{}, int32(0)
		for now, due := 0.0, 2.0; next < track.Count; now += 0.25 {
			require.Less(t, now, 5000.0, "seed %d is stuck at chunk %d", seed, next)
			if int(4*now)%60 == 0 {
				trip.Enter(now, int32(now/15)%40)
			}
			if now >= due && held[next] == size {
				next, due = next+1, now+4
				v.Playing(next, due)
			}
			orders := step(v, now, f)
			for _, part := range orders.Drops {
				delete(held, part.Index)
			}
			for _, g := range orders.Gets {
				require.True(t, g.Request.Chunk.Index >= next && g.Request.Chunk.Index < track.Count)
				require.LessOrEqual(t, g.Request.From, held[g.Request.Chunk.Index])
				open[g.ID] = g
			}
			for _, id := range orders.Cancels {
				delete(open, id)
				v.Ended(now, id, 0, fetch.Cut)
			}
			if len(orders.Looks) > 0 {
				v.Offered([]bidding.Offer{{Placed: chunk.Set{dice.Uint64(), dice.Uint64(), dice.Uint64(), 0}, Load: idle}})
			}
			answerOldest(v, now, dice, open, held)
			total := int64(0)
			for _, bytes := range held {
				total += bytes
			}
			require.LessOrEqual(t, total, cfg.Room, "seed %d", seed)
		}
	}
}

func answerOldest(v *fetch.View, now float64, dice *rand.Rand, open map[fetch.GetID]fetch.Get, held map[int32]int64) {
	var g fetch.Get
	for id, other := range open {
		if g.ID == 0 || id < g.ID {
			g = other
		}
	}
	if g.ID == 0 {
		return
	}
	delete(open, g.ID)
	i, left := g.Request.Chunk.Index, size-g.Request.From
	switch roll := dice.IntN(10); {
	case roll < 2 && !g.Cellular:
		v.Answered(now, g.ID, bidding.RadioBusy)
	case roll < 4:
		held[i] = max(held[i], g.Request.From+left/2)
		v.Ended(now, g.ID, left/2, fetch.Cut)
	default:
		held[i] = size
		v.Ended(now, g.ID, left, fetch.Whole)
	}
}
