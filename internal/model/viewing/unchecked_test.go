package viewing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMarksThatComeBackTakeOutJustWhatWasRepeated(t *testing.T) {
	meter := NewMeter(7)
	send := func(l *Ledger, bytes int64) *Batch {
		meter.Add(Entry{Month: "2030-03", Bytes: bytes})
		restarted := meter.Clone()
		restarted.CloseAll()
		_, err := l.Take(today, Sender{Credential: "tablet/bus"}, &restarted.Claim, Unpublished{})
		require.NoError(t, err)
		return l.Batch(today)
	}
	lost := send(NewLedger(nil), 1000)
	without := NewLedger(nil)
	without.DoWithout(&Unchecked{})
	again := send(without, 500)
	require.EqualValues(t, 1500, again.Cellular.Total())

	next := NewLedger(again.Marks)
	next.DoWithout(again.Unchecked)
	next.TakeBack(lost.Marks)
	next.TakeBack(lost.Marks)
	mended := next.Batch(today)
	require.Equal(t, Bytes{"2030-03": 1500}, lost.Cellular.Plus(again.Cellular).Plus(mended.Cellular))
	require.Nil(t, mended.Unchecked)
}

func TestWithoutMarksOnlyTimeThatCouldBeARepeatIsUnsure(t *testing.T) {
	l, nextMonth := NewLedger(nil), today.AddDate(0, 1, 0)
	l.DoWithout(&Unchecked{})
	watch := func(at time.Time, meter, number uint64) *Batch {
		statement := Statement{number, []Entry{{Month: MonthOf(at), Title: "film", Seconds: 4}}}
		_, err := l.Take(at, Sender{Credential: "tablet/bus"}, &Claim{Meter: meter, Statements: []Statement{statement}}, Unpublished{})
		require.NoError(t, err)
		batch := l.Batch(at)
		l.Saved(batch)
		return batch
	}
	watch(today, 7, 1)
	watch(today, 7, 2)
	watch(nextMonth, 8, 1)
	require.Equal(t, map[string]Seconds{"2030-03": {"film": 4}}, l.Unsure())

	l.DoWithout(&Unchecked{Statements: make([]Taken, mostUnchecked)})
	require.Equal(t, map[string]Seconds{"?/2030-03": {"unsure/2030-03 film": 4}}, watch(today, 9, 1).Months, "one that can't be kept to check")
}
