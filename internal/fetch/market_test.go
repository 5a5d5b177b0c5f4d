package fetch_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

// busy is an access point at which no bid below the price gets anything, and a higher one a tenth of the backhaul.
func busy(price float64) flow.Load {
	load := flow.Load{BackhaulRate: 2.5e6, Backhaul: 1, Crowd: 10}
	for k := range flow.Levels {
		load.BackhaulTaken[k] = 0.9
		if k < flow.Level(price) {
			load.BackhaulTaken[k] = 1
		}
	}
	return load
}

// scene is a view that holds its first chunks, at the start of a road whose access points all have one load.
type scene struct {
	cfg    fetch.Config
	tracks []*chunk.Track
	city   guide.City
	here   flow.Load
	holds  int32
	// placed is what the access point offers of the largest rung, and route is nil unless it is known.
	placed chunk.Set
	route  []int32
	// now is how long the tablet has been at the access point.
	now float64
}

func newScene(tracks []*chunk.Track, load flow.Load, holds int32) *scene {
	s := &scene{cfg: config, tracks: tracks, city: road(nil), here: load, holds: holds}
	for ap := range int32(40) {
		s.city.Bulletin.Set(ap, load)
	}
	return s
}

func (s *scene) join() *fetch.View {
	trip := fetch.NewTrip()
	trip.Enter(0, 0)
	trip.SetRoute(s.route)
	v := fetch.NewView(s.cfg, trip, s.now, s.tracks, 0)
	for i := range s.holds {
		v.Holds(fetch.Part{Index: i})
	}
	step(v, s.now, s.city)
	v.Offered([]bidding.Offer{{Load: s.here, Placed: s.placed}})
	return v
}

// gets gives what the view first asks for over the radio, and over cellular.
func (s *scene) gets() (radio, cellular []fetch.Get) {
	for _, g := range step(s.join(), s.now, s.city).Gets {
		if g.Cellular {
			cellular = append(cellular, g)
		} else {
			radio = append(radio, g)
		}
	}
	return radio, cellular
}

func (s *scene) first() fetch.Get {
	radio, _ := s.gets()
	return radio[0]
}

func TestAViewerWhoStandsAloneGetsTheLargestPicture(t *testing.T) {
	own := busy(0.5) // all of it this tablet's doing
	own.Crowd = 1
	s := newScene(ladder(), own, 4)
	s.cfg.CellularRate, s.city = 0, guide.City{}
	s.now = 60
	require.Zero(t, s.first().Rung)

	s.here.Crowd = 10
	require.Positive(t, s.first().Rung)
}

func TestAStandingViewGoesByWhereItStands(t *testing.T) {
	s := newScene(ladder(), busy(3), 4)
	s.cfg.CellularRate, s.here = 0, idle
	require.Positive(t, s.first().Rung, "it will soon be in the jam")
	s.now = 900
	require.Zero(t, s.first().Rung)
}

func TestBidsAndRungsFollowThePriceAhead(t *testing.T) {
	var last fetch.Get
	for _, price := range []float64{0.1, 1, 3, 6} {
		s := newScene(ladder(), busy(price), 30)
		s.cfg.CellularRate, s.here = 0, idle
		get := s.first()
		require.Greater(t, get.Request.Worth, last.Request.Worth)
		require.GreaterOrEqual(t, get.Rung, last.Rung)
		last = get
	}
	require.Greater(t, last.Request.Worth, float32(2))
	require.Equal(t, 3, last.Rung, "before a jam it loads up on the lowest rung")
}

func TestBidsLessWherePassengersLeaveSoon(t *testing.T) {
	bid := func(meanSeconds float64) float32 {
		s := newScene([]*chunk.Track{track}, busy(1), 75)
		s.city.Flow.Audience = flow.NewAudience(func(seconds float64) float64 { return math.Exp(-seconds / meanSeconds) })
		return s.first().Request.Worth
	}
	require.Greater(t, bid(3000), 2*bid(200))
}

func TestCellularBuysPictureOnlyWhileItIsCheap(t *testing.T) {
	early := func(price, surcharge float32) []fetch.Get {
		load := busy(1)
		load.CellularPrice, load.Surcharge = price, surcharge
		s := newScene(ladder(), load, 6)
		s.cfg.CellularRate *= 4
		_, cellular := s.gets()
		return slices.DeleteFunc(cellular, func(g fetch.Get) bool { return g.Rung == 3 }) // A floor is not picture.
	}
	require.Len(t, early(0.3, 0), 1)
	require.Zero(t, early(0.3, 0)[0].Rung, "the plan counts on a link that is fast enough")
	require.Empty(t, early(6, 0))
	require.Empty(t, early(0.3, 6), "a full district is left to those who would stall")
}

func TestAFallbackStartsSoonerWhileCellularIsCheap(t *testing.T) {
	startsAt := func(price float32) (now float64) {
		load := idle
		load.CellularPrice = price
		s := newScene(ladder(), load, 5)
		v := s.join()
		for ; now < 22; now++ {
			for _, g := range slices.Clone(step(v, now, s.city).Gets) {
				if g.Cellular {
					return now
				}
				v.Answered(now, g.ID, bidding.NoBackhaul)
			}
		}
		return now
	}
	require.Less(t, startsAt(0.25), startsAt(0.7)-3)
}

func TestCellularBuysNothingForOneRungThatABackhaulWillBring(t *testing.T) {
	load := busy(0.5)
	load.CellularPrice = 0.3
	for k := flow.Level(0.5); k < flow.Levels; k++ {
		load.BackhaulTaken[k] = 0
	}
	_, cellular := newScene([]*chunk.Track{track}, load, 6).gets()
	require.Empty(t, cellular)
}

func TestARefusedChunkThatIsDueSoonBecomesAFloor(t *testing.T) {
	s := newScene(ladder(), idle, 1)
	s.cfg.CellularRate = 0
	v := s.join()
	var asked []fetch.Get
	for range 4 {
		gets := step(v, 0, s.city).Gets
		at := slices.IndexFunc(gets, func(g fetch.Get) bool { return g.Request.Chunk.Index == 1 })
		asked = append(asked, gets[at])
		v.Answered(0, gets[at].ID, bidding.BackhaulBusy)
	}
	for rung, g := range asked {
		require.Equal(t, rung, g.Rung)
		require.Equal(t, rung == 3, g.Request.Opening, "no promise to others is broken for a picture")
	}
	for _, g := range asked[1:] {
		sameSum := asked[0].Request.Worth * float32(int(1)<<g.Rung) // Each rung has half the bytes of the last.
		require.Greater(t, g.Request.Worth, 1.01*sameSum, "a step down bids what a hole would cost")
	}
	require.Greater(t, asked[3].Request.Worth, 10*asked[0].Request.Worth)
}

// dueSoon gives what a view of one rung asks for, once the first chunk that it lacks is due in 9 s.
func dueSoon() []fetch.Get {
	s := newScene([]*chunk.Track{track}, busy(1), 3)
	s.cfg.CellularRate = 0
	v := s.join()
	for _, g := range slices.Clone(step(v, 0, s.city).Gets) {
		v.Ended(0, g.ID, 0, fetch.Cut)
	}
	v.Playing(1, 6)
	return step(v, 5, s.city).Gets
}

func TestATitleOfOneRungHasNoFloorButItsStart(t *testing.T) {
	s := newScene([]*chunk.Track{track}, idle, 0)
	s.cfg.Startup, s.cfg.CellularRate = 1, 0
	start, _ := s.gets()
	for i, g := range start[:3] {
		require.Equal(t, int32(i), g.Request.Chunk.Index)
		require.True(t, g.Request.Opening)
	}
	require.Greater(t, start[0].Request.Worth, start[1].Request.Worth, "a passenger who waits comes first")

	next := dueSoon()[0].Request
	require.Equal(t, int32(3), next.Chunk.Index)
	require.False(t, next.Opening)
}

func TestWithOneRungAChunkThatIsDueSoonOutbidsLaterOnes(t *testing.T) {
	gets := dueSoon()
	require.Greater(t, gets[0].Request.Worth, gets[1].Request.Worth)
}

func TestWithOneRungAViewLoadsUpBeforeAFullDistrict(t *testing.T) {
	bid := func(surcharge float32) float32 {
		s := newScene([]*chunk.Track{track}, busy(1), 30)
		s.cfg.CellularRate = 0
		full := busy(1)
		full.Surcharge = surcharge
		for ap := range int32(20) {
			s.city.Bulletin.Set(10+ap, full)
		}
		return s.first().Request.Worth
	}
	require.Greater(t, bid(10), 1.2*bid(0))
}

func TestAViewThatIsOutbidTriesAgainShortly(t *testing.T) {
	s := newScene(ladder(), idle, 30)
	v := s.join()
	gets := slices.Clone(step(v, 0, s.city).Gets)
	v.Answered(0, gets[0].ID, bidding.Outbid)
	orders := v.Step(0)
	require.Empty(t, orders.Gets)
	require.Less(t, orders.Wake, 3.0)
	require.Equal(t, gets[0].Request.Chunk, v.Step(3).Gets[0].Request.Chunk)
}

func TestAHigherBidDoesNotWaitForOpenRequests(t *testing.T) {
	s := newScene([]*chunk.Track{track}, idle, 60)
	v := s.join()
	require.NotEmpty(t, step(v, 0, s.city).Gets)
	for ap := range int32(40) {
		s.city.Bulletin.Set(ap, busy(3))
	}
	step(v, 30, s.city)
	require.NotEmpty(t, step(v, 30, s.city).Gets)
}

func TestAViewThatHasStalledBidsForWhatCanStillBeOnTime(t *testing.T) {
	s := newScene([]*chunk.Track{track}, busy(1), 1)
	v := s.join()
	v.Playing(0, 42)
	const now, firstOnTime = 11, 3
	require.GreaterOrEqual(t, step(v, now, s.city).Gets[0].Request.Chunk.Index, int32(firstOnTime))
}

func TestAViewThatIsMinutesBehindStillGetsAhead(t *testing.T) {
	s := newScene([]*chunk.Track{track}, busy(1), 4)
	v := s.join()
	const now, firstOnTime = 300, 75
	v.Playing(0, now)
	step(v, now, s.city) // It asks for the guide again.
	require.GreaterOrEqual(t, step(v, now, s.city).Gets[0].Request.Chunk.Index, int32(firstOnTime))
}

func TestAHoleThatIsNearOutbidsTheRoadAhead(t *testing.T) {
	bid := func(holds int32) float32 { return newScene(ladder(), idle, holds).first().Request.Worth }
	require.Greater(t, bid(4), 5*bid(40))
}

func TestOneRungLeavesATightRelayToCellularOnlyOnABusyBackhaul(t *testing.T) {
	relays := func(load flow.Load) bool {
		s := newScene([]*chunk.Track{track}, load, 1)
		v := s.join()
		for _, g := range slices.Clone(v.Step(0).Gets) {
			v.Ended(0, g.ID, 0, fetch.Cut)
		}
		return slices.ContainsFunc(v.Step(2.5).Gets, func(g fetch.Get) bool { return g.Request.Relay && g.Request.Chunk.Index == 1 })
	}
	require.True(t, relays(idle))
	require.False(t, relays(busy(1)))
}

func TestTellsWhatItHasSpentAndWatchedOnce(t *testing.T) {
	trip := justLeft()
	v := fetch.NewView(config, trip, 0, []*chunk.Track{track}, 0)
	v.Ended(2, v.Step(0).Gets[0].ID, size, fetch.Whole)
	v.Playing(2, 10)
	trip.Enter(3, 1)
	look := v.Step(3).Looks[0]
	require.InDelta(t, size, look.Spent, 1)
	require.InDelta(t, 2*size, look.Watched, 1)
	require.Zero(t, v.Step(33).Looks[0].Watched)
}
