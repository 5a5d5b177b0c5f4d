package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

func TestANodesOldFolderBringsBackNoRevocationOfALeakedKey(t *testing.T) {
	t.Parallel()
	w := newCredentialWorld(t, 0)
	victim := originapi.Subject{Role: trust.RoleOperator, Name: "ana"}
	w.enrol(victim)
	w.backUp()
	require.NoError(t, w.Operator.Revoke(t.Context(), victim))
	thiefs, err := os.ReadFile(filepath.Join(w.Configs[0].Dir, "revocations"))
	require.NoError(t, err)
	for range 3 {
		_, err := w.folder.Advance()
		require.NoError(t, err)
	}
	w.restore()

	w.Stop(0)
	require.NoError(t, os.WriteFile(filepath.Join(w.Configs[0].Dir, "revocations"), thiefs, 0o600))
	w.start()
	w.try(w.issued[0])
}
