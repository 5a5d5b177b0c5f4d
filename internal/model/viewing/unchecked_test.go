package viewing

import (
	"testing"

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
