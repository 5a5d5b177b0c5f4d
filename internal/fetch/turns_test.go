package fetch_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// A box has views with films of their own, beside a site that holds them all. Its radio brings one chunk at a time,
// for the highest bid unless another is nearly due.
type box struct {
	*testing.T
	trip  *fetch.Trip
	now   float64
	views []*fetch.View
	// open are the requests at the site, and brought counts each seat's chunks.
	open    []request
	brought map[fetch.Seat]int
	films   chunk.TrackID
	looks   int
}

type request struct {
	fetch.Get
	view *fetch.View
}

func newBox(t *testing.T) *box {
	b := &box{T: t, trip: fetch.NewTrip(), brought: map[fetch.Seat]int{}}
	b.trip.Enter(0, 0)
	return b
}

func (b *box) begin(seat fetch.Seat) *fetch.View {
	b.films++
	cfg, film := config, *track
	cfg.Seat, cfg.Playback, cfg.CellularRate, film.ID = seat, fetch.Playback(b.films), 0, b.films
	v := fetch.NewView(cfg, b.trip, b.now, []*chunk.Track{&film}, 0)
	b.views = append(b.views, v)
	return v
}

func (b *box) end(v *fetch.View) {
	v.Close(b.now)
	b.views = slices.DeleteFunc(b.views, func(other *fetch.View) bool { return other == v })
	b.open = slices.DeleteFunc(b.open, func(r request) bool { return r.view == v })
}

func (b *box) obey(v *fetch.View) {
	for again := true; again; {
		orders := v.Step(b.now)
		again = len(orders.Looks) > 0 || len(orders.Cancels) > 0
		for _, g := range orders.Gets {
			b.open = append(b.open, request{g, v})
		}
		require.LessOrEqual(b, len(b.open), bidding.MostRequests)
		for _, id := range orders.Cancels {
			b.open = slices.DeleteFunc(b.open, func(r request) bool { return r.view == v && r.ID == id })
			v.Ended(b.now, id, 0, fetch.Cut)
		}
		if len(orders.Looks) > 0 {
			b.looks++
			all := chunk.NewSet(track.Count)
			for i := range track.Count {
				all.Add(i)
			}
			v.Offered([]bidding.Offer{{Placed: all, Load: idle}})
			v.Guided(nil)
		}
	}
}

func (b *box) step() {
	for _, v := range b.views {
		b.obey(v)
		calls := 0
		for called := b.trip.Called(b.now); called != nil; called = b.trip.Called(b.now) {
			b.obey(called)
			calls++
			require.Less(b, calls, 1000, "the turns never end")
		}
	}
}

// tick brings one chunk, in a fifth of a second.
func (b *box) tick() {
	b.step()
	b.now += 0.2
	if len(b.open) == 0 {
		return
	}
	best := slices.MaxFunc(b.open, func(x, y request) int { return int(math.Copysign(1, float64(x.Request.Worth-y.Request.Worth))) })
	b.open = slices.DeleteFunc(b.open, func(r request) bool { return r == best })
	best.view.Ended(b.now, best.ID, size, fetch.Whole)
	b.brought[best.view.Seat]++
}

func TestANewcomersStartIsAskedForAtOnceAmongManyThatReadAhead(t *testing.T) {
	b := newBox(t)
	for seat := range fetch.Seat(10) {
		b.begin(seat)
	}
	for b.now < 15 {
		b.tick()
	}
	require.NotEmpty(t, b.open)
	newcomer := b.begin(10)
	b.step()
	require.True(t, slices.ContainsFunc(b.open, func(r request) bool { return r.view == newcomer && r.Request.Opening && r.Request.Chunk.Index == 0 }))
}

func TestASeatThatKeepsBeginningViewsLeavesTheOthersTheirPart(t *testing.T) {
	const honest, wild = 3, 9
	b := newBox(t)
	for seat := range fetch.Seat(honest) {
		b.begin(seat)
	}
	for b.now < 60 {
		b.begin(wild)
		if len(b.views) > honest+10 {
			b.end(b.views[honest])
		}
		b.tick()
	}
	for seat := range fetch.Seat(honest) {
		require.Greater(t, b.brought[seat], 30, "twice what it plays: %v", b.brought)
	}
	require.Greater(t, b.brought[wild], 30)
}

func TestAFloodOfSeeksStaysWithinTheSitesLimitOnCalls(t *testing.T) {
	b := newBox(t)
	b.begin(0)
	for ; b.now < 20; b.now += 0.002 {
		v := b.begin(1)
		b.step()
		b.end(v)
	}
	require.Less(t, b.looks, 250)
	late := b.begin(2)
	b.step()
	require.True(t, slices.ContainsFunc(b.open, func(r request) bool { return r.view == late }))
}

func TestEachSeatHasAnEqualPartOfTheDisk(t *testing.T) {
	b := newBox(t)
	first := b.begin(0)
	for i := range track.Count {
		first.Holds(fetch.Part{Index: i})
	}
	for range 4 {
		b.begin(1)
	}
	require.Equal(t, config.Room/2, first.Room)
	require.Equal(t, config.Room/8, b.views[1].Room)
	for seat := range fetch.Seat(8) {
		b.begin(2 + seat)
	}
	kept := int64(first.Buffer.Missing(0))
	require.Equal(t, config.Room/10/size-1, kept, "the furthest have gone, and there is room for one that can't wait")
	require.Same(t, first, b.trip.Called(0))
	require.Len(t, first.Step(0).Drops, int(int64(track.Count)-kept))
	for len(b.views) > 1 {
		b.end(b.views[1])
	}
	require.Equal(t, config.Room, first.Room)
}

func TestADoubtedViewSpendsNoCellularAndNoBackhaul(t *testing.T) {
	for name, trip := range map[string]*fetch.Trip{"in range": newBox(t).trip, "away": fetch.NewTrip()} {
		v := fetch.NewView(config, trip, 0, ladder(), 0)
		v.Doubt(true)
		for now := 0.0; now < 10; now += 0.5 {
			require.Empty(t, v.Step(now).Gets, name)
			v.Offered([]bidding.Offer{{Load: idle}})
		}
		v.Doubt(false)
		require.NotEmpty(t, v.Step(10).Gets, name)
	}
}

func TestTurnsEndAndKeepTheQuotaWhateverViewsComeAndGo(t *testing.T) {
	for seed := range uint64(10) {
		b, random := newBox(t), rand.New(rand.NewPCG(seed, 0))
		for range 300 {
			switch choice := random.IntN(10); {
			case choice < 3 || len(b.views) == 0:
				b.begin(fetch.Seat(random.IntN(4)))
			case choice < 5:
				b.end(b.views[random.IntN(len(b.views))])
			case choice < 7:
				b.views[random.IntN(len(b.views))].Doubt(choice == 5)
			}
			b.tick()
		}
	}
}
