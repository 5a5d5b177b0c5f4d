// Package netnstest gives one test a process and namespaces of its own.
package netnstest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/netns"
)

const variable = "ROADSIDE_TEST_INSIDE"

// Run runs the test binary again for this top-level test alone, and there calls body after netns.Enter.
func Run(t *testing.T, body func()) {
	t.Helper()
	if os.Getenv(variable) == t.Name() {
		require.NoError(t, netns.Enter())
		body()
		return
	}
	t.Parallel()
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	again.Env = append(os.Environ(), variable+"="+t.Name())
	out, err := again.CombinedOutput()
	t.Logf("%s", out)
	require.NoError(t, err)
	require.Contains(t, string(out), "--- PASS: "+t.Name())
}
