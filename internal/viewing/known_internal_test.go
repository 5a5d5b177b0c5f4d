package viewing

import (
	"testing"
	"time"

	"velmora.example/roadside.git/internal/known"
)

// An honest tablet's claim has the same bytes.
func TestKnownIssueMadeUpViewingThatCouldHaveBeenWatchedIsCounted(t *testing.T) {
	added := take(t, NewLedger(nil), 0, "tablet/stolen", claimOf(7, time.Hour))
	known.Bug(t, added == 0, "a claim that was made up added %v", added)
}

// The ledger is given just the same as when its clock is right and the tablet's is a month ahead.
func TestKnownIssueAnOriginThatHasAlwaysBeenBehindFilesViewingUnderItsOwnMonth(t *testing.T) {
	month, _ := filedUnder(t, NewLedger(nil), today.AddDate(0, -1, 0), MonthOf(today))
	known.Bug(t, month == MonthOf(today), "what was watched in %s is filed under %s", MonthOf(today), month)
}
