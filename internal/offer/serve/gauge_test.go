package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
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
		g.Pulled(0, serve.Usage{Allowed: pullPace * tick, Moved: pull * tick})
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

func TestOneSlowSourceIsNotTakenForTheLinkButTwoAre(t *testing.T) {
	const configured = 2.5e6
	g := serve.NewGauge(configured)
	pull := func(source int32, share float64) {
		for range 2 {
			g.Pulled(source, serve.Usage{Allowed: configured / 2, Moved: share * configured / 2})
			g.Age(0.5)
		}
	}
	for source := range int32(20) {
		pull(2*source, 1)
		pull(2*source+1, 0.1)
		require.InDelta(t, configured, g.Backhaul().Rate, 1)
	}
	pull(100, 0.1)
	pull(101, 0.1)
	require.Less(t, g.Backhaul().Rate, 0.2*configured)
}

func TestAPullKeepsTheLinkUntilItsBetterHasASource(t *testing.T) {
	r := newRig(links)
	running := func() (index int32) {
		for _, p := range r.Step(r.now).Pulls {
			if p.Rate > 0 {
				index = p.Chunk.Index
			}
		}
		return index
	}
	early, urgent := request(1, 100, 0.01), request(2, 100, 1)
	r.ask(1, early, false)
	require.Equal(t, int32(1), running())
	r.Ready(early.Chunk, true)
	r.ask(2, urgent, false)
	require.Equal(t, int32(1), running())
	r.Ready(urgent.Chunk, true)
	require.Equal(t, int32(2), running())
}

func TestAQueuedRelayIsWithdrawnAsSoonAsItHasNoSource(t *testing.T) {
	r := newRig(links)
	r.ask(1, request(1, 100, 1), false)
	r.ask(1, request(2, 100, 1), false)
	last, _ := r.ask(1, request(3, 100, 0.1), false)
	r.Step(r.now)
	r.KeepSourced(func(id chunk.ID) bool { return id.Index != 3 })
	require.Equal(t, []serve.Withdrawal{{Ticket: last, Verdict: bidding.NoBackhaul}}, r.Step(r.now).Withdrawn)
}
