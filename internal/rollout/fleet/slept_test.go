package fleet_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/backup"
)

// revokeAfterABackup gives the backup's folder, and the credential whose revocation it lacks.
func (d *desk) revokeAfterABackup(role trust.Role) (saved string, stolen *trust.Credential) {
	saved, stolen = d.t.TempDir(), d.enrolled(role, "stolen")
	_, err := backup.Save(d.t.Context(), d.Operator, d.Authority.Bundle, saved)
	require.NoError(d.t, err)
	d.must(d.asAdmin("credentials", "revoke", string(role), "stolen"))
	return saved, stolen
}

func TestARevocationFromBeforeARotationOutlivesARestore(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	saved, stolen := d.revokeAfterABackup(trust.RoleTablet)
	for range 4 {
		d.rotate()
	}
	d.restore(saved)
	require.ErrorContains(t, d.watches(stolen), "is revoked")
	d.await(func(s *fleetapi.Status) bool { return s.Problem == "" })

	recovered := d.enrolled(trust.RoleTablet, "stolen")
	d.Stop(0)
	d.start()
	require.NoError(t, d.watches(recovered), "the keys' list undoes no later enrolment")
	require.Error(t, d.watches(stolen))
}

func TestAForcedRotationLeavesAThiefsRevocationsInTheKeysBehind(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	saved, wronged := d.revokeAfterABackup(trust.RoleOperator)
	for range 3 {
		d.rotate()
	}
	for range 3 {
		d.must(d.asAdmin("keys", "rotate", d.keys, "--force"))
	}
	d.restore(saved)
	d.must(d.asAdmin("credentials", "vouch"))
	require.NoError(t, d.watches(wronged))
}

func TestAnOriginThatIsRestoredFromBeforeAForcedRotationRenewsNobodyUntilVouchedFor(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	sound := d.enrolled(trust.RoleTablet, "sound")
	first, err := trust.LoadCredential(filepath.Join(d.keys, trust.TabletFile))
	require.NoError(t, err)
	saved, stolen := d.revokeAfterABackup(trust.RoleOperator)
	for range 3 {
		d.must(d.asAdmin("keys", "rotate", d.keys, "--force"))
	}
	for range 2 { // The second restore is of the first one's backup.
		d.restore(saved)
		for _, holder := range []*trust.Credential{stolen, sound, first} {
			require.ErrorContains(t, d.watches(holder), "credentials vouch")
		}
		d.await(func(s *fleetapi.Status) bool { return strings.Contains(s.Problem, "credentials vouch") })
		saved = t.TempDir()
		_, err = backup.Save(t.Context(), d.Operator, d.Authority.Bundle, saved)
		require.NoError(t, err)
	}
	require.NoError(t, d.watches(d.enrolled(trust.RoleTablet, "new")))

	d.must(d.asAdmin("credentials", "revoke", "operator", "stolen"))
	d.must(d.asAdmin("credentials", "vouch"))
	d.Stop(0)
	d.start()
	require.ErrorContains(t, d.watches(stolen), "is revoked")
	require.NoError(t, d.watches(sound))
	require.NoError(t, d.watches(first))
	d.await(func(s *fleetapi.Status) bool { return s.Problem == "" })
}

func TestARevocationThatHasLeftTheListOutlivesARestore(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	saved, stolen := d.revokeAfterABackup(trust.RoleTablet)
	for range 6 {
		d.rotate()
	}
	d.restore(saved)
	tablet := withhold.Open(withhold.Config{Bundle: d.Authority.Bundle})
	require.NoError(t, tablet.Hear(wire.ProofIn(d.watches(stolen))))
	require.True(t, tablet.Revokes(stolen.Identity))
}
