package fetch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

const lowest, resort = 3, 4

func withResort() []*chunk.Track {
	return append(ladder(), &chunk.Track{ID: track.ID + resort, Count: track.Count, Bytes: size / 32, Seconds: 4, LastResort: true})
}

// dip gives a link that is good but for some seconds, in which it has a share of the lowest rung's bitrate.
func dip(from, to, share float64) func(float64) float64 {
	return func(now float64) float64 {
		if now >= from && now < to {
			return share * size / 8 / 4
		}
		return config.CellularRate
	}
}

func TestTheLastResortIsPlayedOnlyInPlaceOfAStall(t *testing.T) {
	for name, link := range map[string]func(float64) float64{
		"a good link": dip(0, 0, 0), "one that just carries the lowest rung": dip(30, 999, 1.3), "a dip that the cushion outlasts": dip(100, 120, 0.4),
	} {
		want, _ := play(link)
		rungs, _ := playTracks(withResort(), link)
		require.Equal(t, want, rungs, name)
	}

	slow := dip(10, 120, 0.4)
	_, stalled := play(slow)
	require.Greater(t, stalled, 20.0)
	for _, tracks := range [][]*chunk.Track{withResort(), withResort()[lowest:]} {
		rungs, stalled := playTracks(tracks, slow)
		require.Less(t, stalled, 0.1)
		require.Contains(t, rungs, len(tracks)-1)
		require.Zero(t, rungs[len(rungs)-1], "it comes back with the link")
		entries := slices.DeleteFunc(slices.Compact(rungs), func(rung int) bool { return rung != len(tracks)-1 })
		require.Len(t, entries, 1, "it goes in once")
	}
}

func TestAStartOnASlowLinkTakesTheLastResort(t *testing.T) {
	_, waited := play(dip(0, 20, 0.5))
	require.Greater(t, waited, 5.0)
	rungs, waited := playTracks(withResort(), dip(0, 20, 0.5))
	require.Equal(t, resort, rungs[0])
	require.Less(t, waited, 1.5)
}

func TestALastResortChangesNoBidOnAUsualRoad(t *testing.T) {
	for _, price := range []float64{0, 1, 3, 6} {
		radio, cellular := newScene(ladder(), busy(price), 6).gets()
		radioWith, cellularWith := newScene(withResort(), busy(price), 6).gets()
		require.NotEmpty(t, radio)
		require.Equal(t, radio, radioWith)
		require.Equal(t, cellular, cellularWith)
	}
}

func TestASiteThatRefusesTheLowestRungIsAskedForTheLastResortAgainAndAgain(t *testing.T) {
	asks := func(cellularRate float64) (times []float64) {
		s := newScene(withResort(), busy(6), 2)
		s.cfg.CellularRate = cellularRate
		v := s.join()
		for now := 0.0; now < 4; now += 0.25 {
			for _, g := range slices.Clone(step(v, now, s.city).Gets) {
				if g.Cellular {
					if cellularRate == config.CellularRate {
						v.Ended(now, g.ID, s.tracks[g.Rung].Bytes, fetch.Whole)
					}
					continue
				}
				v.Answered(now, g.ID, bidding.BackhaulBusy)
				if g.Rung == resort && g.Request.Chunk.Index == 2 {
					require.True(t, g.Request.Opening)
					times = append(times, now)
				}
			}
		}
		return times
	}
	require.GreaterOrEqual(t, len(asks(20e3)), 3)
	require.Empty(t, asks(config.CellularRate), "cellular will bring the lowest rung")
}

func TestAnOverdueChunkComesInTheLowestRungWhereThatIsHardlySlower(t *testing.T) {
	rung := func(change func(*flow.Load)) int {
		s := newScene(withResort(), idle, 2)
		s.cfg.CellularRate = 0
		change(&s.here)
		v := s.join()
		v.Playing(2, -10)
		for _, g := range step(v, 0, s.city).Gets {
			if g.Request.Chunk.Index == 2 {
				return g.Rung
			}
		}
		return fetch.NoRung
	}
	require.Equal(t, lowest, rung(func(*flow.Load) {}))
	require.Equal(t, resort, rung(func(l *flow.Load) { l.BackhaulRate /= 10 }))
	require.Equal(t, resort, rung(func(l *flow.Load) { l.Backhaul = 1 }))
	require.Equal(t, resort, rung(func(l *flow.Load) { l.Radio = 1 }))
}

func TestInAJamAViewKeepsAShortCushionOfTheLastResort(t *testing.T) {
	s := newScene(withResort(), idle, 4)
	s.here.Crowd, s.here.Strain, s.here.Slowdown, s.here.CellularSamples = 200, 0.3, 1.2, 40
	v := s.join()
	var cushion []int32
	for range 20 {
		for _, g := range slices.Clone(step(v, 0, s.city).Gets) {
			if g.Rung == resort {
				cushion = append(cushion, g.Request.Chunk.Index)
				v.Ended(0, g.ID, size/32, fetch.Whole)
			}
		}
	}
	require.Equal(t, []int32{4, 5}, cushion)

	v.Holds(fetch.Part{Index: 4, Rung: lowest})
	for index, want := range map[int32]int{4: lowest, 5: resort} {
		rung, ok := v.Hand(v.HandBy(index), index)
		require.True(t, ok)
		require.Equal(t, want, rung)
	}
}
