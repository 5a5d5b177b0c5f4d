package viewing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const day = 24 * time.Hour

func claimOf(meter uint64, watched time.Duration) *Claim {
	return &Claim{Meter: meter, Statements: []Statement{{1, []Entry{{Month: MonthOf(today), Title: "a", Seconds: watched.Seconds()}}}}}
}

// take sends a claim, has it saved, and gives the time that it added.
func take(t *testing.T, l *Ledger, after time.Duration, sender string, c *Claim) (added time.Duration) {
	_, err := l.Take(today.Add(after), Sender{Credential: sender}, c, Unpublished{})
	require.NoError(t, err)
	batch := l.Batch(today.Add(after))
	if batch == nil {
		return 0
	}
	l.Saved(batch)
	return time.Duration(batch.Months[MonthOf(today)]["a"] * float64(time.Second))
}

func TestNoMoreIsCountedThanCouldHaveBeenWatched(t *testing.T) {
	l := NewLedger(nil)
	require.Zero(t, take(t, l, 0, "tablet/stolen", claimOf(0, 31*day)))
	require.Zero(t, take(t, l, time.Hour, "ap/north", claimOf(0, 31*day)), "by another way")

	var added time.Duration
	for meter := range uint64(1000) {
		added += take(t, l, time.Hour, "tablet/stolen", claimOf(1+meter, 5*time.Hour))
	}
	require.Less(t, added, day, "under many meters")
	require.Equal(t, time.Hour, take(t, l, time.Hour, "tablet/sound", claimOf(2000, time.Hour)))
}

func TestWeeksOfflineAreCountedAtOnceForAMeterThatWasKnownBefore(t *testing.T) {
	l := NewLedger(Marks{7: {Day: dayOf(today) - 21}})
	require.Equal(t, 40*day, take(t, l, 0, "ap/north", claimOf(7, 40*day)))
}

func TestAWaitOutlastsItsLeader(t *testing.T) {
	l := NewLedger(nil)
	require.Zero(t, take(t, l, 0, "ap/north", claimOf(7, 30*day)))
	take(t, l, 0, "ap/north", claimOf(8, time.Minute))
	require.Equal(t, 30*day, take(t, NewLedger(l.saved), 2*day, "ap/north", claimOf(7, 30*day)))
}

func TestHonestViewingIsOnlyEverDelayed(t *testing.T) {
	for name, fleet := range map[string]struct {
		tablets int
		// Each has watched so much when the origin first hears of it, and goes on at this rate for an hour.
		before time.Duration
		rate   float64
		within time.Duration
	}{
		"offline for weeks":             {1, 200 * time.Hour, 1, 4 * time.Hour},
		"thirty players":                {1, 0, 30, 70 * time.Minute},
		"a player at 500 times":         {1, 0, 500, 9 * time.Hour},
		"a depot comes back":            {50, 20 * time.Hour, 0, 3 * time.Hour},
		"a fleet shares one credential": {2000, 0, 1, 5 * time.Hour},
	} {
		const step = 5 * time.Minute
		l, meters := NewLedger(nil), make([]Meter, fleet.tablets)
		var watched, counted float64
		for after := time.Duration(0); after < fleet.within; after += step {
			for i := range meters {
				m, seconds := &meters[i], fleet.rate*step.Seconds()
				if after == 0 {
					m.Claim.Meter, seconds = uint64(i), seconds+fleet.before.Seconds()
				}
				if after < time.Hour && seconds > 0 {
					m.Add(Entry{Month: MonthOf(today), Title: "a", Seconds: seconds})
					watched += seconds
				}
				m.Close()
				receipt, err := l.Take(today.Add(after+step*time.Duration(i)/time.Duration(len(meters))), Sender{Credential: "tablet/first"}, &m.Claim, Unpublished{})
				require.NoError(t, err)
				m.Settle(receipt)
			}
			if batch := l.Batch(today); batch != nil {
				counted += batch.Months[MonthOf(today)]["a"]
				l.Saved(batch)
			}
		}
		require.InDelta(t, watched, counted, 1, name)
	}
}
