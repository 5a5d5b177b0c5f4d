package purge_test

import (
	"path/filepath"
	"testing"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/known"
)

// The machine is then just as one that was off at the purge.
func TestKnownIssueAPurgeThatNoDiskTookIsForgottenAtARestart(t *testing.T) {
	unwritable := filepath.Join(t.TempDir(), "missing", "purges")
	runFor(t, unwritable, 0, originapi.Purge{Track: 7, Era: 1})
	restarted := runFor(t, unwritable, 0)
	known.Bug(t, restarted.Voids(7, 1), "after a restart, a pass from before the purge is honoured again")
}
