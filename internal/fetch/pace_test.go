package fetch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/pacing"
)

// paced plays 200 s in the dark, on a good link whose every answer has a horizon. It gives the gets, and the last cushion in seconds.
func paced(tracks []*chunk.Track, horizon float64) (gets []fetch.Get, cushion float64) {
	const from, tick = 100.0, 0.25
	city, trip := road(nil), fetch.NewTrip()
	city.Bulletin.SetDistrict(0, 7)
	trip.Enter(0, 0)
	step(fetch.NewView(config, trip, 0, tracks, 0), 0, city)
	trip.Leave()
	v := fetch.NewView(config, trip, from, tracks, 0)
	var open []fetch.Get
	for now := from; now < from+200; now += tick {
		for _, g := range open {
			trip.SetPace(now, horizon, 0.5)
			v.Ended(now, g.ID, tracks[g.Rung].Bytes, fetch.Whole)
		}
		if next := v.Clock.Next; now >= v.HandBy(next) {
			if _, ok := v.Hand(now, next); ok {
				v.Playing(next+1, v.Clock.Due(next+1))
			}
		}
		open = slices.Clone(v.Step(now).Gets)
		gets, cushion = append(gets, open...), v.Clock.Due(v.Buffer.Missing(v.Clock.Next))-now
	}
	return gets, cushion
}

func TestATabletKeepsToTheOriginsHorizon(t *testing.T) {
	lastRung := func(gets []fetch.Get) int { return gets[len(gets)-1].Rung }
	gets, cushion := paced(ladder(), pacing.Open)
	require.Greater(t, cushion, 55.0)
	require.Less(t, lastRung(gets), lowest)

	gets, cushion = paced(ladder(), 20)
	require.InDelta(t, 20, cushion, 5)
	require.Equal(t, lowest, lastRung(gets))

	gets, _ = paced(withResort(), 100)
	require.Equal(t, lowest, lastRung(gets))
	gets, _ = paced(withResort(), 20)
	require.Equal(t, resort, lastRung(gets))
}

func TestATabletTellsTheOriginItsDistrictAndNowAndThenItsRate(t *testing.T) {
	gets, _ := paced(ladder(), 20)
	told := 0
	for _, g := range gets {
		require.Equal(t, pacing.Group{District: flow.District(7), Dark: true}, g.News.Group)
		if g.News.Rate > 0 {
			told++
		}
	}
	require.InDelta(t, 200/pacing.TellEvery, told, 2)
}
