package viewing

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// filedUnder has a ledger count a new meter's 4 s, and gives the month that it chose, and its marks.
func filedUnder(t *testing.T, l *Ledger, now time.Time, named string) (string, Marks) {
	meter := uint64(len(l.counted))
	_, err := l.Take(now, "tablet/"+now.String(), &Claim{meter, []Statement{{1, []Entry{{named, "a", 4}}}}})
	require.NoError(t, err)
	batch := l.Batch(now)
	require.Len(t, batch.Months, 1)
	return slices.Collect(maps.Keys(batch.Months))[0], batch.Marks
}

func TestAnOriginsClockThatLeapsMovesNoViewingToAnotherMonth(t *testing.T) {
	for _, wrong := range []time.Time{today.AddDate(0, -2, 0), today.AddDate(3, 0, 0)} {
		running := NewLedger(nil)
		_, marks := filedUnder(t, running, today, "2030-03")
		for _, l := range []*Ledger{running, NewLedger(marks)} {
			for range 2 {
				month, _ := filedUnder(t, l, wrong, "2030-03")
				require.Equal(t, "2030-03", month)
			}
		}
	}
}

func TestATabletsWrongClockMovesNoViewingToAnotherMonth(t *testing.T) {
	l := NewLedger(nil)
	for before := 20; before > 0; before-- {
		filedUnder(t, l, today.AddDate(0, -before, 0), MonthOf(today.AddDate(0, -before, 0)))
	}
	for _, wrong := range []string{"1970-01", "2028-09", "2030-04"} {
		month, _ := filedUnder(t, l, today, wrong)
		require.Equal(t, "2030-03", month)
	}
}
