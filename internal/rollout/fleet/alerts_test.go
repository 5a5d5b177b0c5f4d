package fleet_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const alertRules = "../../../deploy/alerts.yml"

// requireAlertsKnown checks that the alert rules name only metrics that a leader's scrape has.
func requireAlertsKnown(t *testing.T, scrape string) {
	rules, err := os.ReadFile(alertRules)
	require.NoError(t, err)
	names := regexp.MustCompile(`roadside_(fleet|origin)_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Regexp(t, "(?m)^"+name+"[ {]", scrape)
	}
}

func TestAlertRules(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	require.NoError(t, err, "this test needs promtool, from Prometheus")
	out, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", out)
}
