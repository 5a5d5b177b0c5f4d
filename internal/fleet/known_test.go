package fleet_test

import (
	"testing"

	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueAnEarlierNodeThatIsAskedSecondPlansAgain(t *testing.T) {
	t.Parallel()
	leader, follower, replan := withEarlierLeader(t)
	plans := replan(follower, leader)
	known.Bug(t, plans == 1, "one command made %d plans", plans)
}
