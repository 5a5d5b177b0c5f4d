package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// crawl has a tablet take bytes at a share of the radio's rate for 10 s, and leave.
func (r measuredRig) crawl(t *testing.T, tablet bidding.Tablet, share float64) {
	ticket := r.admit(t, tablet, 3000, share)
	r.run(10)
	r.Finish(ticket)
}

func TestOneWeakTabletDoesNotShutAFreshSite(t *testing.T) {
	for _, share := range []float64{0, 0.005, 0.03, 0.07, 0.1} {
		r := measuredRig{newRig(oneStream), map[serve.Ticket]float64{}}
		r.crawl(t, slowReader, share)
		for tablet := range bidding.Tablet(5) {
			ticket := r.admit(t, tablet, 10, 1)
			r.run(1)
			require.Contains(t, r.served, ticket)
		}
	}
}

func TestOneSendThatStoodStillDoesNotShutAFreshSite(t *testing.T) {
	r := measuredRig{newRig(oneStream), map[serve.Ticket]float64{}}
	stuck := r.admit(t, slowReader, 3000, 0)
	r.run(0.5)
	r.Finish(stuck)
	for tablet := range bidding.Tablet(5) {
		ticket := r.admit(t, tablet, 3, 1)
		r.run(1)
		require.Contains(t, r.served, ticket)
	}
}

func TestAPoorRadioIsBelievedWhileTabletsBearItOutAndThenTriedAgain(t *testing.T) {
	r := measuredRig{newRig(oneStream), map[serve.Ticket]float64{}}
	for tablet := range bidding.Tablet(6) {
		r.crawl(t, tablet, 0.02)
	}
	r.run(20)
	_, verdict := r.ask(10, request(0, 10, 1), true)
	require.Equal(t, bidding.RadioBusy, verdict)

	r.run(25)
	ticket := r.admit(t, 11, 10, 1)
	r.run(1)
	require.Contains(t, r.served, ticket)
}
