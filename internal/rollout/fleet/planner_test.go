package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALongPlanRestsForARepairAndEndsWithItsUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, endTerm := context.WithCancel(t.Context())
		p, wanted := &planner{tenure: &tenure{ctx: ctx}}, func() bool { return true }
		began := time.Now()
		p.urgent.Add(1)
		time.AfterFunc(time.Minute, func() { p.urgent.Add(-1) })
		require.NoError(t, p.proceed(wanted))
		require.InDelta(t, time.Minute, time.Since(began), float64(stepEvery))

		require.ErrorIs(t, p.proceed(func() bool { return false }), errUnwanted)
		endTerm()
		require.ErrorIs(t, p.proceed(wanted), errNoLeader)
	})
}
