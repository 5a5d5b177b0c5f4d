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
