package tablet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCellularThatWasSpentBeforeTheClockWasSetCounts(t *testing.T) {
	t.Parallel()
	a := allowance{limit: 100, month: noMonth, months: map[string]int64{"2030-02": 50}, save: func(map[string]int64) error { return nil }}
	a.turnMonth(time.Unix(600, 0))
	a.spend(60)
	require.ErrorIs(t, a.refusal(), ErrCellularCap, "it may still be February")
	a.turnMonth(time.Date(2030, 3, 1, 0, 0, 0, 0, time.UTC))
	require.NoError(t, a.refusal())
	a.spend(40)
	require.ErrorIs(t, a.refusal(), ErrCellularCap)
}
