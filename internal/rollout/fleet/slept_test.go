package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	require.NoError(t, d.watches(wronged))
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
