package origin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// restoredPastARevocation gives an origin whose backup is from before its one operator was revoked, and a node's
// list from after that. The key that signed the list has been retired.
func restoredPastARevocation(t *testing.T) (w *credentialWorld, list []byte) {
	w = newCredentialWorld(t, 0)
	ana := originapi.Subject{Role: trust.RoleOperator, Name: "ana"}
	w.enrol(ana)
	w.backUp()
	require.NoError(t, w.Operator.Revoke(t.Context(), ana))
	list, err := os.ReadFile(filepath.Join(w.Configs[0].Dir, "withheld"))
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
	for _, name := range []string{"withheld", "withheld.copy"} {
		require.NoError(w.t, os.WriteFile(filepath.Join(w.Configs[node].Dir, name), list, 0o600))
	}
	w.Start(node)
	w.AwaitReady(node)
}

func TestAServingNodesOldFolderBringsBackNoRevocationOfALeakedKey(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w, thiefs := restoredPastARevocation(t)
		server, _ := w.AddServer()
		w.restartWithList(server, thiefs)
		require.NoError(t, w.request(w.issued[0]))
	})
}

func TestAListThatIsCopiedIntoARestoredFolderHoldsAfterARotation(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w, copied := restoredPastARevocation(t)
		w.restartWithList(0, copied)
		require.Equal(t, http.StatusForbidden, wire.Status(w.request(w.issued[0])))
	})
}

func TestACopiedListThatCannotBeUsedIsNotGivenUp(t *testing.T) {
	for name, spoil := range map[string]func(path string, list []byte) error{
		"unreadable": func(path string, _ []byte) error { return os.Symlink(".", path) },
		"cut short":  func(path string, list []byte) error { return os.WriteFile(path, list[:len(list)/2], 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c, saved := origintest.Start(t, 1, nil), t.TempDir()
				save(t, c, saved)
				revoked := c.Client(c.Credential(trust.RoleOperator, "eve"), 0)
				require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleOperator, Name: "eve"}))
				c.Stop(0)
				list, err := os.ReadFile(filepath.Join(c.Configs[0].Dir, "withheld"))
				require.NoError(t, err)
				c.Configs[0].Dir = t.TempDir()
				_, err = origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
				require.NoError(t, err)
				path := filepath.Join(c.Configs[0].Dir, "withheld")
				require.NoError(t, spoil(path, list))

				c.Start(0)
				defer c.Stop(0)
				c.Await(func() error {
					err := c.Ready(0)
					require.Error(t, err, "it serves without the list")
					if strings.Contains(err.Error(), path) {
						return nil
					}
					return err
				})
				require.NoError(t, durable.WriteFile(path, list, 0o600))
				c.AwaitReady(0)
				_, err = revoked.Titles(t.Context())
				require.ErrorContains(t, err, "revoked")
			})
		})
	}
}

func TestANodeThatHasServedSinceARestoreDoesWithoutItsDamagedFiles(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		save(t, c, saved)
		c.Stop(0)
		c.Configs[0].Dir = t.TempDir()
		_, err := origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		c.StartAll()
		revoked := c.Client(c.Credential(trust.RoleOperator, "eve"), 0)
		require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleOperator, Name: "eve"}))
		c.Stop(0)
		for _, name := range []string{"committed", "withheld", "withheld.copy"} {
			require.NoError(t, os.WriteFile(filepath.Join(c.Configs[0].Dir, name), []byte("damage"), 0o600))
		}
		c.StartAll()
		_, err = revoked.Titles(t.Context())
		require.ErrorContains(t, err, "revoked")
	})
}
