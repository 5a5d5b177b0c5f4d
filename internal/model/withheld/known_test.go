package withheld_test

import (
	"testing"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/model/withheld"
)

func TestKnownIssueALostBranchLiftsATakedownWithNoLaterTime(t *testing.T) {
	lost := withheld.Entry{Since: withheld.Stamp{Era: 1, Count: 5}, At: 10}
	for cause, at := range map[string]int64{"has no time": 0, "was timed by a slow clock": 9} {
		takedown := withheld.Entry{Since: withheld.Stamp{Era: 1, Count: 3}, At: at, Withdrawn: true}
		known.Bug(t, takedown.Joined(lost).Withdrawn, "a lost branch lifts a later takedown that %s", cause)
	}
}

func TestKnownIssueOfTwoLostBranchesTheLongerHidesTheOthersLastDay(t *testing.T) {
	title := withheld.Title{ID: 1, Editions: []withheld.Edition{{First: 2, Number: 1, Era: 1}}}
	lastDay := func(count, until int64) withheld.Entry {
		return withheld.Entry{Key: withheld.Key{Kind: withheld.EndDate, Track: title.ID}, Since: withheld.Stamp{Era: 1, Count: count}, Until: until}
	}
	for _, e := range []withheld.Entry{lastDay(5, 2000), lastDay(3, 1000)} { // The second was set after the rollback.
		title = title.Merged(withheld.LatestOf([]withheld.Entry{e}))
	}
	known.Bug(t, title.Until == 1000, "the title ends at %d, and not at 1000", title.Until)
}
