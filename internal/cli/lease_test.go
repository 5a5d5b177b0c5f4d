package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestABatchWaitsForLeasesOnceAndOnlyThenPrints(t *testing.T) {
	d := newDesk(t, nil)
	require.Equal(t, "leases are off\n", d.do("lease"))
	for term, want := range map[string]string{"15m": "--longest-lease 15m", "15": "such as 15m", "1ms": "from 1 second"} {
		_, err := d.try("lease", term)
		require.ErrorContains(t, err, want)
	}

	d.Stop(0)
	d.Configs[0].LongestLease = time.Minute
	d.StartAll()
	for _, name := range []string{"a", "b", "c"} {
		d.Publish(origintest.Draft(name, 1, 1, 100))
	}
	require.Equal(t, "a lease lasts 3s\n", d.do("lease", "3s"))
	began := time.Now()
	out, err := d.try("withdraw", "a", "b", "c", "none")
	require.ErrorContains(t, err, `no title "none"`)
	require.Greater(t, time.Since(began), 3*time.Second)
	note, results, _ := strings.Cut(out, "\n")
	require.Contains(t, note, "committed; waiting")
	require.Equal(t, "a: withdrawn\nb: withdrawn\nc: withdrawn\n", results)
	require.Contains(t, d.do("audit"), "lease")
}

func TestOnlyALoweredAgeLimitWaitsForLeases(t *testing.T) {
	d := newDesk(t, fleet.Config{}.Mount)
	d.do("settings", "set", "age-limit=16")
	d.Stop(0)
	d.Configs[0].LongestLease = time.Hour
	d.StartAll()
	d.do("settings") // It has a leader.
	d.do("lease", "1s")
	require.NotContains(t, d.do("settings", "set", "age-limit=18", "cellular-cap=5GB"), "waiting")
	began := time.Now()
	d.do("settings", "set", "age-limit=14")
	require.Greater(t, time.Since(began), time.Second)

	d.do("lease", "1h")
	lower := func() time.Duration {
		batch := new(originapi.Batch)
		operator := originapi.New(d.Addresses, d.Credential(trust.RoleOperator, "test"), originapi.Options{Patience: origintest.Patience, Batch: batch})
		defer operator.Close()
		require.NoError(t, fleetapi.NewClient(operator).ChangeSettings(t.Context(), fleetapi.Setting{Name: "age-limit", Value: "12"}))
		return batch.Left()
	}
	require.Greater(t, lower(), 55*time.Minute)
	require.Greater(t, lower(), 55*time.Minute, "it is given again")
	d.Stop(0)
	d.StartAll()
	require.Greater(t, lower(), 55*time.Minute, "and to a new leader")
}
