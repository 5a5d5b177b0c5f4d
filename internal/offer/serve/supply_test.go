package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// starve has the machine supply a rate for some seconds, while a link stands idle for most of them.
func (r *rig) starve(rate, seconds float64) {
	const tick = 0.05
	for range int(seconds / tick) {
		r.now += tick
		r.Supplied(r.now, rate*tick, tick, 0.8*tick)
	}
}

// fitting counts the requests of different tablets that are admitted with one deadline, and ends them again.
func (r *rig) fitting(within float32) (count int) {
	for tablet := range bidding.Tablet(100) {
		ticket, verdict := r.ask(tablet, request(int32(tablet), within, 1), true)
		if verdict == bidding.Admitted {
			count++
			defer r.Finish(ticket)
		}
	}
	return count
}

func TestAMachineThatIsShortAdmitsWhatItCanSupplyAndNoLonger(t *testing.T) {
	const within, chunksASecond = 8.5, 1
	r := newRig(links)
	byRadio := r.fitting(within)
	r.starve(chunksASecond*size, 3)
	require.Equal(t, 8, r.fitting(within))
	r.now += 2
	require.Equal(t, byRadio, r.fitting(within))
}

func TestOnePauseIsNoShortage(t *testing.T) {
	r := newRig(links)
	byRadio := r.fitting(8)
	r.starve(0, 0.6)
	require.Equal(t, byRadio, r.fitting(8))
}

func TestAFadedTabletKeepsItsRequestAndTakesNoAirtime(t *testing.T) {
	r := newRig(oneStream)
	faded, _ := r.ask(1, request(0, 10, 5), true)
	other, _ := r.ask(2, request(1, 10, 1), true)
	granted := func() (tickets []serve.Ticket) {
		for _, s := range r.Step(r.now).Sends {
			tickets = append(tickets, s.Ticket)
			require.InEpsilon(t, oneStream.LinkRate, s.Rate, 0.01)
		}
		return tickets
	}
	require.Equal(t, []serve.Ticket{faded}, granted())
	require.True(t, r.Faded(faded, true))
	require.Equal(t, []serve.Ticket{faded, other}, granted())
	require.True(t, r.Faded(faded, false))
	require.Equal(t, []serve.Ticket{faded}, granted())
}

// The same tablets stay, as in a jam, and each deadline is too near for the rate that the site has learned.
func TestARadioThatRefusesEverythingIsTriedAgain(t *testing.T) {
	for _, share := range []float64{0.01, 0.1} {
		const tablets = 6
		r := measuredRig{newRig(oneStream), map[serve.Ticket]float64{}}
		for tablet := range bidding.Tablet(tablets) {
			r.crawl(t, tablet, share)
			for known := range tablet {
				r.Look(r.now, known, bidding.Look{}, nil)
			}
		}
		served := 0
		for n := range 240 {
			ticket, _ := r.ask(bidding.Tablet(n%tablets), request(0, 2, 1), true)
			r.rates[ticket] = oneStream.LinkRate
			r.run(0.5)
			if n >= 200 && r.served[ticket] > 0 {
				served++
			}
		}
		require.Equal(t, 40, served, "after %v of the rate", share)
	}
}
