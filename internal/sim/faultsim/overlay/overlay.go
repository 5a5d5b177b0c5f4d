// Package overlay plants bugs. Each is one edit to the product's source, which exists only in one build of a test.
package overlay

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// RequireFailure runs go test with the given arguments and one text of a file replaced, and gives its output.
func RequireFailure(t *testing.T, file, from, to string, args ...string) []byte {
	path, err := filepath.Abs(file)
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), from), "the code that this bug edits has changed")

	dir := t.TempDir()
	edited, overlay := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json")
	require.NoError(t, os.WriteFile(edited, []byte(strings.Replace(string(source), from, to, 1)), 0o600))
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {path: edited}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, replace, 0o600))

	out, err := exec.CommandContext(t.Context(), "go", append([]string{"test", "-overlay", overlay, "-vet=off"}, args...)...).CombinedOutput()
	require.Error(t, err)
	return out
}
