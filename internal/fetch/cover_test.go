package fetch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

func TestAViewBringsTheLastResortForItsStayAtAStarvedSite(t *testing.T) {
	const weak, strong = 10e3, 200e3
	// The site in range refuses every relay. brought gives the chunks that then come over cellular in the smallest track.
	brought := func(tracks []*chunk.Track, site int32, crowd, cellularRate float32) (chunks []int32) {
		s := newScene(tracks, busy(1), 4)
		load := busy(1)
		load.Crowd, load.CellularRate = crowd, cellularRate
		s.city.Bulletin.Set(site, load)
		v := s.join()
		for range 200 {
			for _, g := range slices.Clone(step(v, 0, s.city).Gets) {
				if !g.Cellular {
					v.Answered(0, g.ID, bidding.BackhaulBusy)
					continue
				}
				v.Ended(0, g.ID, tracks[g.Rung].Bytes, fetch.Whole)
				if g.Rung == len(tracks)-1 {
					chunks = append(chunks, g.Request.Chunk.Index)
				}
			}
		}
		return chunks
	}
	// It is there from 80 to 96 s.
	require.ElementsMatch(t, []int32{17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27}, brought(withResort(), 4, 200, weak))
	require.Empty(t, brought(withResort(), 4, 200, strong), "cellular will carry it")
	require.Empty(t, brought(withResort(), 4, 50, weak), "the backhaul will")
	require.Empty(t, brought(withResort(), 12, 200, weak), "there is time yet")
	require.Equal(t, brought(ladder(), 4, 200, strong), brought(ladder(), 4, 200, weak), "so much of the lowest rung would fill the district")
}
