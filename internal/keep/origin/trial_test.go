package origin_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

// practise starts a trial of a backup, beside the cluster in service.
func practise(t *testing.T, inService *origintest.Cluster, saved string) *origintest.Cluster {
	trial := origintest.New(t, 1)
	storage := trial.Configs[0].Storage
	_, err := origin.Refounding{Storage: storage, Bundle: inService.Authority.Bundle, Trial: true}.Restore(t.Context(), saved, "")
	require.NoError(t, err)
	trial.Authority, err = trust.LoadAuthority(filepath.Join(storage.TrialKeys(), trust.AuthorityFile))
	require.NoError(t, err)
	admin, err := trust.LoadCredential(filepath.Join(storage.TrialKeys(), trust.OperatorFile))
	require.NoError(t, err)
	trial.Configs[0].Authority, trial.Operator = trial.Authority, trial.Client(admin)
	trial.Authority.Bundle, err = trial.Authority.TabletBundle("bench")
	require.NoError(t, err)
	trial.StartAll()
	return trial
}

// carelessDialer shows its credential to any server.
type carelessDialer struct{ *trust.Credential }

func (d carelessDialer) OriginTLS() *tls.Config {
	pair, _ := tls.X509KeyPair(d.PEM(), d.PEM())
	return &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }} //nolint:gosec // The server's check is under test.
}

func TestNothingThatIsDoneAtATrialReachesTheRealOrigin(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved, ctx := origintest.Start(t, 1, nil), t.TempDir(), t.Context()
		publishSmall(c, 1, "film")
		save(t, c, saved)
		trial := practise(t, c, saved)

		tokens, err := trial.Operator.Tokens(ctx, trust.RoleOperator, []string{"trainee"})
		require.NoError(t, err)
		trainee, err := trial.Operator.Enrol(ctx, trial.Authority.Bundle.Public(), tokens[0])
		require.NoError(t, err)
		_, err = trial.Client(carelessDialer{trainee}).Titles(ctx)
		require.NoError(t, err)
		_, err = c.Client(carelessDialer{trainee}).Titles(ctx)
		require.ErrorContains(t, err, "unknown certificate authority")

		spare := enrolListSite(t, trial, "spare")
		purge(t, trial, "film")
		spare.meet()
		purged := spare.After(withheld.Version{})
		require.ErrorContains(t, c.Operator.Return(ctx, originapi.Return{Parts: purged}), "signature")
		require.ErrorIs(t, withhold.Open(withhold.Config{Bundle: c.Authority.Bundle}).Take(purged), trust.ErrBadSignature)
		requireStates(t, c, map[string]originapi.State{"film": originapi.Live})
		require.NoError(t, c.Ready(0))

		_, err = backup.Save(ctx, trial.Operator, trial.Authority.Bundle, saved)
		require.ErrorContains(t, err, "other keys")
	})
}

func TestATrialOpensAtOnceWithNoneOfTheBackupsCredentials(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w, ctx := newCredentialWorld(t, 0), t.Context()
		publishSmall(w.Cluster, 1, "film")
		w.enrol(originapi.Subject{Role: trust.RoleAP, Name: "quay"})
		require.NoError(t, w.Operator.Revoke(ctx, originapi.Subject{Role: trust.RoleOperator, Name: "admin"}))
		for range 4 {
			w.rotate()
		}
		w.backUp()
		trial := practise(t, w.Cluster, w.backups[0].dir)
		require.Zero(t, trial.Authority.Bundle.Step())
		film, err := tryLookUp(t, trial, "film")
		require.NoError(t, err)
		require.Equal(t, originapi.Live, film.State)
		holders, err := trial.Operator.Holders(ctx)
		require.NoError(t, err)
		for _, holder := range holders {
			require.NotEqual(t, "quay", holder.Name)
		}
	})
}

func TestATrialsFolderTakesNoOtherKeysAndLeavesNoTraceElsewhere(t *testing.T) {
	t.Parallel()
	c, saved, ctx := origintest.Start(t, 1, nil), t.TempDir(), t.Context()
	save(t, c, saved)
	before, err := os.ReadDir(saved)
	require.NoError(t, err)
	config, besideKeys := origintest.New(t, 1).Configs[0], filepath.Join(t.TempDir(), "origin.pem.era")
	var told strings.Builder
	r := origin.Refounding{
		Storage: config.Storage, Bundle: c.Authority.Bundle, Trial: true,
		LastEra: backup.EraNote(besideKeys), Tell: func(line string) { told.WriteString(line) },
	}
	_, err = r.Restore(ctx, saved, "")
	require.NoError(t, err)
	require.NotRegexp(t, "delete|reopen", told.String())
	require.NoFileExists(t, besideKeys)
	after, err := os.ReadDir(saved)
	require.NoError(t, err)
	require.Len(t, after, len(before))

	config.Authority = c.Authority
	_, err = origin.New(ctx, config)
	require.ErrorContains(t, err, "--keys "+filepath.Join(r.TrialKeys(), trust.AuthorityFile))
	r.Trial = false
	_, err = r.Restore(ctx, saved, "")
	require.ErrorContains(t, err, "restore into a new folder")
}

func TestRestoreRefusesKeysFromBeforeARotationThatTheBackupHasSeen(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		w := newCredentialWorld(t, 0)
		old := w.Authority.Bundle.Public()
		for range 3 {
			w.rotate()
		}
		w.backUp()
		for _, isTrial := range []bool{false, true} {
			r := origin.Refounding{Storage: origin.Storage{Dir: filepath.Join(t.TempDir(), "data")}, Bundle: old, Trial: isTrial}
			_, err := r.Restore(t.Context(), w.backups[0].dir, "")
			require.ErrorContains(t, err, "latest origin.pem")
			require.NoDirExists(t, r.Dir)
		}
	})
}

func TestAnOriginStopsOnceADeviceHasReachedItsReplacement(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site, replaced := enrolListSite(t, c, "quay"), c.Configs[0].Dir
		publishSmall(c, 1, "film")
		save(t, c, saved)
		restoreInPlace(t, c, saved)
		site.meet()

		c.Stop(0)
		c.Configs[0].Dir = replaced
		c.StartAll()
		before, err := tryLookUp(t, c, "film")
		require.NoError(t, err)
		_ = site.HandBack(t.Context(), site.origin, before.List) // The node may stop before its last answer.
		require.Eventually(t, func() bool { return c.Ready(0) != nil }, time.Minute, 50*time.Millisecond)
		require.ErrorContains(t, c.Ready(0), "Another origin has taken its place")
	})
}
