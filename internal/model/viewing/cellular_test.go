package viewing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachByteCountsOnceAndInOneMonth(t *testing.T) {
	meter, l := NewMeter(7), NewLedger(nil)
	var copies []*Meter
	for _, month := range []string{"2030-02", "2030-02", "2030-03", "1970-01", "2031-01"} {
		meter.Add(Entry{Month: month, Bytes: 1000})
		copies = append(copies, meter.Clone())
	}
	for _, i := range []int{0, 2, 1, 4, 4, 3} {
		copies[i].CloseAll()
		require.NoError(t, copies[i].Claim.Check())
		_, err := l.Take(today, Sender{Credential: "tablet/bus"}, &copies[i].Claim, Unpublished{})
		require.NoError(t, err)
	}
	l.Unsaved(l.Batch(today))
	batch := l.Batch(today)
	require.Equal(t, Bytes{"2030-02": 2000, "2030-03": 3000}, batch.Cellular)
	require.Empty(t, batch.Months)
}

func TestBytesThatNoMeterCountsAreRefusedOrWait(t *testing.T) {
	claim := func(e Entry) *Claim { return &Claim{Meter: 7, Statements: []Statement{{1, []Entry{e}}}} }
	for _, e := range []Entry{{Month: "2030-03", Bytes: -1}, {Month: "2030-03", Bytes: mostBytes + 1}, {Month: "2030-03", Title: "a", Bytes: 1}, {Bytes: 1}} {
		require.Error(t, claim(e).Check(), e)
	}
	l := NewLedger(nil)
	_, err := l.Take(today, Sender{Credential: "tablet/bus"}, claim(Entry{Month: "2030-03", Bytes: mostBytes}), Unpublished{})
	require.NoError(t, err)
	require.Zero(t, l.UnsavedBytes())
}
