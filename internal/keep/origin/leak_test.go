package origin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// restoredPastARevocation gives an origin whose backup is from before its one operator was revoked, and a node's
// list from after that. The key that signed the list has been retired.
func restoredPastARevocation(t *testing.T) (w *credentialWorld, list []byte) {
	w = newCredentialWorld(t, 0)
	ana := originapi.Subject{Role: trust.RoleOperator, Name: "ana"}
	w.enrol(ana)
	w.backUp()
	require.NoError(t, w.Operator.Revoke(t.Context(), ana))
	list, err := os.ReadFile(filepath.Join(w.Configs[0].Dir, "revocations"))
	require.NoError(t, err)
	for range 3 {
		_, err := w.folder.Advance()
		require.NoError(t, err)
	}
	w.restore()
	return w, list
}

func (w *credentialWorld) restartWithList(node int, list []byte) {
	w.Stop(node)
	require.NoError(w.t, os.WriteFile(filepath.Join(w.Configs[node].Dir, "revocations"), list, 0o600))
	w.Start(node)
	w.AwaitReady(node)
}

func TestAServingNodesOldFolderBringsBackNoRevocationOfALeakedKey(t *testing.T) {
	t.Parallel()
	w, thiefs := restoredPastARevocation(t)
	server, _ := w.AddServer()
	w.restartWithList(server, thiefs)
	require.NoError(t, w.request(w.issued[0]))
}

func TestAListThatIsCopiedIntoARestoredFolderHoldsAfterARotation(t *testing.T) {
	t.Parallel()
	w, copied := restoredPastARevocation(t)
	w.restartWithList(0, copied)
	require.Equal(t, http.StatusForbidden, wire.Status(w.request(w.issued[0])))
}
