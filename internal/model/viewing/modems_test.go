package viewing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// spendAt claims some bytes on a new meter, and gives what the ledger says of them.
func spendAt(t *testing.T, l *Ledger, after time.Duration, from Sender, meter uint64, bytes int64) Excess {
	claim := &Claim{Meter: meter, Statements: []Statement{{1, []Entry{{Month: MonthOf(today), Bytes: bytes}}}}}
	receipt, err := l.Take(today.Add(after), from, claim, Unpublished{})
	require.NoError(t, err)
	return receipt.Excess
}

func TestAFaultyTabletClaimsNoMoreThanOneSeatCouldSpend(t *testing.T) {
	const lasts = 3600
	for name, c := range map[string]struct {
		from func(second int) Sender
		rate float64
	}{
		"on the move":         {func(s int) Sender { return Sender{Credential: fmt.Sprint("ap/", s/20), Tablet: "bus"} }, SeatRate},
		"from many addresses": {func(s int) Sender { return Sender{Credential: "tablet/bus", Host: fmt.Sprint(s), Tablet: "bus"} }, SeatRate},
		"with no name":        {func(s int) Sender { return Sender{Credential: fmt.Sprint("ap/", s/30)} }, SeatRate},
		"by a stolen site":    {func(s int) Sender { return Sender{Credential: "ap/north", Tablet: fmt.Sprint(s)} }, wayRate},
	} {
		for _, bytes := range []int64{1e8, 3e9, 1e10} {
			l, last := NewLedger(nil), NoExcess
			for second := range lasts {
				last = max(last, spendAt(t, l, time.Duration(second)*time.Second, c.from(second), uint64(second), bytes))
			}
			require.LessOrEqual(t, float64(l.UnsavedBytes()), modemLead+lasts*c.rate, name)
			require.NotEqual(t, NoExcess, last, name)
		}
	}
}

func TestAQuietMonthEarnsATabletNoLargeClaim(t *testing.T) {
	l, from := NewLedger(nil), Sender{Credential: "ap/north", Tablet: "bus"}
	for i := range 30 * 288 {
		require.Equal(t, NoExcess, spendAt(t, l, time.Duration(i)*5*time.Minute, from, uint64(i), 1000))
	}
	require.Equal(t, ExcessOfTablet, spendAt(t, l, 30*day, from, 1<<20, 1e10))
}

func TestATabletIsNotBlamedForOthersAtItsAccessPoint(t *testing.T) {
	l := NewLedger(nil)
	require.Equal(t, NoExcess, spendAt(t, l, 0, Sender{Credential: "ap/north"}, 1, modemLead))
	require.Equal(t, ExcessOfWay, spendAt(t, l, 0, Sender{Credential: "ap/north", Tablet: "sound"}, 2, 1e6))
	require.Equal(t, NoExcess, spendAt(t, l, time.Second, Sender{Credential: "ap/north", Tablet: "sound"}, 2, 1e6))
}

func TestHonestCellularIsOnlyEverDelayed(t *testing.T) {
	for name, c := range map[string]struct {
		tablets int
		// Each spends so many bytes a second for an hour, and has a backlog from an earlier run.
		rate, backlog int64
	}{
		"one seat":                    {1, 1.5e6, 0},
		"forty seats":                 {1, 30e6, 0},
		"a backlog beside new claims": {1, 1e5, 12e9},
		"a credential that is shared": {200, 1e5, 0},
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
					l.NoteSent(today.Add(after+time.Duration(i)*time.Second), Sent{"bus": 300 * c.rate})
				}
				m.CloseAll()
				receipt, err := l.Take(today.Add(after+time.Duration(i)*time.Second), Sender{Credential: "ap/north", Tablet: "bus"}, &m.Claim, Unpublished{})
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
		require.Equal(t, NoExcess, spendAt(t, l, 0, from, 1, 1))
		next := &Claim{Meter: 1, Statements: []Statement{{2, []Entry{{Month: MonthOf(today), Bytes: bytes - 1}}}}}
		receipt, err := l.Take(today.Add(5*longestGap), from, next, Unpublished{})
		require.NoError(t, err)
		require.Equal(t, want, receipt.Excess, bytes)
	}
}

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

func TestTabletsOnOneCredentialCountInFull(t *testing.T) {
	const tablets, each = 100, 3e8 // That is 8 Mbps for five minutes.

	// The names are those that the origin sees, and that the site passes on. An older site passes on none.
	for _, names := range [][2]string{{"fleet", "fleet"}, {"fleet", ""}, {"", ""}} {
		l := NewLedger(nil)
		for i := range tablets {
			after := time.Duration(i) * 3 * time.Second
			l.NoteSent(today.Add(after), Sent{names[0]: each})
			spendAt(t, l, after, Sender{Credential: fmt.Sprint("ap/", i), Tablet: names[1]}, uint64(i), each)
		}
		require.EqualValues(t, tablets*each, l.UnsavedBytes(), names)
	}
}

func TestWhatOthersWereSentLetsAFaultyTabletClaimLittle(t *testing.T) {
	const each, lasts = 1e7, 4 * 3600
	for name, share := range map[string]float64{"faulty": 0, "fleet": sentWorth - 1, "": sentWorth - 1} {
		l := NewLedger(nil)
		for second := range lasts {
			after, site := time.Duration(second)*time.Second, fmt.Sprint("ap/", second/30)
			l.NoteSent(today.Add(after), Sent{"fleet": each})
			require.Equal(t, NoExcess, spendAt(t, l, after, Sender{Credential: "ap/north", Tablet: "fleet"}, uint64(2*second), each))
			spendAt(t, l, after, Sender{Credential: site, Tablet: name}, uint64(2*second+1), 2e9)
		}
		require.LessOrEqual(t, float64(l.UnsavedBytes()-lasts*each), modemLead+lasts*(SeatRate+share*each), name)
	}
}

func TestAMonthOfTrafficEarnsOnlyADaysMargin(t *testing.T) {
	const hourly = 1e9
	l, from := NewLedger(nil), Sender{Credential: "ap/north", Tablet: "fleet"}
	for hour := range 30 * 24 {
		after := time.Duration(hour) * time.Hour
		l.NoteSent(today.Add(after), Sent{"fleet": hourly})
		require.Equal(t, NoExcess, spendAt(t, l, after, from, uint64(hour), hourly))
	}
	require.Equal(t, ExcessOfTablet, spendAt(t, l, 30*day, from, 1<<20, 15*hourly))
}

func TestBytesThatOnlyAnEarlierLeaderKnewOfAreCountedWithinHalfAnHour(t *testing.T) {
	const tablets, each = 300, 3e8
	l, meters := NewLedger(nil), make([]Meter, tablets)
	var spent, counted int64
	for i := range meters { // Each has five minutes in hand as the leader begins.
		meters[i] = NewMeter(uint64(i))
		meters[i].Add(Entry{Month: MonthOf(today), Bytes: each})
		spent += each
	}
	for second := range 1800 {
		at, m := today.Add(time.Duration(second)*time.Second), &meters[second%tablets]
		m.Add(Entry{Month: MonthOf(today), Bytes: each})
		spent += each
		l.NoteSent(at, Sent{"fleet": each})
		m.CloseAll()
		receipt, err := l.Take(at, Sender{Credential: fmt.Sprint("ap/", second), Tablet: "fleet"}, &m.Claim, Unpublished{})
		require.NoError(t, err)
		m.Settle(receipt)
		if batch := l.Batch(at); batch != nil {
			counted += batch.Cellular.Total()
			l.Saved(batch)
		}
	}
	require.Equal(t, spent, counted)
}

func TestAClaimThatMixesTitlesAndCellularIsRefused(t *testing.T) {
	bytes, film := Entry{Month: "2030-03", Bytes: 1}, Entry{Month: "2030-03", Title: "film", Seconds: 4}
	for _, statements := range [][]Statement{{{1, []Entry{bytes, film}}}, {{1, []Entry{film}}, {2, []Entry{bytes}}}} {
		require.ErrorContains(t, (&Claim{Statements: statements}).Check(), "either titles or cellular")
	}
}

func TestTabletsBehindOneAddressCountInFull(t *testing.T) {
	l := NewLedger(nil)
	l.NoteSent(today, Sent{"fleet": 3e10})
	for meter := range uint64(100) {
		require.Equal(t, NoExcess, spendAt(t, l, time.Minute, Sender{Credential: "tablet/fleet", Host: "10.0.0.1", Tablet: "fleet"}, meter, 3e8))
	}
}

// An honest tablet claims minutes after it was sent its bytes, so a faulty one can come first.
func TestATabletWithNoNameGainsNothingByClaimingBeforeTheOthers(t *testing.T) {
	const each, lasts, every = 1e7, 4 * 3600, 300
	l := NewLedger(nil)
	for second := range lasts {
		after := time.Duration(second) * time.Second
		l.NoteSent(today.Add(after), Sent{"fleet": each})
		spendAt(t, l, after, Sender{Credential: fmt.Sprint("ap/", second/30)}, uint64(2*second), 1e8)
		if second%every == every-1 {
			require.Equal(t, NoExcess, spendAt(t, l, after, Sender{Credential: "ap/north", Tablet: "fleet"}, uint64(2*second+1), every*each))
		}
	}
	require.LessOrEqual(t, float64(l.UnsavedBytes()-lasts*each), modemLead+every*each+lasts*(SeatRate+(sentWorth-1)*each))
}

func TestAnAccountIsForgottenOnlyOnceLittleIsLeftToClaim(t *testing.T) {
	const fleet = 60_000
	l, sent := NewLedger(nil), Sent{"away": 1e11}
	for i := range fleet {
		sent[fmt.Sprint(i)] = leastSent
	}
	l.NoteSent(today, sent)
	require.Equal(t, NoExcess, spendAt(t, l, day, Sender{Credential: "tablet/bus", Host: "10.0.0.1", Tablet: "bus"}, 1, 1))
	l.Saved(l.Batch(today.Add(day)))
	require.Less(t, len(l.modems), 10)
	require.Equal(t, NoExcess, spendAt(t, l, day, Sender{Credential: "tablet/away", Host: "10.0.0.2", Tablet: "away"}, 2, 3e10))
}

func TestTheFleetsDebtLeavesATabletWithNoNameWhatTimeEarns(t *testing.T) {
	l, stranger := NewLedger(nil), Sender{Host: "10.0.0.1"}
	l.NoteSent(today, Sent{"fleet": 1e11})
	require.Equal(t, NoExcess, spendAt(t, l, 0, stranger, 1, 1e11))
	require.Equal(t, NoExcess, spendAt(t, l, 0, Sender{Credential: "tablet/fleet", Host: "10.0.0.2", Tablet: "fleet"}, 2, 1e11))
	require.Equal(t, NoExcess, spendAt(t, l, 0, stranger, 3, modemLead))
	require.Equal(t, ExcessOfTablet, spendAt(t, l, 0, stranger, 4, 1))
}

func TestWhatStrangersWereSentIsCountedOnce(t *testing.T) {
	const most = modemLead + sentWorth*1e10
	l, stranger := NewLedger(nil), Sender{Host: "10.0.0.1"}
	l.NoteSent(today, Sent{"": 1e10})
	require.Equal(t, NoExcess, spendAt(t, l, 0, stranger, 1, most))
	require.Equal(t, ExcessOfTablet, spendAt(t, l, 0, stranger, 2, 1))
}

func TestAMonthOfMadeUpClaimsAddsUnderSeventyGigabytes(t *testing.T) {
	for name, from := range map[string]func(claim int) Sender{
		"a faulty tablet":  func(n int) Sender { return Sender{Credential: fmt.Sprint("ap/", n%50), Tablet: "bus"} },
		"one with no name": func(int) Sender { return Sender{Host: "10.0.0.1"} },
		"a stolen site":    func(n int) Sender { return Sender{Credential: "ap/north", Tablet: fmt.Sprint(n)} },
	} {
		for _, every := range []time.Duration{20 * time.Minute, 2 * modemsKept} {
			l, counted := NewLedger(nil), int64(0)
			for n := range int(30 * day / every) {
				after := time.Duration(n) * every
				spendAt(t, l, after, from(n), uint64(n), 3e9)
				if batch := l.Batch(today.Add(after + every - time.Second)); batch != nil {
					counted += batch.Cellular.Total()
					l.Saved(batch)
				}
			}
			require.Less(t, counted, int64(70e9), name)
		}
	}
}

func TestAnAccessPointThatHasBroughtTooMuchStillBringsWhatWasSent(t *testing.T) {
	l := NewLedger(nil)
	for n := range 60 {
		spendAt(t, l, time.Duration(n)*time.Minute, Sender{Credential: "ap/north", Tablet: fmt.Sprint(n)}, uint64(n), 1e9)
	}
	from := Sender{Credential: "ap/north", Tablet: "sound"}
	require.Equal(t, ExcessOfWay, spendAt(t, l, time.Hour, from, 100, 1e9))
	l.NoteSent(today.Add(time.Hour), Sent{"sound": 1e9})
	require.Equal(t, NoExcess, spendAt(t, l, time.Hour, from, 100, 1e9))
}
