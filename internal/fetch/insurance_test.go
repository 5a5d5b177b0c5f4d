package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// The radio's peak rate carries the lowest rung for 200 tablets.
const swampingCrowd, fullCrowd, thinCrowd = 240, 150, 60

func TestAViewInsuresItselfOnlyBeforeACrowdThatTheRadioCannotCarry(t *testing.T) {
	insures := func(tracks []*chunk.Track, crowd, stay float32) bool {
		s := newScene(tracks, idle, 30)
		s.crawlAhead(crowd, stay)
		return s.first().Rung >= lowest
	}
	require.True(t, insures(ladder(), swampingCrowd, 50))
	require.True(t, insures(ladder(), swampingCrowd, 16), "such a crowd need not crawl")
	require.False(t, insures(ladder(), fullCrowd, 50), "the radio and cellular can keep so many playing")
	require.False(t, insures(withResort(), swampingCrowd, 50), "they can carry its last resort")
}

func TestAViewStaysInsuredUntilItsCrowdHasThinned(t *testing.T) {
	insuresLater := func(first, then float32) bool {
		s := newScene(ladder(), idle, 100)
		s.here.Crowd = first
		v := s.join()
		var gets []fetch.Get
		for now := 0.0; now <= 300; now += 30 {
			for _, g := range gets {
				v.Ended(now, g.ID, 0, fetch.Cut)
			}
			gets = append(gets[:0], step(v, now, s.city).Gets...)
			s.here.Crowd = then
			v.Offered([]bidding.Offer{{Load: s.here}})
			gets = append(gets, step(v, now, s.city).Gets...)
		}
		require.NotEmpty(t, gets)
		return gets[0].Rung == lowest
	}
	require.True(t, insuresLater(swampingCrowd, fullCrowd))
	require.False(t, insuresLater(swampingCrowd, thinCrowd))
	require.False(t, insuresLater(fullCrowd, fullCrowd))
}

func TestInsuranceOutbidsBetterRungsOnlyOnceTheViewIsInTheCrowd(t *testing.T) {
	const dearestPicture = 2.67
	bid := func(crowd float32) float32 {
		s := newScene(ladder(), idle, 30)
		s.here.Crowd = crowd
		s.crawlAhead(swampingCrowd, 16)
		first := s.first()
		require.Equal(t, lowest, first.Rung)
		return first.Request.Worth
	}
	require.Less(t, bid(thinCrowd), float32(dearestPicture))
	require.Greater(t, bid(fullCrowd), float32(dearestPicture))
}

func TestInsuranceFirstRelaysWhatNoSiteAheadHas(t *testing.T) {
	s := newScene(ladder(), idle, 30)
	s.city = road(map[int32]chunk.Set{1: set(30, 31), 2: set(30, 31)})
	s.crawlAhead(swampingCrowd, 16)
	first := s.first()
	require.Equal(t, lowest, first.Rung)
	require.EqualValues(t, 32, first.Request.Chunk.Index)
}

func TestAViewThatHeadsForAPowerCutInsuresItselfIfCellularIsFailing(t *testing.T) {
	insures := func(tracks []*chunk.Track, dark int32, surcharge float32) bool {
		load := idle
		load.CellularPrice, load.Surcharge = 1, surcharge
		s := newScene(tracks, load, 30)
		for ap := range dark {
			s.city.Bulletin.SetDark(2 + ap)
		}
		return s.first().Rung >= lowest
	}
	require.True(t, insures(ladder(), 6, 3))
	require.False(t, insures(ladder(), 6, 0))
	require.False(t, insures(ladder(), 1, 3))
	require.False(t, insures(withResort(), 6, 3), "cellular will carry its last resort")
}
