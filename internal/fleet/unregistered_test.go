package fleet_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/origin/origintest"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

func TestASiteThatARestoreForgotHandsBackRevocationsAndHearsNewOnes(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.add("first")
	saved := c.backUp()
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	stolen := c.revokeTablet("stolen")

	c.restore(saved)
	origin := c.Client(stolen, 0)
	require.Eventually(t, func() bool {
		_, err := origin.Blob(t.Context(), title.Hash{})
		return wire.Status(err) == http.StatusForbidden
	}, origintest.Patience, 50*time.Millisecond)
	require.ErrorContains(t, c.refusal(c.revokeTablet("later")), "revoked")
	c.awaitReadiness("is not registered")
}
