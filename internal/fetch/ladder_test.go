package fetch_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

func ladder() (tracks []*chunk.Track) {
	for rung := range 4 {
		tracks = append(tracks, &chunk.Track{ID: track.ID + chunk.TrackID(rung), Count: track.Count, Bytes: size >> rung, Seconds: 4})
	}
	return tracks
}

// meanRung gives the mean rung of what a view relays at one access point, where every backhaul has the given rate.
func meanRung(t *testing.T, backhaul float32) float64 {
	t.Helper()
	cfg, city, load := config, road(nil), flow.Load{BackhaulRate: backhaul}
	cfg.CellularRate = 0
	for ap := range int32(40) {
		city.Bulletin.Set(ap, load)
	}
	trip := fetch.NewTrip()
	trip.Enter(0, 0)
	v := fetch.NewView(cfg, trip, 0, ladder(), 0)
	for i := range int32(8) {
		v.Holds(fetch.Part{Index: i})
	}
	require.Len(t, step(v, 0, city).Looks, 4)
	v.Offered([]bidding.Offer{{Load: load}})
	asked, sum := drain(v, city), 0.0
	for _, r := range asked {
		sum += float64(r.Chunk.Track - track.ID)
	}
	return sum / float64(len(asked))
}

// The full rung needs 0.75 MB a second.
func TestStepsDownOnlyAsFarAsTheRoadIsShort(t *testing.T) {
	require.Zero(t, meanRung(t, 2.5e6))
	require.InDelta(t, 1, meanRung(t, 0.55e6), 0.5)
	require.Greater(t, meanRung(t, 0.1e6), 2.0)
}

// play runs a view with no Wi-Fi over a cellular link, and gives the rungs played and the seconds stalled.
func play(rate func(now float64) float64) (rungs []int, stalled float64) {
	return playTracks(ladder(), rate)
}

func playTracks(tracks []*chunk.Track, rate func(now float64) float64) (rungs []int, stalled float64) {
	const tick = 0.05
	v := fetch.NewView(config, fetch.NewTrip(), 0, tracks, 0)
	var get *fetch.Get
	received, due := 0.0, config.Startup
	for now := 0.0; len(rungs) < 60; now += tick {
		next := int32(len(rungs))
		if rung, ok := v.Hand(now, next); ok && now >= v.HandBy(next)-tick {
			stalled += math.Max(now-due, 0)
			rungs, due = append(rungs, rung), max(due, now)+4
			v.Playing(next+1, due)
		}
		v.Received(int64(received))
		orders := v.Step(now)
		if len(orders.Cancels) > 0 {
			v.Ended(now, get.ID, int64(received), fetch.Cut)
			get = nil
		}
		if len(orders.Gets) > 0 {
			get, received = new(orders.Gets[0]), 0
		}
		received += rate(now) * tick
		if get != nil && received >= float64(tracks[get.Rung].Bytes) {
			v.Ended(now, get.ID, tracks[get.Rung].Bytes, fetch.Whole)
			get = nil
		}
	}
	return rungs, stalled
}

func TestGoodCellularAlonePlaysTheFullPicture(t *testing.T) {
	rungs, stalled := play(func(float64) float64 { return config.CellularRate })
	require.Zero(t, stalled)
	require.Equal(t, make([]int, 57), rungs[3:])
}

func TestCellularThatFallsCostsPictureAndNoStall(t *testing.T) {
	rungs, stalled := play(func(now float64) float64 {
		if now > 60 && now < 150 {
			return 250e3
		}
		return config.CellularRate
	})
	require.Zero(t, stalled)
	require.GreaterOrEqual(t, rungs[37], 1)
	require.Zero(t, rungs[55], "the picture comes back")
}

func TestHandsOverTheWholeRungThatLosesLeast(t *testing.T) {
	v := fetch.NewView(config, fetch.NewTrip(), 0, ladder(), 0)
	v.Holds(fetch.Part{Index: 0, Rung: 2})
	v.Holds(fetch.Part{Index: 1, Rung: 2})
	v.Holds(fetch.Part{Index: 1, Rung: 3})
	v.Holds(fetch.Part{Index: 2, Rung: 1})
	v.Holds(fetch.Part{Index: 2, Rung: 2})
	for index, want := range []int{2, 2, 1} {
		rung, ok := v.Hand(2, int32(index))
		require.True(t, ok)
		require.Equal(t, want, rung)
	}
	_, ok := v.Hand(2, 3)
	require.False(t, ok)
}

func TestTimesItsFallbackByTheCellularThatItHasMeasured(t *testing.T) {
	v := fetch.NewView(config, justLeft(), 0, []*chunk.Track{track}, 0)
	first := v.Step(0).Gets[0]
	v.Ended(8, first.ID, size, fetch.Whole)
	for i := range int32(10) {
		v.Holds(fetch.Part{Index: i})
	}
	const due, takes = 42, 8
	require.InDelta(t, due-takes-0.5, v.Step(8).Wake, 0.45)
}

func TestAGuideThatDoesNotFitIsIgnored(t *testing.T) {
	nan := float32(math.NaN())
	for _, spoil := range []func(*guide.Answer){
		func(a *guide.Answer) { a.Ways = a.Ways[:1] },
		func(a *guide.Answer) { a.Ways[0].Copies = a.Ways[0].Copies[:3] },
		func(a *guide.Answer) { a.Ways[0].Loads = nil },
		func(a *guide.Answer) { a.Ways[0].New[1].Hop = nan },
		func(a *guide.Answer) { a.Stay = nan },
	} {
		city, trip := road(map[int32]chunk.Set{1: set(30)}), fetch.NewTrip()
		trip.Enter(0, 0)
		v := fetch.NewView(config, trip, 0, []*chunk.Track{track}, 0)
		var answer guide.Answer
		city.Answer(v.Step(0).Guide, &answer)
		spoil(&answer)
		v.Guided(&answer)
		v.Offered([]bidding.Offer{{Load: idle}})
		require.NotEmpty(t, v.Step(0.1).Gets)
		require.False(t, v.Expects(30))
	}
}

func TestAGapBetweenLowRungsIsNotFilledWithTheLargest(t *testing.T) {
	v := fetch.NewView(config, justLeft(), 0, ladder(), 0)
	v.Holds(fetch.Part{Index: 0, Rung: 2})
	v.Holds(fetch.Part{Index: 2, Rung: 3})
	v.Hand(2, 0)
	v.Playing(1, 6)
	get := v.Step(2).Gets[0]
	require.Equal(t, int32(1), get.Request.Chunk.Index)
	require.Equal(t, 2, get.Rung)
}
