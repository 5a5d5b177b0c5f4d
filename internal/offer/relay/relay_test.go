package relay_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
	"velmora.example/roadside.git/internal/offer/relay"
)

const lanes, tracks = 3, 12

// city places track n, of three chunks, on about 2^n of its access points.
func city(t *testing.T, aps int) *placement.Index {
	var entries []placement.Entry
	for n := range tracks {
		entries = append(entries, placement.Entry{Track: chunk.TrackID(n + 1), Bytes: 1, Spans: []placement.Span{{End: lanes, Level: placement.Level(n + 1)}}})
	}
	table, err := placement.NewTable([][]placement.Band{{{Lanes: lanes}}}, entries)
	require.NoError(t, err)
	cuts, dice := make([][]placement.Cut, aps), rand.New(rand.NewPCG(1, 0))
	for lane := range int32(lanes) {
		level := placement.Level(1)
		for rank, ap := range dice.Perm(aps) {
			if rank >= 1<<level {
				level++
			}
			cuts[ap] = append(cuts[ap], placement.NewCut(lane, level))
		}
	}
	var shares []*placement.Share
	for _, c := range cuts {
		shares = append(shares, placement.NewShare(table, c, nil))
	}
	return placement.New(table, shares).Index()
}

func TestAMapNamesOnlyHoldersAndAllOfARareChunks(t *testing.T) {
	index := city(t, 4000)
	for ap := range int32(50) {
		sample := whereabouts.Sample{Index: index, AP: ap}
		encoded := sample.Encode()
		require.Less(t, len(encoded), 32+lanes*80)
		decoded, err := whereabouts.Decode(index.Table(), encoded)
		require.NoError(t, err)
		for track := range chunk.TrackID(tracks + 2) {
			id := chunk.ID{Track: track, Index: ap % (lanes + 1)}
			all := slices.DeleteFunc(index.Holders(id, nil), func(other int32) bool { return other == ap })
			named := decoded.Holders(id, nil)
			require.Equal(t, sample.Holders(id, nil), named)
			require.Subset(t, all, named)
			require.GreaterOrEqual(t, len(named), min(len(all), 5))
		}
	}
}

func TestAPopularChunksLoadIsSpreadOverItsHolders(t *testing.T) {
	const aps = 4000
	index, id := city(t, aps), chunk.ID{Track: 9}
	asked, first := map[int32]bool{}, map[int32]int{}
	for ap := range int32(aps) {
		s := relay.Sources{Finder: whereabouts.Sample{Index: index, AP: ap}}
		try := s.Next(0, &relay.Search{Chunk: id}, 100, 1, 0.03)
		first[try.Ask[0]]++
		for _, neighbour := range try.Ask {
			asked[neighbour] = true
		}
	}
	require.Greater(t, len(asked), len(index.Holders(id, nil))*9/10)
	for _, times := range first {
		require.Less(t, times, aps/100)
	}
}

func TestADamagedMapIsRefusedOrHarmless(t *testing.T) {
	index, dice := city(t, 300), rand.New(rand.NewPCG(2, 0))
	whole := whereabouts.Sample{Index: index}.Encode()
	for length := range whole {
		_, err := whereabouts.Decode(index.Table(), whole[:length])
		require.Error(t, err)
	}
	for range 2000 {
		damaged := slices.Clone(whole)
		damaged[dice.IntN(len(damaged))] ^= 1 << dice.IntN(8)
		m, err := whereabouts.Decode(index.Table(), damaged)
		if err == nil {
			m.Holders(chunk.ID{Track: tracks, Index: dice.Int32N(lanes)}, nil)
		}
	}
}

// fixed names the same holders for track 1, and none for any other.
type fixed []int32

func (f fixed) Holders(id chunk.ID, into []int32) []int32 {
	if id.Track != 1 {
		return into
	}
	return append(into, f...)
}

var held, unheld = chunk.ID{Track: 1}, chunk.ID{Track: 2}

func next(s *relay.Sources, now float64, search *relay.Search) relay.Try {
	return s.Next(now, search, 100, 2.5e6, 0.03)
}

func TestTheOriginIsTheLastSourceThatCanBeOnTime(t *testing.T) {
	s, search := &relay.Sources{Finder: fixed{1, 2}}, &relay.Search{Chunk: held}
	require.ElementsMatch(t, []int32{1, 2}, next(s, 0, search).Ask)
	require.True(t, next(s, 0.1, search).Origin, "after all were busy")
	require.True(t, s.Next(0, &relay.Search{Chunk: held}, 0.1, 2.5e6, 0.03).Origin, "with no time to ask")
	require.Equal(t, relay.Try{Origin: true}, next(s, 0, &relay.Search{Chunk: unheld}), "however slow it is")
}

func TestWithoutTheOriginBusyHoldersAreAskedAgainButNotForEver(t *testing.T) {
	s, search := &relay.Sources{Finder: fixed{1}, Origin: relay.Down}, &relay.Search{Chunk: held}
	for now := 0.0; now < 2; now += 0.2 {
		require.Equal(t, []int32{1}, next(s, now, search).Ask)
	}
	require.Zero(t, next(s, 10, search))
}

func TestOnlyWhatHasALiveSourceIsRelayedOrStaged(t *testing.T) {
	s := &relay.Sources{Finder: fixed{1}, Origin: relay.Suspect}
	wants := func(id chunk.ID) int {
		return len(s.Stageable(0, bidding.Staging{Track: id.Track, Wants: make([]bidding.Want, 1)}).Wants)
	}
	require.True(t, s.Has(0, held))
	require.False(t, s.Has(0, unheld))
	require.Equal(t, []int{1, 0}, []int{wants(held), wants(unheld)})
	s.Failed(0, 1, relay.Silent)
	require.False(t, s.Has(1, held))
	require.True(t, s.Has(20, held))
}

func TestASlowOriginIsNoStandIn(t *testing.T) {
	s, search := &relay.Sources{Finder: fixed{1}}, &relay.Search{Chunk: held}
	s.Failed(0, duty.Origin, relay.Slow)
	for range 3 {
		require.NotEmpty(t, next(s, 1, search).Ask)
	}
	require.Equal(t, relay.Try{Origin: true}, next(s, 5, search))
}

func TestMoreHoldersAreAskedAtOnceWhileMoreAreBusyOrTimeIsShort(t *testing.T) {
	s := &relay.Sources{Finder: fixed{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}}
	rounds := func(freeOneIn int) (sizes []int) {
		for i := range 120 {
			s.Answered(i%freeOneIn == 0, 0.18)
		}
		search := &relay.Search{Chunk: held}
		for try := next(s, 0, search); !try.Origin; try = next(s, 0, search) {
			sizes = append(sizes, len(try.Ask))
		}
		return sizes
	}
	require.Equal(t, []int{9}, rounds(10))
	require.Equal(t, []int{4, 5}, rounds(2))
	require.Equal(t, []int{1, 8}, rounds(1))
	require.Len(t, s.Next(0, &relay.Search{Chunk: held}, 0.5, 2.5e6, 0.03).Ask, 9, "with time for one round")
}

func TestASearchThatFailsSaysNothingAgainstTheBackhaul(t *testing.T) {
	s := &relay.Sources{Finder: fixed{1}, Origin: relay.Down}
	require.Equal(t, bidding.BackhaulBusy, s.WhyNot(0, held))
	s.Failed(0, 1, relay.Silent)
	require.Equal(t, bidding.NotHeld, s.WhyNot(1, held))
}

// linked gives holders 1 to 4: sound, thin, calling back and out of reach.
func linked(own neighbour.Reach) *relay.Sources {
	links := []neighbour.Link{1: {Uplink: 2.4e6}, 2: {Uplink: 2e5}, 3: {Reach: neighbour.CallsBack}, 4: {Reach: neighbour.Alone}}
	return &relay.Sources{Finder: fixed{1, 2, 3, 4}, Links: func(ap int32) neighbour.Link { return links[ap] }, Own: neighbour.Link{Reach: own}}
}

func TestOnlyHoldersThatCanHelpAreAsked(t *testing.T) {
	open, hidden := next(linked(neighbour.Dialled), 0, &relay.Search{Chunk: held}), next(linked(neighbour.CallsBack), 0, &relay.Search{Chunk: held})
	require.ElementsMatch(t, []int32{1, 3}, open.Ask)
	require.Equal(t, []int32{1}, hidden.Ask)
	require.Greater(t, open.Patience, relay.CallTrips*relay.Between(0.03))
	require.Less(t, hidden.Patience, open.Patience)
}

func TestNoIdleBackhaulWaitsForANeighbourWhileTheOriginCouldSend(t *testing.T) {
	s := linked(neighbour.Dialled)
	require.True(t, next(s, 0, &relay.Search{Chunk: held, HoldsUp: true}).Origin)
	s.Origin = relay.Down
	require.NotEmpty(t, next(s, 0, &relay.Search{Chunk: held, HoldsUp: true}).Ask)
}

func TestWithoutTheOriginAThinUplinkGivesWhatItCanInTime(t *testing.T) {
	s := linked(neighbour.Dialled)
	s.Finder, s.Origin = fixed{2}, relay.Down
	try := s.Next(0, &relay.Search{Chunk: held, Bytes: 375e3}, 4, 2.5e6, 0.03)
	require.Equal(t, []int32{2}, try.Ask)
	require.InDelta(t, 375e3/4, try.Least, 1)
	require.Zero(t, s.Next(0, &relay.Search{Chunk: held, Bytes: 3e6}, 4, 2.5e6, 0.03))
	require.Equal(t, bidding.NotHeld, s.WhyNot(0, held), "so the tablet asks for a smaller rung")
}

func TestOneLowBurstDoesNotMakeAnUplinkThin(t *testing.T) {
	u := relay.NewUplink(2.5e6)
	require.False(t, u.Measured(2.2e6))
	require.InEpsilon(t, 2.39e6, u.Rate(), 0.01)
	require.True(t, u.Measured(2.5e5))
	require.InEpsilon(t, 2.39e6, u.Rate(), 0.01)
	u.Measured(2.5e5)
	require.InEpsilon(t, 2e5, u.Rate(), 0.01, "with room for the downlink's acknowledgements")
	require.False(t, u.Measured(math.Inf(1)))
	require.InEpsilon(t, 2.39e6, u.Rate(), 0.01)
}

func TestAHolderThatAWholeCityWantsGetsFewerCallsThanItsFirewallPasses(t *testing.T) {
	const sites, wantedPerSecond, seconds = 12_000, 45, 3600
	askers, dice := make([]relay.Sources, sites), rand.New(rand.NewPCG(3, 0))
	var door relay.Door
	knocks := 0
	for i := range wantedPerSecond * seconds {
		s, now := &askers[dice.IntN(sites)], float64(i)/wantedPerSecond
		s.Finder = fixed{1}
		if next(s, now, &relay.Search{Chunk: held, Began: now}).Origin {
			continue
		}
		knocks++
		if door.Knock(now, 1); door.Swamped(now) {
			s.Spare(now, 1)
		}
	}
	require.InDelta(t, 15, knocks/seconds, 3)
	askers[0].Spare(0, 1)
	askers[0].Origin = relay.Down
	require.NotEmpty(t, next(&askers[0], 1, &relay.Search{Chunk: held}).Ask, "without the origin")
}

func TestOneSlowRelayCostsAHolderSecondsAndManyAMinute(t *testing.T) {
	var s relay.Sources
	s.Failed(0, 1, relay.Lagged)
	require.True(t, s.Resting(2, 1))
	require.False(t, s.Resting(4, 1))
	s.Failed(5, 1, relay.Lagged)
	require.False(t, s.Resting(12, 1))
	for _, at := range []float64{12, 25, 50, 99} {
		s.Failed(at, 1, relay.Lagged)
	}
	require.True(t, s.Resting(158, 1))
	require.False(t, s.Resting(160, 1))
}
