package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/trust"
)

func TestATabletKeepsARevocationThatARestoreUndid(t *testing.T) {
	stolen := trust.Identity{Role: trust.RoleAP, Name: "stolen", Serial: "1"}
	list := func(era uint32, serial string) *trust.RevocationList {
		now := trust.ListVersion{Era: era, Revision: 9}
		return &trust.RevocationList{
			Version: now, Only: map[string]string{stolen.Subject(): serial}, Since: map[string]trust.ListVersion{stolen.Subject(): now},
		}
	}
	var tablet Tablet
	tablet.takeRevocations(t.Context(), list(1, ""))
	tablet.takeRevocations(t.Context(), &trust.RevocationList{Version: trust.ListVersion{Era: 2}})
	require.True(t, tablet.revoked.Revoked(stolen))

	tablet.takeRevocations(t.Context(), list(2, "2"))
	require.True(t, tablet.revoked.Revoked(stolen))
	stolen.Serial = "2"
	require.False(t, tablet.revoked.Revoked(stolen), "it was enrolled anew")
}
