package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// channel is one shared radio, on which a tablet gets at most 150 Mbps.
var channel = serve.Config{RadioRate: 18.75e6, LinkRate: 18.75e6}

// air carries out a scheduler's sends on a channel whose signal the scheduler is not told.
type air struct {
	*serve.Scheduler
	now float64
	// streams is how many tablets it really serves at their full rates.
	streams float64
	// weight, unless it is nil, gives a tablet's part of the time that it shares with others.
	weight  func(tablet bidding.Tablet) float64
	signal  func(tablet bidding.Tablet, now float64) float64
	tickets serve.Ticket
	owners  map[serve.Ticket]bidding.Tablet
	left    map[serve.Ticket]float64
	got     map[bidding.Tablet]float64
	airtime map[bidding.Tablet]float64
}

func newAir(cfg serve.Config, signal func(bidding.Tablet, float64) float64) *air {
	return &air{
		Scheduler: serve.New(cfg), streams: 1, signal: signal, owners: map[serve.Ticket]bidding.Tablet{}, left: map[serve.Ticket]float64{},
		got: map[bidding.Tablet]float64{}, airtime: map[bidding.Tablet]float64{},
	}
}

func (a *air) ask(tablet bidding.Tablet, within, stay float64) bidding.Verdict {
	a.tickets++
	r := bidding.Request{Chunk: id(int32(a.tickets)), Within: float32(within), Stay: float32(stay), Worth: 0.5}
	verdict := a.Ask(a.now, a.tickets, tablet, r, size, true)
	if verdict == bidding.Admitted {
		a.owners[a.tickets], a.left[a.tickets] = tablet, size
	}
	return verdict
}

func (a *air) waiting(tablet bidding.Tablet) (tickets []serve.Ticket) {
	for ticket, owner := range a.owners {
		if owner == tablet {
			tickets = append(tickets, ticket)
		}
	}
	return tickets
}

func (a *air) finish(ticket serve.Ticket) {
	a.Finish(ticket)
	delete(a.owners, ticket)
}

const airTick = 0.01

func (a *air) weightOf(s serve.Send) float64 {
	if a.weight == nil {
		return 1
	}
	return a.weight(a.owners[s.Ticket])
}

func (a *air) tick() {
	sends := a.Step(a.now).Sends
	a.now += airTick
	var weights float64
	for _, s := range sends {
		weights += a.weightOf(s)
	}
	for _, s := range sends {
		tablet, seconds := a.owners[s.Ticket], airTick*min(a.streams*a.weightOf(s)/weights, 1)
		bytes := channel.LinkRate * a.signal(tablet, a.now) * seconds
		a.got[tablet] += bytes
		a.airtime[tablet] += seconds
		a.left[s.Ticket] -= bytes
		a.Carried(a.now, s.Ticket, bytes, airTick)
		a.Sent(s.Ticket, bytes)
		if a.left[s.Ticket] <= 0 {
			a.finish(s.Ticket)
		}
	}
}

// keepBusy has parked tablets want chunks for the given seconds.
func (a *air) keepBusy(seconds float64, tablets ...bidding.Tablet) {
	for end := a.now + seconds; a.now < end; a.tick() {
		for _, tablet := range tablets {
			if len(a.waiting(tablet)) == 0 {
				a.ask(tablet, 1000, 1000)
			}
		}
	}
}

func TestAdmitsByTheMeasuredRateWhateverWasConfigured(t *testing.T) {
	for _, guess := range []float64{0.25, 1, 4} {
		cfg := serve.Config{RadioRate: guess * channel.RadioRate, LinkRate: guess * channel.LinkRate}
		a := newAir(cfg, func(bidding.Tablet, float64) float64 { return 0.4 })
		a.keepBusy(5, 1)
		a.finish(a.tickets)
		require.InEpsilon(t, 0.4*channel.RadioRate, a.Load(a.now).RadioRate, 0.01)
		require.Equal(t, bidding.RadioBusy, a.ask(1, 0.35, 10), "a chunk takes 0.4 s")
		require.Equal(t, bidding.Admitted, a.ask(1, 0.45, 10))
	}
}

func TestASlowTabletDoesNotSlowTheRest(t *testing.T) {
	signals := map[bidding.Tablet]float64{1: 1, 2: 1, 3: 0.2, 4: 0.02}
	a := newAir(channel, func(tablet bidding.Tablet, _ float64) float64 { return signals[tablet] })
	a.keepBusy(30, 1, 2, 3, 4)
	require.Greater(t, a.got[1]+a.got[2], 0.9*30*channel.RadioRate)
	require.Equal(t, bidding.Admitted, a.ask(3, 4, 1000), "one that is only far away still gets what is due")
	due := a.tickets
	a.keepBusy(4, 1, 2)
	require.LessOrEqual(t, a.left[due], 0.0)
}

func TestATabletThatCrawlsIsPromisedNothingWhileOthersWait(t *testing.T) {
	signals := map[bidding.Tablet]float64{1: 1, 2: 0.01}
	a := newAir(channel, func(tablet bidding.Tablet, _ float64) float64 { return signals[tablet] })
	a.keepBusy(30, 1)
	a.keepBusy(1, 2)
	require.Equal(t, bidding.Admitted, a.ask(2, 1000, 1000))
	require.Equal(t, bidding.Admitted, a.ask(1, 1000, 1000))
	require.Equal(t, bidding.RadioBusy, a.ask(2, 1000, 1000))
}

// Vehicles pass one after another, each for 16 s, and four are in range at a time. Each wants 30 chunks.
func TestBulkGoesToWhoeverIsByTheMast(t *testing.T) {
	const stay, every, passes, wanted = 16, 4, 100, 30 * size
	profile := []float64{0.25, 0.5, 0.85, 1, 1, 0.85, 0.5, 0.25}
	carried := func(cfg serve.Config) float64 {
		a := newAir(cfg, func(tablet bidding.Tablet, now float64) float64 {
			return profile[min(int((now-every*float64(tablet))/stay*8), 7)]
		})
		for entered := bidding.Tablet(0); a.now < passes*every; a.tick() {
			if a.now >= every*float64(entered) {
				a.Look(a.now, entered, bidding.Look{Stay: stay}, nil)
				for _, ticket := range a.waiting(entered - stay/every) {
					a.finish(ticket)
				}
				entered++
			}
			for tablet := max(entered, stay/every) - stay/every; tablet < entered; tablet++ {
				if len(a.waiting(tablet)) == 0 && a.got[tablet] < wanted {
					a.ask(tablet, 1000, every*float64(tablet)+stay-a.now)
				}
			}
		}
		total := 0.0
		for _, bytes := range a.got {
			total += bytes
		}
		return total / a.now / channel.RadioRate
	}
	fair := channel
	fair.FairAirtime = true
	require.InDelta(t, 0.65, carried(fair), 0.02)
	require.Greater(t, carried(channel), 0.92)
}
