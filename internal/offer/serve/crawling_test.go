package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// A slowReader is a tablet that takes its bytes at a share of the radio's real rate.
const slowReader bidding.Tablet = 99

var oneStream = serve.Config{RadioRate: 7.5e6, LinkRate: 7.5e6, BackhaulRate: 2.5e6}

// measuredRig carries out grants at each ticket's own rate, and reports what was carried.
type measuredRig struct {
	*rig
	rates map[serve.Ticket]float64
}

func (r measuredRig) admit(t *testing.T, tablet bidding.Tablet, within float32, share float64) serve.Ticket {
	ticket, verdict := r.ask(tablet, request(int32(r.tickets), within, 1), true)
	require.Equal(t, bidding.Admitted, verdict)
	r.rates[ticket] = share * oneStream.LinkRate
	return ticket
}

func (r measuredRig) run(seconds float64) {
	const tick = 0.01
	for end := r.now + seconds; r.now < end; r.now += tick {
		for _, s := range r.Step(r.now).Sends {
			bytes := r.rates[s.Ticket] * tick
			r.Carried(r.now+tick, s.Ticket, bytes, tick)
			r.Sent(s.Ticket, bytes)
			r.sends[s.Ticket] += bytes
			if r.sends[s.Ticket] >= size {
				r.served[s.Ticket] = r.now
				r.Finish(s.Ticket)
			}
		}
	}
}

func TestATabletThatReadsSlowlyHarmsOnlyItself(t *testing.T) {
	for _, share := range []float64{0, 0.01, 0.1} {
		r := measuredRig{newRig(oneStream), map[serve.Ticket]float64{}}
		for tablet := range bidding.Tablet(60) {
			r.admit(t, tablet, 5, 1)
			r.run(0.5)
		}
		for range 12 {
			r.admit(t, slowReader, 100, share)
		}
		r.run(30)
		require.Greater(t, float64(r.Load(r.now).RadioRate), 0.75*oneStream.RadioRate, "at %v of the rate", share)

		soon, later := r.admit(t, 1, 2, 1), r.admit(t, 2, 200, 1)
		r.run(2)
		require.Contains(t, r.served, soon)
		require.Contains(t, r.served, later)
	}
}
