package demand_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
)

func TestOnlyWhatManySitesSeeAndWasNotPlacedForIsHot(t *testing.T) {
	const popular, surprise, released, forged, rare = 1, 2, 3, 4, 5
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{
		{Track: popular, Bytes: 100, Spans: []placement.Span{{End: 9, Level: 200}}},
		{Track: surprise, Bytes: 100, Spans: []placement.Span{{End: 9, Level: 120}}},
	})
	require.NoError(t, err)
	var c demand.Census
	outline := func(id chunk.TrackID) demand.Outline { return demand.Outline{Count: int32(id)} }
	require.Empty(t, c.Hot(0, table, outline))
	for track, sites := range map[chunk.TrackID]int32{popular: 800, surprise: 120, released: 60, rare: 12} {
		for ap := range sites {
			c.Visit(ap, track)
		}
	}
	for range 100_000 {
		c.Visit(7, forged)
	}
	require.Empty(t, c.Hot(demand.WindowSeconds-1, table, outline))
	require.Equal(t, []demand.Hot{{Track: surprise, Share: 0.12, Outline: outline(surprise)}, {Track: released, Share: 0.06, Outline: outline(released)}}, c.Hot(demand.WindowSeconds, table, outline))
	require.Empty(t, c.Hot(2*demand.WindowSeconds, table, outline))
}

var film = &chunk.Track{ID: 9, Count: 1000, Bytes: 1000, Seconds: 4}

// prefetched gives what an access point with so many visits in five minutes keeps of a film that has 2% of them.
func prefetched(ap int32, visits int, room int64, placed, spare chunk.Set) chunk.Set {
	s := demand.NewPrefetcher()
	for range visits {
		s.Visit(999)
	}
	set := chunk.NewSet(film.Count)
	for _, st := range s.Prefetch(1000, []demand.Hot{{Track: film.ID, Share: 0.02}}, demand.Shelf{
		AP: ap, Room: room,
		Shape:  func(chunk.TrackID) *chunk.Track { return film },
		Spare:  func(chunk.TrackID) chunk.Set { return spare },
		Placed: func(*chunk.Track) chunk.Set { return placed },
	}).Chunks {
		set.Add(st.Chunk.Index)
	}
	return set
}

func TestARoadPrefetchesTheOpeningDenselyAndTheRestApart(t *testing.T) {
	const road = 40
	copies := make([]int, film.Count)
	for ap := range int32(road) {
		for index := range prefetched(ap, 600, 1e9, nil, nil).All() {
			copies[index]++
		}
	}
	require.Greater(t, copies[5], road*3/4)
	met := 0
	for _, n := range copies[200:400] {
		require.Less(t, n, road/2)
		met += min(n, 1)
	}
	require.Greater(t, met, 190)
}

func TestPrefetchIsOnlyWhatPaysFitsAndIsNotPlaced(t *testing.T) {
	require.Zero(t, prefetched(1, 5, 1e9, nil, nil).Len(), "a quiet site would pull more than it saves")
	few := prefetched(1, 600, 50*film.Bytes, nil, nil)
	require.Equal(t, 30, few.Len())
	for index := range prefetched(1, 600, 50*film.Bytes, few, nil).All() {
		require.False(t, few.Has(index))
	}
}

func TestLessIsPrefetchedWhilePlayersStall(t *testing.T) {
	count := func(strain float32) int {
		s := demand.NewPrefetcher()
		for range 200 {
			s.Visit(999)
		}
		return len(s.Prefetch(1000, []demand.Hot{{Track: film.ID, Share: 0.02}}, demand.Shelf{
			Room: 1e9, Load: flow.Load{Strain: strain},
			Shape:  func(chunk.TrackID) *chunk.Track { return film },
			Spare:  func(chunk.TrackID) chunk.Set { return nil },
			Placed: func(*chunk.Track) chunk.Set { return nil },
		}).Chunks)
	}
	require.Less(t, count(1), count(0)/2)
}

func TestWhatRelaysHaveLeftIsNotPrefetchedAgain(t *testing.T) {
	relayed := chunk.NewSet(film.Count)
	for index := int32(0); index < film.Count; index += 4 {
		relayed.Add(index)
	}
	require.Less(t, prefetched(1, 600, 1e9, nil, relayed).Len(), prefetched(1, 600, 1e9, nil, nil).Len()/4)
}

var hotFilm = demand.Hot{Track: film.ID, Share: 0.02, Outline: demand.Outline{Count: film.Count, Seconds: 4}}

// plan gives the choice of access point 3, which is busy and holds nothing, with so fast a backhaul.
func plan(hot demand.Hot, room int64, backhaul float32) demand.PrefetchPlan {
	s := demand.NewPrefetcher()
	for range 300 {
		s.Visit(999)
	}
	return s.Prefetch(1000, []demand.Hot{hot}, demand.Shelf{
		AP: 3, Room: room, Load: flow.Load{BackhaulRate: backhaul},
		Shape:  func(chunk.TrackID) *chunk.Track { return film },
		Spare:  func(chunk.TrackID) chunk.Set { return nil },
		Placed: func(*chunk.Track) chunk.Set { return nil },
	})
}

func TestWherePassengersLeaveSoonOnlyATitlesOpeningIsPrefetched(t *testing.T) {
	late := func(viewSeconds float32) (chunks int) {
		hot := hotFilm
		hot.Outline.ViewSeconds = viewSeconds
		for _, st := range plan(hot, 1e9, 1e6).Chunks {
			if st.Chunk.Index > 150 {
				chunks++
			}
		}
		return chunks
	}
	require.Less(t, 2*late(150), late(1500))
}

func TestTheOriginTellsWhatIsPrefetchedFromTheDepthAlone(t *testing.T) {
	forecast := (*demand.Forecast)(nil).For([]demand.Hot{hotFilm})
	for name, c := range map[string]struct {
		room     int64
		backhaul float32
		// soon is how many of the chosen chunks can come within minutes, or -1 for all.
		soon int
	}{"ample": {1e9, 1e6, -1}, "little room": {60 * film.Bytes, 1e6, -1}, "a thin backhaul": {1e9, 100, 30}, "none": {1e9, 0, 0}} {
		prefetch := plan(hotFilm, c.room, c.backhaul)
		require.NotEmpty(t, prefetch.Chunks, name)
		if c.soon >= 0 {
			prefetch.Chunks = prefetch.Chunks[:c.soon]
		}
		told := chunk.NewSet(film.Count)
		forecast.Add(3, prefetch.Depth, film, told)
		right := 0
		for _, st := range prefetch.Chunks {
			if told.Has(st.Chunk.Index) {
				right++
			}
		}
		require.GreaterOrEqual(t, right, len(prefetch.Chunks)*9/10, name)
		require.LessOrEqual(t, told.Len()-right, len(prefetch.Chunks)/10+2, name)
	}
}

func TestOnlyATrackWithoutALadderIsRelayedForLaterViewers(t *testing.T) {
	early := chunk.ID{Track: film.ID, Index: 100}
	reuse := plan(hotFilm, 1e9, 1e6).Reuse
	require.Positive(t, reuse(early))
	require.Zero(t, reuse(chunk.ID{Track: film.ID + 1, Index: 100}))
	withLadder := hotFilm
	withLadder.Outline.Ladder = true
	require.Zero(t, plan(withLadder, 1e9, 1e6).Reuse(early))
}
