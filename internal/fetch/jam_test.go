package fetch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

func TestASiteThatFindsCellularSlowStopsTheBuyingOfPictureAtOnce(t *testing.T) {
	buys := func(slowdown, samples float32) bool {
		load := busy(1)
		load.CellularPrice = 0.3
		s := newScene(ladder(), load, 6)
		s.cfg.CellularRate *= 4
		s.here.Slowdown, s.here.CellularSamples = slowdown, samples
		_, cellular := s.gets()
		return slices.ContainsFunc(cellular, func(g fetch.Get) bool { return g.Rung < 3 })
	}
	require.False(t, buys(1.2, 40))
	require.True(t, buys(1.2, 1), "one tablet may just have a weak signal")
	require.True(t, buys(0.1, 40))
}

func TestInAJamCellularBuildsACushionOfTheLowestRung(t *testing.T) {
	load := busy(6)
	load.CellularPrice, load.Crowd = 4, 200
	for k := range load.BackhaulTaken {
		load.BackhaulTaken[k] = max(load.BackhaulTaken[k], 0.995)
	}
	s := newScene(ladder(), load, 4)
	v := s.join()
	fetched := 0
	for more := true; more; {
		more = false
		orders := step(v, 0, s.city)
		for _, staging := range orders.Stagings {
			v.Staged(bidding.Staged{AP: staging.AP})
		}
		for _, g := range slices.Clone(orders.Gets) {
			if !g.Cellular {
				v.Answered(0, g.ID, bidding.Outbid)
				continue
			}
			require.Equal(t, 3, g.Rung)
			v.Ended(0, g.ID, size/8, fetch.Whole)
			fetched++
			more = true
		}
	}
	require.Greater(t, fetched, 15, "a minute of it is few bytes")
}

func TestOnlyAViewThatCellularCannotHelpBidsForAStall(t *testing.T) {
	bid := func(cellularRate float64) float32 {
		s := newScene(ladder(), busy(6), 30)
		for ap := range int32(40) {
			load := busy(6)
			load.BackhaulRate /= 20
			s.city.Bulletin.Set(ap, load)
			s.here = load
		}
		s.cfg.CellularRate = cellularRate
		return s.first().Request.Worth
	}
	require.Greater(t, bid(0), 2*bid(3e6))
}

func TestAJamMayGoOnThoughTheRoutesLeaveIt(t *testing.T) {
	bid := func(here flow.Load) float32 {
		s := newScene(ladder(), idle, 60)
		s.here = here
		return s.first().Request.Worth
	}
	require.Greater(t, bid(busy(3)), 3*bid(idle))
}

func TestAJamLastsAsLongAsItsSitesHaveMeasured(t *testing.T) {
	bid := func(stay float32) float32 {
		s := newScene(ladder(), idle, 50)
		jam := busy(3)
		jam.Stay = stay
		for ap := int32(1); ap <= 8; ap++ {
			s.city.Bulletin.Set(ap, jam)
		}
		return s.first().Request.Worth
	}
	require.Greater(t, bid(60), 2*bid(0))
	require.InDelta(t, bid(0), bid(18), 1e-6, "a little longer than usual is chance")
}

func TestAViewThatIsOutbidAgainWaitsLonger(t *testing.T) {
	s := newScene(ladder(), idle, 30)
	v := s.join()
	var asked []float64
	for now := 0.0; now < 14; now += 0.5 {
		gets := slices.Clone(step(v, now, s.city).Gets)
		for _, g := range gets {
			v.Answered(now, g.ID, bidding.Outbid)
		}
		if len(gets) > 0 {
			asked = append(asked, now)
		}
	}
	require.Equal(t, []float64{0, 1, 3, 7}, asked)
}
