package viewing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// spendAt claims some bytes on a new meter, and gives what the ledger says of them.
func spendAt(t *testing.T, l *Ledger, after time.Duration, from Sender, meter uint64, seats int, bytes int64) Excess {
	claim := &Claim{Meter: meter, Seats: seats, Statements: []Statement{{1, []Entry{{Month: MonthOf(today), Bytes: bytes}}}}}
	receipt, err := l.Take(today.Add(after), from, claim, Unpublished{})
	require.NoError(t, err)
	return receipt.Excess
}

func TestAFaultyTabletClaimsNoMoreThanItsSeatsCouldSpend(t *testing.T) {
	const lasts = 3600
	for name, c := range map[string]struct {
		from  func(second int) Sender
		seats int
		rate  float64
	}{
		"on the move":            {func(s int) Sender { return Sender{Credential: fmt.Sprint("ap/", s/20), Tablet: "bus"} }, 0, SeatRate},
		"with four seats":        {func(int) Sender { return Sender{Credential: "ap/north", Tablet: "bus", Vehicles: 1} }, 4, 4 * SeatRate},
		"with made-up seats":     {func(s int) Sender { return Sender{Credential: "tablet/bus", Host: fmt.Sprint(s), Tablet: "bus"} }, 9999, modemRate},
		"by a shared credential": {func(int) Sender { return Sender{Credential: "tablet/first", Host: "10.0.0.1"} }, 1, modemRate},
		"by a stolen site":       {func(s int) Sender { return Sender{Credential: "ap/north", Tablet: fmt.Sprint(s)} }, 1, modemRate},
	} {
		for _, bytes := range []int64{1e8, 3e9, 1e10} {
			l, last := NewLedger(nil), NoExcess
			for second := range lasts {
				last = max(last, spendAt(t, l, time.Duration(second)*time.Second, c.from(second), uint64(second), c.seats, bytes))
			}
			require.LessOrEqual(t, float64(l.UnsavedBytes()), modemLead+lasts*c.rate, name)
			require.NotEqual(t, NoExcess, last, name)
		}
	}
}

func TestAQuietMonthEarnsATabletNoLargeClaim(t *testing.T) {
	l, from := NewLedger(nil), Sender{Credential: "ap/north", Tablet: "bus"}
	for i := range 30 * 288 {
		require.Equal(t, NoExcess, spendAt(t, l, time.Duration(i)*5*time.Minute, from, uint64(i), 1, 1000))
	}
	require.Equal(t, ExcessOfTablet, spendAt(t, l, 30*day, from, 1<<20, 1, 1e10))
}

func TestATabletIsNotBlamedForOthersAtItsAccessPoint(t *testing.T) {
	l := NewLedger(nil)
	require.Equal(t, NoExcess, spendAt(t, l, 0, Sender{Credential: "ap/north"}, 1, 1, modemLead))
	require.Equal(t, ExcessOfWay, spendAt(t, l, 0, Sender{Credential: "ap/north", Tablet: "sound"}, 2, 1, 1e6))
	require.Equal(t, NoExcess, spendAt(t, l, time.Second, Sender{Credential: "ap/north", Tablet: "sound"}, 2, 1, 1e6))
}

func TestHonestCellularIsOnlyEverDelayed(t *testing.T) {
	for name, c := range map[string]struct {
		tablets, vehicles, seats int
		// Each spends so many bytes a second for an hour, and has a backlog from an earlier run.
		rate, backlog int64
	}{
		"one seat":                    {1, 1, 1, 1.5e6, 0},
		"forty seats":                 {1, 1, 40, 30e6, 0},
		"a backlog beside new claims": {1, 1, 1, 1e5, 12e9},
		"a credential that is shared": {200, 200, 1, 1e5, 0},
	} {
		l, meters, spent := NewLedger(nil), make([]Meter, c.tablets+1), c.backlog
		for i := range meters {
			meters[i] = NewMeter(uint64(i))
		}
		if c.backlog > 0 {
			meters[0].Add(Entry{Month: MonthOf(today), Bytes: c.backlog})
		}
		var counted int64
		for after := time.Duration(0); after < 75*time.Minute; after += 5 * time.Minute {
			for i := range meters {
				m := &meters[i]
				if i > 0 && after < time.Hour {
					m.Add(Entry{Month: MonthOf(today), Bytes: 300 * c.rate})
					spent += 300 * c.rate
				}
				m.CloseAll()
				m.Claim.Seats = c.seats
				receipt, err := l.Take(today.Add(after+time.Duration(i)*time.Second), Sender{Credential: "ap/north", Tablet: "bus", Vehicles: c.vehicles}, &m.Claim, Unpublished{})
				require.NoError(t, err)
				m.Settle(receipt)
			}
			if batch := l.Batch(today.Add(after)); batch != nil {
				counted += batch.Cellular.Total()
				l.Saved(batch)
			}
		}
		require.Equal(t, spent, counted, name)
	}
}

func TestALongSilenceEarnsATabletNoMoreThanAShortOne(t *testing.T) {
	const earned = modemLead + SeatRate*int64(longestGap/time.Second)
	for bytes, want := range map[int64]Excess{earned: NoExcess, earned + 1e6: ExcessOfTablet} {
		l, from := NewLedger(nil), Sender{Credential: "ap/north", Tablet: "bus"}
		require.Equal(t, NoExcess, spendAt(t, l, 0, from, 1, 1, 1))
		next := &Claim{Meter: 1, Statements: []Statement{{2, []Entry{{Month: MonthOf(today), Bytes: bytes - 1}}}}}
		receipt, err := l.Take(today.Add(5*longestGap), from, next, Unpublished{})
		require.NoError(t, err)
		require.Equal(t, want, receipt.Excess, bytes)
	}
}

// It is on the shared credential, so only its meter shows that the claims are one tablet's.
func TestAnUnnamedTabletGainsNothingByMoving(t *testing.T) {
	const sites, apart = 120, 30
	l, m := NewLedger(nil), NewMeter(1)
	var counted int64
	for site := range sites {
		now := today.Add(time.Duration(site) * apart * time.Second)
		m.Add(Entry{Month: MonthOf(today), Bytes: 1e9})
		m.CloseAll()
		receipt, err := l.Take(now, Sender{Credential: fmt.Sprint("ap/", site)}, &m.Claim, Unpublished{})
		require.NoError(t, err)
		m.Settle(receipt)
		if batch := l.Batch(now); batch != nil {
			counted += batch.Cellular.Total()
			l.Saved(batch)
		}
	}
	require.Positive(t, counted)
	require.LessOrEqual(t, float64(counted), modemLead+sites*apart*SeatRate)
}
