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

// A credential that can't be rewritten goes on trusting retired keys.
func TestTheBackupsUnitCanRewriteItsCredential(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/roadside-backup.service")
	require.NoError(t, err)
	used := regexp.MustCompile(`backup /var/lib/(\S+) --credential (/var/lib/([\w-]+)/\S+)`).FindStringSubmatch(string(unit))
	require.NotNil(t, used)
	require.NotEqual(t, used[1], used[3], "a backup has no secret keys")
	require.Regexp(t, `(?m)^StateDirectory=.*\b`+used[3]+`$`, string(unit))
	require.Regexp(t, `(?m)^ExecStartPre=.* /etc/roadside/backup.pem `+used[2]+`$`, string(unit))
}
