package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestARevokedSiteIsListedAsSuch(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		d := newDesk(t)
		for _, name := range []string{"kept", "stolen"} {
			d.must(d.asAdmin("aps", "add", name, "--lon", "1", "--lat", "1"))
		}
		d.must(d.asAdmin("aps", "revoke", "stolen"))
		listed := d.must(d.asAdmin("aps"))
		require.Regexp(t, `stolen.*revoked`, listed)
		require.NotRegexp(t, `kept.*revoked`, listed)
	})
}
