package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

func TestATunnelCostsAViewThatIsAloneNothing(t *testing.T) {
	rungs, stalled := play(func(now float64) float64 {
		if now > 20 && now < 28 || now > 90 && now < 130 {
			return 0
		}
		return config.CellularRate
	})
	require.Zero(t, stalled)
	require.Equal(t, make([]int, 57), rungs[3:])
}

func TestAViewThatIsAloneSettlesOnTheRungThatItsLinkCarries(t *testing.T) {
	rungs, stalled := play(func(float64) float64 { return 0.3 * size / 4 })
	require.Less(t, stalled, 0.5)
	for _, rung := range rungs[20:] {
		require.Equal(t, 2, rung)
	}
}

func TestReadsAheadOverCellularOnlyAfterAWhileOutOfRange(t *testing.T) {
	v := fetch.NewView(config, justLeft(), 0, ladder(), 0)
	for i := range int32(15) {
		v.Holds(fetch.Part{Index: i})
	}
	v.Hand(2, 0)
	now := 2.0
	for orders := v.Step(now); len(orders.Gets) == 0; orders = v.Step(now) {
		now = orders.Wake
	}
	const due = 62
	require.Greater(t, now, 20.0)
	require.Less(t, now, due-15.0)
}

func TestAPlayerGetsAheadOnlyAsFarAsItCanBeBroughtBack(t *testing.T) {
	const patience = 6
	v := fetch.NewView(config, justLeft(), 0, ladder(), 0)
	for i := range int32(20) {
		v.Holds(fetch.Part{Index: i})
	}
	asked, furthest := 2.0, 0.0
	for i := int32(1); i < 20; i++ {
		handed := max(asked, v.HandFrom(0, i, patience))
		require.LessOrEqual(t, handed, asked+patience+1e-6)
		furthest, asked = max(furthest, v.HandBy(i)-handed), handed
	}
	require.Greater(t, furthest, 15.0)
	require.InDelta(t, v.HandBy(19), asked, 1e-6, "it asks for the first missing chunk no sooner than a simulated player")
}

func TestAViewThatIsAloneKeepsNoPlayerWaiting(t *testing.T) {
	v := fetch.NewView(config, fetch.NewTrip(), 0, ladder(), 0)
	v.Holds(fetch.Part{Index: 5})
	v.Holds(fetch.Part{Index: 6, Rung: 2})
	require.Less(t, v.HandFrom(1, 5, 6), 0.0)
	require.Equal(t, v.HandBy(6), v.HandFrom(1, 6, 6), "unless cellular is to bring a better rung")
}

func TestCellularMendsAChunkThatIsHeldOnlyInALowRung(t *testing.T) {
	firstGet := func(cellularRate float64) (get fetch.Get, at float64) {
		cfg := config
		cfg.CellularRate = cellularRate
		v := fetch.NewView(cfg, justLeft(), 0, ladder(), 0)
		for i := range track.Count {
			v.Holds(fetch.Part{Index: i, Rung: map[bool]int{true: 3}[i == 5]})
		}
		for range 20 {
			orders := v.Step(at)
			if len(orders.Gets) > 0 {
				return orders.Gets[0], at
			}
			at = min(orders.Wake, at+1)
		}
		return get, at
	}
	get, at := firstGet(config.CellularRate)
	const handBy, takes = 18, 2
	require.Equal(t, chunk.ID{Track: track.ID, Index: 5}, get.Request.Chunk)
	require.InDelta(t, handBy-takes-3, at, 2)
	get, _ = firstGet(config.CellularRate / 4)
	require.Zero(t, get, "a link without room is kept for stalls")
}

func TestAViewThatIsAloneSpendsItsCushionOnADipButNotOnAStepUp(t *testing.T) {
	const full = size / 4
	rungs, stalled := play(func(now float64) float64 {
		if now > 100 && now < 130 {
			return 0.75 * full
		}
		return config.CellularRate
	})
	require.Zero(t, stalled)
	require.Equal(t, make([]int, 57), rungs[3:])

	rungs, _ = play(func(now float64) float64 {
		if now < 60 {
			return 0.6 * full
		}
		return 1.08 * full
	})
	require.Equal(t, 1, rungs[59], "a link that only just carries a rung doesn't step up to it")
}

func TestInAnOutageAViewLeavesMostOfCellularToTheOthers(t *testing.T) {
	rungAfter := func(city guide.City) int {
		trip := fetch.NewTrip()
		trip.Enter(0, 0)
		step(fetch.NewView(config, trip, 0, ladder(), 0), 0, city)
		trip.Leave()
		v := fetch.NewView(config, trip, 600, ladder(), 0)
		v.Holds(fetch.Part{})
		v.Hand(602, 0)
		v.Playing(1, 620)
		return v.Step(602).Gets[0].Rung
	}
	require.Zero(t, rungAfter(guide.City{}), "no access point was to come")
	require.Positive(t, rungAfter(road(nil)))
}

func TestAViewThatIsAloneIsNotHeldToTheBudget(t *testing.T) {
	city := guide.City{Bulletin: flow.NewBulletin(1)}
	city.Bulletin.Set(0, flow.Load{CellularPrice: 6})
	rungAt := func(now float64) int {
		trip := fetch.NewTrip()
		trip.Enter(0, 0)
		step(fetch.NewView(config, trip, 0, ladder(), 0), 0, city)
		trip.Leave()
		v := fetch.NewView(config, trip, now, ladder(), 0)
		v.Holds(fetch.Part{Rung: 3})
		v.Hand(now+2, 0)
		v.Playing(1, now+6)
		return v.Step(now + 2).Gets[0].Rung
	}
	require.Equal(t, 3, rungAt(5))
	require.Zero(t, rungAt(40))
}
