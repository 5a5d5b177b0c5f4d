package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/serve"
)

// shareLink runs a pull beside fills at their floor for ten minutes, and gives the mean part of the
// configured rate that each got. The link and the pull's source are parts of that rate too. On a full
// link the pull is one stream in four.
func shareLink(link, source float64) (pulled, filled float64) {
	const configured, tick, ticks = 2.5e6, 0.05, 12000
	g := serve.NewGauge(configured)
	for range ticks {
		rate := g.Backhaul().Rate
		pullPace, fillPace := g.PullPace(rate*(1-serve.LeastFloor)), g.FillPace(rate*serve.LeastFloor)
		pull := min(pullPace, source*configured, max(link*configured-fillPace, link*configured/4))
		fill := min(fillPace, link*configured-pull)
		g.Pulled(serve.Usage{Allowed: pullPace * tick, Moved: pull * tick})
		g.Filled(serve.Usage{Allowed: fillPace * tick, Moved: fill * tick}, fillPace, false)
		g.Age(tick)
		pulled += pull / configured / ticks
		filled += fill / configured / ticks
	}
	return pulled, filled
}

func TestFillsUseTheLinkThatASlowSourceLeavesIdle(t *testing.T) {
	for _, source := range []float64{0.02, 0.1, 0.3} {
		pulled, filled := shareLink(1, source)
		require.InEpsilon(t, source, pulled, 0.01)
		require.Greater(t, filled, 0.45, "the source gives %v", source)
	}
}

func TestFillsLeaveASlowLinkToViewers(t *testing.T) {
	for _, link := range []float64{0.05, 0.1, 0.25, 0.35, 0.5, 0.8} {
		pulled, _ := shareLink(link, 1)
		require.Greater(t, pulled, 0.93*link, "the link carries %v", link)
	}
}
