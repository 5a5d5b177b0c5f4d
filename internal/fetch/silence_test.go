package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

func TestAChunkThatCellularNeverBringsIsRelayed(t *testing.T) {
	for name, fails := range map[string]bool{"silence": false, "errors": true} {
		f := road(nil)
		v, _ := joined(t, config, f, 1, nil)
		v.Playing(1, 6)
		relayed := false
		for now := 0.0; now < 40 && !relayed; now += 0.1 {
			for _, g := range step(v, now, f).Gets {
				switch {
				case g.Cellular && fails:
					v.Ended(now, g.ID, 0, fetch.Cut)
				case g.Cellular:
				case now > 10 && g.Request.Chunk.Index == 1:
					relayed = true
				default:
					v.Answered(now, g.ID, bidding.NoBackhaul)
				}
			}
		}
		require.True(t, relayed, name)
	}
}

func TestAChunkWithNoSourceIsAskedForInASmallerRungWellAheadAndNotAgainInItsOwn(t *testing.T) {
	const far = 20 // chunks, which is too early for a rescue
	cfg, trip := config, fetch.NewTrip()
	cfg.CellularRate = 0
	v := fetch.NewView(cfg, trip, 0, ladder(), 0)
	for i := range track.Count {
		if i != far {
			v.Holds(fetch.Part{Index: i})
		}
	}
	asked := func(now float64, guided bool) (rungs []int) {
		trip.Leave()
		trip.Enter(now, int32(now))
		if guided {
			step(v, now, road(nil))
		} else {
			v.Step(now)
			v.Guided(nil)
		}
		v.Offered([]bidding.Offer{{Load: flow.Load{BackhaulRate: 2.5e6}}})
		for gets := v.Step(now).Gets; len(gets) > 0; gets = v.Step(now).Gets {
			rungs = append(rungs, gets[0].Rung)
			v.Answered(now, gets[0].ID, bidding.NotHeld)
		}
		return rungs
	}
	require.Equal(t, []int{0, 1, 2, 3}, asked(0, false))
	require.Equal(t, []int{3}, asked(1, false))
	require.Equal(t, []int{0}, asked(2, true), "the origin is back")
}
