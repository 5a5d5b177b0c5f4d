package origin_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func advanced(t *testing.T, dir string) *trust.Authority {
	folder, err := trust.OpenFolder(dir)
	require.NoError(t, err)
	_, err = folder.Advance()
	require.NoError(t, err)
	return folder.Authority
}

func TestANodeRefusesKeysThatAreNotOnItsClustersLine(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		own, copied, foreign := t.TempDir(), t.TempDir(), t.TempDir()
		first, err := trust.Init(own)
		require.NoError(t, err)
		require.NoError(t, os.CopyFS(copied, os.DirFS(own)))
		_, err = trust.Init(foreign)
		require.NoError(t, err)
		announced := advanced(t, own)

		c := origintest.New(t, 1)
		serveWith := func(keys *trust.Authority) {
			c.Authority, c.Configs[0].Authority = keys, keys
			c.Operator = c.Client(c.Credential(trust.RoleOperator, "desk"))
			c.StartAll()
			c.Await(func() error { return checkLogged(t.Context(), c, "keys") })
			c.Stop(0)
		}
		serveWith(announced)
		for _, other := range []*trust.Authority{advanced(t, copied), advanced(t, foreign), advanced(t, foreign)} {
			c.Configs[0].Authority = other
			c.Start(0)
			c.Await(func() error { return c.Failure(0, "another cluster's, or from a rotation that was begun again") })
		}
		serveWith(first)
		serveWith(announced)
	})
}

func checkLogged(ctx context.Context, c *origintest.Cluster, what string) error {
	found := errors.New("the audit log has no " + what)
	err := c.Operator.Audit(ctx, time.Time{}, func(action originapi.Action) error {
		if action.What == what {
			found = nil
		}
		return nil
	})
	return errors.Join(err, found)
}

func TestARestoreThatIsFirstStartedWithOldKeysRenewsNoRevokedTablet(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w := newCredentialWorld(t, 0)
		w.rotate()
		stolen := originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}
		w.enrol(stolen)
		w.backUp()
		old := []*trust.Authority{w.Authority}
		w.catchUp(w.aps[0])
		w.revoke(stolen)
		for step := range 8 {
			w.rotate()
			w.catchUp(w.aps[0])
			if step%2 == 1 {
				old = append(old, w.Authority)
			}
		}
		w.Stop(0)
		w.Configs[0].Dir = t.TempDir()
		_, err := origin.Restore(t.Context(), w.backups[0].dir, w.Configs[0].Storage, old[0].Bundle)
		require.NoError(t, err)
		for _, keys := range old { // The last are the latest.
			w.folder.Authority = keys
			w.start()
			w.enrol(originapi.Subject{Role: trust.RoleTablet, Name: "later"}) // The start has been recorded by then.
			w.Stop(0)
		}
		w.start()
		w.catchUp(w.aps[0])
		w.try(w.issued[0])
	})
}

func TestATabletThatWasOffUntilItsEntryLeftTheListHearsThatItIsRevoked(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w := newCredentialWorld(t, 0)
		subject := originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}
		w.enrol(subject)
		stolen := w.issued[0]
		w.revoke(subject)
		for w.listed()[stolen.Subject()] {
			w.rotate()
		}
		tablet := withhold.Open(withhold.Config{Bundle: w.Authority.Bundle})
		require.NoError(t, tablet.CatchUp(t.Context(), w.Operator))
		require.NoError(t, tablet.Hear(wire.ProofIn(w.request(stolen))))
		require.True(t, tablet.Revokes(stolen.Identity))
	})
}

func TestANodeWithNoKeysOnRecordRefusesThoseThatDidNotSealItsRevocations(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		own, err := trust.NewAuthority()
		require.NoError(t, err)
		saved, err := wire.CBOR.Marshal(own.Seal(trust.RevocationList{Version: trust.ListVersion{Era: trust.FirstEra}}))
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(c.Configs[0].Dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(c.Configs[0].Dir, "revocations"), saved, 0o600))
		c.Start(0)
		c.Await(func() error { return c.Failure(0, "keys did not sign") })

		c.Authority, c.Configs[0].Authority = own, own
		c.Start(0)
		c.AwaitReady(0)
	})
}

func TestANodeWithOldOrForeignKeysNamesThem(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		dir := t.TempDir()
		first, err := trust.Init(dir)
		require.NoError(t, err)
		foreign, err := trust.NewAuthority()
		require.NoError(t, err)
		wrong := []*trust.Authority{first, advanced(t, dir), foreign} // The second accepts the others, which don't accept it.
		advanced(t, dir)
		c := origintest.New(t, 3)
		c.Authority = advanced(t, dir)
		for node := range c.Configs {
			c.Configs[node].Authority = c.Authority
		}
		c.StartAll()
		operator := c.Client(c.Credential(trust.RoleOperator, "desk"), 0)
		for _, keys := range wrong {
			c.Stop(2)
			c.Configs[2].Authority = keys
			c.Start(2)
			awaitProblem(c, 2, "don't match those of [origin1 origin2]: give every node this cluster's latest origin.pem")
			require.NotContains(t, c.Ready(2).Error(), "waiting for")
			nodes, err := operator.Nodes(t.Context())
			require.NoError(t, err)
			require.Contains(t, nodes[2].Problem, "its keys don't match")
		}
		c.Stop(2)
		c.Configs[2].Authority = c.Authority
		c.Start(2)
		c.AwaitReady(2)
	})
}

func TestAnAccessPointsStepIsNotRecordedOnAnothersWord(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w, ctx := newCredentialWorld(t, 0), t.Context()
		tokens, err := w.Operator.Tokens(ctx, trust.RoleAP, []string{"corner"})
		require.NoError(t, err)
		site, err := w.Operator.Enrol(ctx, w.Authority.Bundle, tokens[0])
		require.NoError(t, err)
		w.rotate()
		hasTakenStep := func() bool {
			holders, err := w.Operator.Holders(ctx)
			require.NoError(t, err)
			return slices.Contains(holders, originapi.Holder{Subject: originapi.Subject{Role: trust.RoleAP, Name: "corner"}, KeyStep: w.step()})
		}
		keys := site.AsBundle()
		keys.Hear(w.step())
		require.NoError(t, keys.CatchUp(ctx, w.Operator))
		require.False(t, hasTakenStep())

		_, err = w.Client(site).Lookup(ctx, "film", "nonce")
		require.NoError(t, err)
		require.Eventually(t, hasTakenStep, origintest.Patience, 20*time.Millisecond)
	})
}
