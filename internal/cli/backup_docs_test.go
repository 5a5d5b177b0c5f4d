package cli_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A restore into any other folder leaves the unit to found an empty cluster.
func TestTheManualNamesTheFolderThatTheUnitReads(t *testing.T) {
	folders := func(path string) []string {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		found := regexp.MustCompile(`--data /[\w/-]+`).FindAllString(string(text), -1)
		require.NotEmpty(t, found, path)
		return found
	}
	require.Subset(t, folders("../../deploy/roadside-origin.service"), folders("../../docs/origin.md"))
}
