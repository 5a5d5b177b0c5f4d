package purge_test

import (
	"path/filepath"
	"testing"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/known"
)

// The machine is then just as one that lost power before the purge.
func TestKnownIssueAPurgeThatNoDiskTookIsForgottenAtAPowerCut(t *testing.T) {
	unwritable := filepath.Join(t.TempDir(), "missing", "purges")
	t.Setenv("TMPDIR", t.TempDir())
	runFor(t, unwritable, 0, originapi.Purge{Track: 7, Era: 1})
	t.Setenv("TMPDIR", t.TempDir())
	restarted := runFor(t, unwritable, 0)
	known.Bug(t, restarted.Voids(7, 1), "after a power cut, a pass from before the purge is honoured again")
}
