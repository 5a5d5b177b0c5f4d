package serve_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// ratesFrom queues six pulls on a link, gives each that is opened a source of a rate, and returns the grants.
func ratesFrom(link serve.Backhaul, most float64) (rates []float64) {
	r := newRig(links)
	r.Measured(link)
	for index := range int32(6) {
		r.ask(bidding.Tablet(index+1), request(index, 100, 1), false)
	}
	for range 6 {
		for _, p := range r.Step(r.now).Pulls {
			r.Sourced(p.Chunk, most)
			r.Ready(p.Chunk, true)
		}
	}
	for _, p := range r.Step(r.now).Pulls {
		rates = append(rates, p.Rate)
	}
	return rates
}

func TestEnoughPullsAreOpenToKeepTheBackhaulBusy(t *testing.T) {
	const usual = serve.UsualUplink
	require.Equal(t, []float64{usual}, ratesFrom(serve.Backhaul{Rate: usual}, 0.95*usual), "a source that is as fast")
	require.Equal(t, []float64{4 * usual}, ratesFrom(serve.Backhaul{Rate: 4 * usual}, math.Inf(1)), "the origin")
	require.Equal(t, []float64{usual, usual, usual / 2}, ratesFrom(serve.Backhaul{Rate: 2.5 * usual}, usual), "slower neighbours")
	require.Equal(t, []float64{4 * usual, 0, 0, 0}, ratesFrom(serve.Backhaul{Rate: 4 * usual, Search: 1}, math.Inf(1)), "sources that take long to begin")
}

func TestAPassengerAtAFastSiteDoesNotWaitForANeighboursPace(t *testing.T) {
	slack := func(opening bool) float64 {
		r := newRig(links)
		r.SetBackhaul(5 * serve.UsualUplink)
		req := request(0, 4, 1)
		req.Opening = opening
		r.ask(1, req, false)
		return r.Step(r.now).Pulls[0].Slack
	}
	require.Zero(t, slack(true))
	require.InDelta(t, 4-0.4-1.2, slack(false), 0.3)
}

func TestAPullThatWaitsItsTurnDoesNotKeepTheSchedulerAwake(t *testing.T) {
	const rate = serve.UsualUplink
	for micros := range 2000 { // One of these leaves the pull just beyond the lead.
		r := newRig(links)
		r.Measured(serve.Backhaul{Rate: rate, Search: 0.4 - 1.5*links.BackhaulRTT})
		r.ask(1, request(0, 100, 1), false)
		r.ask(2, request(1, 100, 1), false)
		r.Step(r.now)
		r.Pulled(id(0), size-rate*(0.4+float64(micros)*1e-6))
		require.GreaterOrEqual(t, r.Step(r.now).Wake-r.now, 0.99e-3)
	}
}
