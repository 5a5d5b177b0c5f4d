package fleet_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

// awaitShutOut returns once the origin refuses a credential.
func (c *cabinet) awaitShutOut(stolen *trust.Bundle) {
	origin := c.Client(stolen, 0)
	require.Eventually(c.t, func() bool {
		_, err := origin.Blob(c.t.Context(), title.Hash{})
		return wire.Status(err) == http.StatusForbidden
	}, origintest.Patience, 50*time.Millisecond)
}

func TestASiteThatARestoreForgotHandsBackRevocationsAndHearsNewOnes(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.add("first")
	saved := c.backUp()
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	stolen := c.revokeTablet("stolen")

	c.restore(saved)
	c.awaitShutOut(stolen)
	require.ErrorContains(t, c.refusal(c.revokeTablet("later")), "revoked")
	c.awaitReadiness("is not registered")
}

func TestAnAccessPointPassesOnWhatATabletHandsBack(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.add("north")
	c.restore(c.backUp())
	c.start(c.token("north"))
	c.awaitReadiness(ready)
	stolen := c.Credential(trust.RoleAP, "stolen")
	var news fleetapi.News
	require.NoError(t, c.Client(stolen, 0).Call(t.Context(), wire.CBOR, http.MethodPost, fleetapi.PathAccess, withheld.Version{}, &news))
	undone := withholdtest.New(c.Authority, news.Passes.Lineage).Revoke(stolen.Subject(), "")
	tablet, err := c.Authority.TabletBundle("bus")
	require.NoError(t, err)
	address, _ := c.address.Load().(string)

	require.NoError(t, c.visit(address, tablet).Return(t.Context(), originapi.Return{Parts: undone}))
	_, err = c.Client(stolen, 0).Blob(t.Context(), title.Hash{})
	require.Equal(t, http.StatusForbidden, wire.Status(err))
}

func TestASiteThatARestoredOriginRefusesHandsBackRevocationsAndHearsNewOnes(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	saved := c.backUp()
	later := c.enrolAnew("north")
	c.start(later)
	c.awaitReadiness(ready)
	stolen := c.revokeTablet("stolen")

	c.restore(saved)
	c.awaitShutOut(stolen)
	require.ErrorContains(t, c.refusal(c.revokeTablet("later")), "revoked")
	c.awaitReadiness(ready)
}

func TestASiteThatIsRevokedStillHearsOfRevocations(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleAP, Name: "north"}))
	c.awaitReadiness("needs a new --token")
	require.ErrorContains(t, c.refusal(c.revokeTablet("later")), "revoked")
	c.awaitReadiness("needs a new --token")
}

func TestASiteThatWasNeverRegisteredHearsOfRevocations(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	tokens, err := c.Operator.Tokens(t.Context(), trust.RoleAP, []string{"north"})
	require.NoError(t, err)
	c.start(tokens[0])
	c.awaitReadiness("is not registered")
	require.ErrorContains(t, c.refusal(c.revokeTablet("stolen")), "revoked")
}
