package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
)

// A startingLink brings the first chunk of a view, after a start of so many seconds in which only startBytes come.
type startingLink struct{ start, startBytes, rate float64 }

// fetchUntil gives the view once its get is whole, or has been cut off at the given time.
func (l startingLink) fetchUntil(t *testing.T, cut float64) (v *fetch.View, trip *fetch.Trip, now float64) {
	t.Helper()
	trip = justLeft()
	v = fetch.NewView(config, trip, 0, ladder(), 0)
	for len(v.Step(now).Gets) == 0 {
		now += 0.01
	}
	const id, bytes = 1, size >> 2
	took := min(l.start+(bytes-l.startBytes)/l.rate, cut)
	v.Starting(now+min(l.start, took), int64(l.startBytes))
	if took < cut {
		v.Ended(now+took, id, bytes, fetch.Whole)
	} else {
		v.Ended(now+took, id, int64(l.startBytes), fetch.Cut)
	}
	return v, trip, now + took
}

// toldRate gives what the next access point hears of the link.
func toldRate(v *fetch.View, trip *fetch.Trip, now float64) float32 {
	trip.Enter(now, 1)
	return v.Step(now).Looks[0].CellularRate
}

func TestASlowStartIsNotTakenForASlowLink(t *testing.T) {
	for _, rate := range []float64{2e5, 1e6, 3e6} {
		v, trip, now := startingLink{start: 0.45, startBytes: 40e3, rate: rate}.fetchUntil(t, 100)
		require.InEpsilon(t, rate, toldRate(v, trip, now), 0.01)
	}
}

func TestAGetThatIsCutInItsStartSaysNothingOfTheLink(t *testing.T) {
	v, trip, now := startingLink{start: 0.45, startBytes: 30e3, rate: 1e6}.fetchUntil(t, 0.4)
	require.Zero(t, toldRate(v, trip, now))
}

func TestAFallbackLeavesTimeForItsStart(t *testing.T) {
	secondBegins := func(start float64) float64 {
		v, _, now := startingLink{start: start, rate: 3e6}.fetchUntil(t, 100)
		for i := range int32(4) {
			v.Holds(fetch.Part{Index: i})
		}
		v.Hand(2, 0)
		v.Playing(4, 18)
		for orders := v.Step(now); len(orders.Gets) == 0; orders = v.Step(now) {
			now = orders.Wake
		}
		return now
	}
	require.InDelta(t, 0.5, secondBegins(0.06)-secondBegins(0.56), 0.03)
}

func TestAGetIsJudgedOnlyAfterItsStart(t *testing.T) {
	for rate, isGivenUp := range map[float64]bool{1.5e6: false, 1e4: true} {
		v := fetch.NewView(config, justLeft(), 0, ladder(), 0)
		v.Holds(fetch.Part{})
		v.Hand(0, 0)
		v.Playing(1, 4)
		const start, startBytes = 0.5, 40e3
		require.Len(t, v.Step(0).Gets, 1)
		cancels := 0
		for now := 0.05; now < 0.95; now += 0.05 {
			inStart := startBytes * min(now/start, 1)
			v.Starting(min(now, start), int64(inStart))
			v.Received(int64(inStart + rate*max(now-start, 0)))
			cancels += len(v.Step(now).Cancels)
		}
		require.Equal(t, isGivenUp, cancels > 0, "at %v bytes a second", rate)
	}
}
