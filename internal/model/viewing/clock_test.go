package viewing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOriginsWrongClockRepeatsNothing(t *testing.T) {
	unset, l := time.Unix(600, 0), NewLedger(nil)
	take := func(now time.Time, meter uint64) {
		_, err := l.Take(now, Sender{Credential: "tablet/bus"}, &Claim{Meter: meter, Statements: []Statement{{1, []Entry{{Month: "2030-03", Title: "a", Seconds: 4}}}}}, Unpublished{})
		require.NoError(t, err)
	}
	take(unset, 1)
	require.Equal(t, map[string]Seconds{"2030-03": {"a": 4}}, l.Batch(unset).Months)
	take(today, 2)
	l.Batch(today.AddDate(2, 0, 0))
	take(today, 1)
	take(today, 2)
	require.Nil(t, l.Batch(today))

	_, err := l.Take(unset, Sender{Credential: "tablet/bus"}, &Claim{Meter: 3, Statements: []Statement{{1, []Entry{{Month: "1970-01", Title: "a", Seconds: 4}}}}}, Unpublished{})
	require.ErrorIs(t, err, errNoClock)
}
