package origin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestACommandForSeveralTitlesUndoesNoChangeSinceItBegan(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, ctx := origintest.Start(t, 1, nil), t.Context()
		stateOf := func(name string) any {
			entry, err := c.Operator.Title(ctx, name)
			require.NoError(t, err)
			return entry.State
		}
		publish(c, "quay", 1)
		publish(c, "harbour", 2)

		// This comes first, since a purge may delete an upload that is not yet committed.
		err := c.Operator.WithdrawEach(ctx, []string{"quay", "market"}, func(string, originapi.Title) { publish(c, "market", 3) })
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(err))
		require.EqualValues(t, originapi.Live, stateOf("market"))

		err = c.Operator.PurgeEach(ctx, []string{"quay", "harbour"}, false, func(string, originapi.Title) {
			_, err := c.Operator.Withdraw(ctx, "harbour")
			require.NoError(t, err)
		})
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(err))
		require.EqualValues(t, originapi.Withdrawn, stateOf("harbour"))

		require.NoError(t, c.Operator.PurgeEach(ctx, []string{"market", "harbour", "market"}, false, func(string, originapi.Title) {}), "its own changes don't count")
		require.EqualValues(t, originapi.Unknown, stateOf("harbour"))
	})
}
