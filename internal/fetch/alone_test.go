package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
)

func TestATunnelCostsAViewThatIsAloneNothing(t *testing.T) {
	rungs, stalled := play(func(now float64) float64 {
		if now > 20 && now < 28 || now > 90 && now < 130 {
			return 0
		}
		return config.CellularRate
	})
	require.Zero(t, stalled)
	require.Equal(t, make([]int, 57), rungs[3:])
}

func TestAViewThatIsAloneSettlesOnTheRungThatItsLinkCarries(t *testing.T) {
	rungs, stalled := play(func(float64) float64 { return 0.3 * size / 4 })
	require.Less(t, stalled, 0.5)
	for _, rung := range rungs[20:] {
		require.Equal(t, 2, rung)
	}
}

func TestReadsAheadOverCellularOnlyAfterAWhileOutOfRange(t *testing.T) {
	v := fetch.NewView(config, justLeft(), 0, ladder(), 0)
	for i := range int32(15) {
		v.Holds(fetch.Part{Index: i})
	}
	v.Hand(2, 0)
	now := 2.0
	for orders := v.Step(now); len(orders.Gets) == 0; orders = v.Step(now) {
		now = orders.Wake
	}
	const due = 62
	require.Greater(t, now, 20.0)
	require.Less(t, now, due-15.0)
}

func TestAPlayerGetsAheadOnlyAsFarAsItCanBeBroughtBack(t *testing.T) {
	const patience = 6
	v := fetch.NewView(config, justLeft(), 0, ladder(), 0)
	for i := range int32(20) {
		v.Holds(fetch.Part{Index: i})
	}
	asked, furthest := 2.0, 0.0
	for i := int32(1); i < 20; i++ {
		handed := max(asked, v.HandFrom(0, i, patience))
		require.LessOrEqual(t, handed, asked+patience+1e-6)
		furthest, asked = max(furthest, v.HandBy(i)-handed), handed
	}
	require.Greater(t, furthest, 15.0)
	require.InDelta(t, v.HandBy(19), asked, 1e-6, "it asks for the first missing chunk no sooner than a simulated player")
}

func TestAViewThatIsAloneKeepsNoPlayerWaiting(t *testing.T) {
	v := fetch.NewView(config, fetch.NewTrip(), 0, ladder(), 0)
	v.Holds(fetch.Part{Index: 5, Rung: 2})
	require.Less(t, v.HandFrom(1, 5, 6), 0.0)
}
