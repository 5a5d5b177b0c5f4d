package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueAnEarlierNodeThatIsAskedSecondPlansAgain(t *testing.T) {
	t.Parallel()
	leader, follower, replan := withEarlierLeader(t)
	plans := replan(follower, leader)
	known.Bug(t, plans == 1, "one command made %d plans", plans)
}

func TestKnownIssueASalvageLosesForecastsThatWereChangedSinceItsSnapshot(t *testing.T) {
	t.Parallel()
	titles, err := salvageWithReplacedForecasts(t).Operator.Titles(t.Context())
	require.NoError(t, err)
	forecast := titles[0].ForecastInUse()
	known.Bug(t, forecast == 5000 || forecast == 6000, "the forecast is %v, which no operator has set", forecast)
}
