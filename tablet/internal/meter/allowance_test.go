package meter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/viewing"
)

func allowanceOf(limit int64, months viewing.Bytes) *Allowance {
	return &Allowance{limit: limit, monthlyBytes: monthlyBytes{months: months}, untold: viewing.Bytes{}, save: func(viewing.Bytes) error { return nil }}
}

func TestCellularThatWasSpentBeforeTheClockWasSetCounts(t *testing.T) {
	t.Parallel()
	a := allowanceOf(100, viewing.Bytes{"2030-02": 50})
	a.TurnMonth(time.Unix(600, 0), time.Time{})
	a.Spend(60)
	require.ErrorIs(t, a.Refusal(), ErrCellularCap, "it may still be February")
	a.TurnMonth(time.Date(2030, 3, 1, 0, 0, 0, 0, time.UTC), time.Time{})
	require.NoError(t, a.Refusal())
	a.Spend(40)
	require.ErrorIs(t, a.Refusal(), ErrCellularCap)
}

func TestNoOneWrongClockGivesASecondCap(t *testing.T) {
	t.Parallel()
	right, unheard := time.Date(2030, 3, 9, 0, 0, 0, 0, time.UTC), time.Time{}
	behind, ahead := right.AddDate(0, -7, 0), right.AddDate(0, 7, 0)
	for name, clocks := range map[string][2]time.Time{
		"the tablet's is behind":              {behind, right},
		"and the origin's is yet to be heard": {behind, unheard},
		"the tablet's is ahead":               {ahead, right},
		"the origin's is behind":              {right, behind},
		"the origin's is ahead":               {right, ahead},
	} {
		for _, before := range []viewing.Bytes{{"2030-03": 60}, {"2029-01": 100}} {
			a := allowanceOf(100, before.Plus(nil))
			a.TurnMonth(clocks[0], unheard)
			a.Spend(1)
			a.TurnMonth(clocks[0], clocks[1])
			require.NoError(t, a.Refusal(), name)
			a.Spend(99 - int(before["2030-03"]))
			require.ErrorIs(t, a.Refusal(), ErrCellularCap, name)
			a.TurnMonth(right, right)
			require.ErrorIs(t, a.Refusal(), ErrCellularCap, "%s, and is put right", name)
			require.EqualValues(t, 100, a.months["2030-03"], name)
			a.TurnMonth(right.AddDate(0, 1, 0), unheard)
			require.NoError(t, a.Refusal(), "%s, and a month has passed", name)
		}
	}
}

func TestAClockThatStaysWrongGetsOneCapInEachMonth(t *testing.T) {
	t.Parallel()
	a := allowanceOf(100, viewing.Bytes{"2029-01": 100})
	for month := range 3 {
		right := time.Date(2030, time.Month(3+month), 9, 0, 0, 0, 0, time.UTC)
		a.TurnMonth(right.AddDate(0, -2, 0), right)
		require.NoError(t, a.Refusal())
		a.Spend(100)
		require.ErrorIs(t, a.Refusal(), ErrCellularCap)
	}
}

func TestTheCapAndTheClaimsBeginAMonthTogether(t *testing.T) {
	t.Parallel()
	a, midnight := allowanceOf(0, viewing.Bytes{}), time.Date(2030, 3, 1, 0, 0, 0, 0, time.UTC)
	for second := -2; second < 2; second++ {
		own := midnight.Add(time.Duration(second) * time.Second)
		a.TurnMonth(own, own.Add(-time.Second))
		a.Spend(1)
	}
	_, claimed := a.Read()
	require.Equal(t, a.months, claimed)
}
