package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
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
