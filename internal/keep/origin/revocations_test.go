package origin_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// They come back in the form that the devices of aa21c153 have.
func TestRevocationsThatARestoreUndidAreReinstated(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var host atomic.Pointer[origin.Host]
		c := origintest.Start(t, 1, func(_ context.Context, mounted *origin.Host) (func(context.Context) error, error) {
			host.Store(mounted)
			return func(context.Context) error { return nil }, nil
		})
		ctx, dir := t.Context(), t.TempDir()
		enrol := func(name string) *trust.Credential {
			tokens, err := c.Operator.Tokens(ctx, trust.RoleAP, []string{name})
			require.NoError(t, err)
			credential, err := c.Operator.Enrol(ctx, c.Authority.Bundle.Public(), tokens[0])
			require.NoError(t, err)
			return credential
		}
		revoke := func(name string) {
			require.NoError(t, c.Operator.Revoke(ctx, originapi.Subject{Role: trust.RoleAP, Name: name}))
		}
		getsIn := func(credential *trust.Credential) bool {
			_, err := c.Operator.Titles(ctx) // This brings the node's mirror up to date.
			require.NoError(t, err)
			_, err = c.Client(credential, 0).Blob(ctx, title.Hash{})
			return wire.Status(err) != http.StatusForbidden
		}
		restore := func() {
			c.Configs[0].Dir += "-restored"
			_, err := origin.Restore(ctx, dir, c.Configs[0].Storage, c.Authority.Bundle)
			require.NoError(t, err)
		}
		stolen, replaced := enrol("stolen"), enrol("replaced")
		_, err := backup.Save(ctx, c.Operator, c.Authority.Bundle, dir)
		require.NoError(t, err)
		forgotten := enrol("forgotten")
		for _, name := range []string{"stolen", "replaced", "forgotten"} {
			revoke(name)
		}
		earlier := host.Load().RevocationsAfter(trust.ListVersion{})
		replacement := enrol("replaced")
		require.True(t, getsIn(replacement))
		later := host.Load().RevocationsAfter(trust.ListVersion{})

		c.Stop(0)
		restore()
		c.StartAll()
		anew := enrol("forgotten")
		forged := trust.RevocationList{Version: later.Version, Only: map[string]string{"ap/stolen": ""}, Seal: later.Seal}
		require.ErrorContains(t, c.Operator.Reinstate(ctx, &forged), "signature")
		require.True(t, getsIn(stolen))
		// A tablet has only the notice. The earlier list must not undo the later.
		for _, list := range []*trust.RevocationList{{Notice: later.Notice}, earlier, later} {
			require.NoError(t, c.Client(c.Authority.Bundle).Reinstate(ctx, list))
			for credential, want := range map[*trust.Credential]bool{stolen: false, replaced: false, forgotten: false, replacement: true, anew: true} {
				require.Equal(t, want, getsIn(credential), credential.Subject())
			}
		}
		merged := host.Load().RevocationsAfter(trust.ListVersion{})
		for subject, since := range later.Since {
			require.False(t, merged.Since[subject].Less(since), "a device would still owe %s", subject)
		}

		// The same backup is restored again, beside a surviving node's file.
		awaitStored(c, 0, aim{files: "withheld", text: "ap/stolen"})
		c.Stop(0)
		surviving, err := os.ReadFile(filepath.Join(c.Configs[0].Dir, "withheld"))
		require.NoError(t, err)
		time.Sleep(time.Second) // Eras are counted in seconds.
		restore()
		require.NoError(t, os.WriteFile(filepath.Join(c.Configs[0].Dir, "withheld"), surviving, 0o600))
		c.StartAll()
		require.False(t, getsIn(stolen))
		require.True(t, getsIn(replacement))
	})
}

func TestANodeWithDamagedRevocationsLetsNobodyInUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c, ctx := origintest.Start(t, 3, nil), t.Context()
	require.NoError(t, c.Operator.Revoke(ctx, originapi.Subject{Role: trust.RoleOperator, Name: "gone"}))
	saved := aim{files: "withheld", text: "gone"}
	awaitStored(c, 0, saved)
	c.Stop(0, 1, 2)
	saved.flip(t, c.Configs[0].Dir)
	require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[0].Dir, "withheld.copy")))
	c.Start(0)
	gone := c.Client(c.Credential(trust.RoleOperator, "gone"), 0)
	_, err := gone.Nodes(ctx)
	require.ErrorContains(t, err, "damaged")
	c.StartAll()
	_, err = gone.Nodes(ctx)
	require.ErrorContains(t, err, "is revoked")
}

// The operator copies a surviving node's list into a new folder, and starts the node before the restore.
func TestAClusterThatIsFoundedBesideASavedListKeepsIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w := newCredentialWorld(t, 0)
		stolen := originapi.Subject{Role: trust.RoleOperator, Name: "stolen"}
		w.enrol(stolen)
		w.backUp()
		w.catchUp(w.aps[0])
		w.revoke(stolen)
		carryList := func(prepare func(origin.Storage)) {
			var saved []byte
			w.Await(func() (err error) {
				saved, err = os.ReadFile(filepath.Join(w.Configs[0].Dir, "withheld"))
				copied := t.TempDir()
				require.NoError(t, os.WriteFile(filepath.Join(copied, "withheld"), saved, 0o600))
				if err == nil && withhold.Open(withhold.Config{Dir: copied, Bundle: w.Authority.Bundle}).Version() != w.host.Load().Withheld().Version() {
					err = os.ErrNotExist
				}
				return err
			})
			w.Stop(0)
			w.Configs[0].Dir = t.TempDir()
			prepare(w.Configs[0].Storage)
			require.NoError(t, os.WriteFile(filepath.Join(w.Configs[0].Dir, "withheld"), saved, 0o600))
			w.start()
		}
		carryList(func(origin.Storage) {})
		carryList(func(to origin.Storage) {
			_, err := origin.Restore(t.Context(), w.backups[0].dir, to, w.Authority.Bundle)
			require.NoError(t, err)
		})
		w.try(w.issued[0])
	})
}

func TestALoneNodeSavesAnEnrolmentBeforeItAnswers(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, ctx := origintest.Start(t, 1, nil), t.Context()
		for range 30 {
			tokens, err := c.Operator.Tokens(ctx, trust.RoleOperator, []string{"ana"})
			require.NoError(t, err)
			credential, err := c.Operator.Enrol(ctx, c.Authority.Bundle.Public(), tokens[0])
			require.NoError(t, err)
			saved, err := os.ReadFile(filepath.Join(c.Configs[0].Dir, "withheld"))
			require.NoError(t, err)
			require.Contains(t, string(saved), credential.Serial)
		}
	})
}

func TestALoneNodeAcknowledgesNoRevocationThatItCanNeitherSaveNorNote(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		revoke := func(name string) error {
			hasty := c.Client(c.Credential(trust.RoleOperator, "test"), 0)
			return hasty.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: name})
		}
		require.NoError(t, revoke("earlier"))
		require.NoError(t, os.Remove(filepath.Join(c.Configs[0].Dir, "withheld"))) // Nothing can then be added to it.
		for _, name := range []string{"withheld.new", "withheld.behind"} {
			require.NoError(t, os.MkdirAll(filepath.Join(c.Configs[0].Dir, name, "in the way"), 0o700))
		}
		require.ErrorContains(t, revoke("stolen"), "a start on a full disk would not know")
	})
}

func TestWhatIsHandedBackOfCredentialsIsLoggedOnce(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w := newCredentialWorld(t, 0)
		again := originapi.Subject{Role: trust.RoleOperator, Name: "ana"}
		w.enrol(again)
		w.backUp()
		w.enrol(again)
		want := map[string][]string{"the end of earlier credentials, which a restore had undone": {"operator/ana"}}
		const revoked = "a revocation, which a restore had undone"
		for i := range 70 { // That takes several transactions.
			name := fmt.Sprint("stolen-", i)
			require.NoError(t, w.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: name}))
			want[revoked] = append(want[revoked], "tablet/"+name)
		}
		w.catchUp(w.aps[0])
		w.catchUp(w.aps[1])
		restoreInPlace(t, w.Cluster, w.backups[0].dir)
		w.catchUp(w.aps[0])
		w.catchUp(w.aps[1])
		logged := map[string][]string{}
		require.NoError(t, w.Operator.Audit(t.Context(), time.Time{}, func(a originapi.Action) error {
			if a.What == "reinstate" {
				logged[a.Detail] = append(logged[a.Detail], a.Objects...)
			}
			return nil
		}))
		for detail, subjects := range want {
			require.ElementsMatch(t, subjects, logged[detail], detail)
		}
	})
}
