package viewing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var today = time.Date(2030, 3, 10, 0, 0, 0, 0, time.UTC)

// pair is a tablet and an origin, each with what it has saved.
type pair struct {
	meter, savedMeter *Meter
	ledger            *Ledger
	savedMarks        Marks
	savedSeconds      Seconds
}

// send claims for each part of the meter. Receipts arrive only if answered is set.
func (p *pair) send(t *testing.T, answered bool) {
	parts := p.meter.Parts()
	for _, part := range parts {
		part.Close()
	}
	p.savedMeter = p.meter.Clone()
	for _, part := range parts {
		require.NoError(t, part.Claim.Check())
		receipt, err := p.ledger.Take(today, Sender{Credential: "tablet/bus"}, &part.Claim, Unpublished{})
		require.NoError(t, err)
		if answered {
			part.Settle(receipt)
		}
	}
}

func (p *pair) saveLedger(fails bool) {
	batch := p.ledger.Batch(today)
	switch {
	case batch == nil:
	case fails:
		p.ledger.Unsaved(batch)
	default:
		p.savedMarks, p.savedSeconds = batch.Marks, p.savedSeconds.Plus(batch.Months[MonthOf(today)])
		p.ledger.Saved(batch)
	}
}

func TestTimeIsCountedOnceThroughLossesAndRestarts(t *testing.T) {
	for run := range uint64(200) {
		seed, first := run/2, []Meter{{}, NewMeter(0)}[run%2] // An earlier release's meter, and this one's.
		rng, watched := rand.New(rand.NewPCG(seed, 0)), Seconds{}
		p := &pair{meter: &first, savedMeter: first.Clone(), ledger: NewLedger(nil)}
		for range 500 {
			switch rng.IntN(7) {
			case 0, 1:
				name := fmt.Sprint("film ", rng.IntN(100))
				watched[name] += 4
				p.meter.Add(Entry{Month: MonthOf(today), Title: name, Seconds: 4})
				p.savedMeter = p.meter.Clone()
			case 2:
				p.send(t, true)
			case 3:
				p.send(t, false)
			case 4:
				p.meter = p.savedMeter.Clone()
			case 5:
				p.ledger = NewLedger(p.savedMarks)
			case 6:
				p.saveLedger(rng.IntN(2) == 0)
			}
		}
		for !p.meter.IsSettled() {
			p.send(t, true)
			p.saveLedger(false)
		}
		require.Equal(t, watched, p.savedSeconds, "run %d", run)
	}
}

func TestCopiesOfARunningMeterChangeNoTitlesTime(t *testing.T) {
	for seed := range uint64(100) {
		rng, watched, meter := rand.New(rand.NewPCG(seed, 0)), Seconds{}, NewMeter(7)
		p, copies := &pair{meter: &meter, ledger: NewLedger(nil)}, []*Meter{&meter}
		for range 100 {
			e := Entry{Month: MonthOf(today), Title: fmt.Sprint("film ", rng.IntN(3)), Seconds: 5 * rng.Float64()}
			watched[e.Title] += e.Seconds
			meter.Add(e)
			copies = append(copies, meter.Clone())
			p.meter = []*Meter{&meter, copies[rng.IntN(len(copies))], meter.Clone(), meter.Clone()}[rng.IntN(4)]
			p.send(t, true)
			p.saveLedger(false)
		}
		for _, p.meter = range copies {
			for !p.meter.IsSettled() {
				p.send(t, true)
				p.saveLedger(false)
			}
		}
		require.InDeltaMapValues(t, watched, p.savedSeconds, 0.02, "seed %d", seed)
	}
}

func TestACopyChangesNoTitlesTimeAfterManyChangesOfTitle(t *testing.T) {
	meter, watched := NewMeter(7), Seconds{}
	p := &pair{ledger: NewLedger(nil)}
	for i := range 20 * mostEntries {
		e := Entry{Month: MonthOf(today), Title: fmt.Sprint("film ", i%3), Seconds: float64(1 + i%5)}
		watched[e.Title] += e.Seconds
		meter.Add(e)
		if i == 2*mostEntries {
			p.meter = meter.Clone()
		}
	}
	require.Len(t, meter.Open, mostEntries, "what waits to be sent stays small")
	for _, p.meter = range []*Meter{p.meter, &meter} {
		p.send(t, true)
		p.saveLedger(false)
	}
	require.InDeltaMapValues(t, watched, p.savedSeconds, 0.01)
}

func TestWildClaimsAreRefused(t *testing.T) {
	for _, e := range []Entry{{Month: "March", Title: "a", Seconds: 1}, {Month: "2030-03", Title: "", Seconds: 1}, {Month: "2030-03", Title: "a", Seconds: -1}, {Month: "2030-03", Title: "a", Seconds: math.NaN()}, {Month: "2030-03", Title: "a", Seconds: 1e9}} {
		claim := Claim{Statements: []Statement{{1, []Entry{e}}}}
		require.Error(t, claim.Check(), "%v", e)
	}
}
