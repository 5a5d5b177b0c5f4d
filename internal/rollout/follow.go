package rollout

import (
	"math"

	"velmora.example/roadside.git/internal/demand"
	"velmora.example/roadside.git/internal/plan"
)

const (
	// followSeconds is the filling that a step for demand may take. Its copies serve only once it has ended.
	followSeconds = 150
	// The leader looks for a surge once in each window of the census. If the planner finds nothing to do
	// for one, it looks again after inVainSeconds.
	inVainSeconds = 600
)

// SetWatching gives the titles' shares of viewing, as a demand.Census has them now.
func (l *Leader) SetWatching(shares demand.Shares) { l.watching = shares }

// followDue reports whether to give a surging title its copies now.
func (l *Leader) followDue(now float64) bool {
	a := &l.agenda
	if l.snapshot.Active == nil || l.continuing() || l.held || now < a.followAt || len(l.watching) == 0 {
		return false
	}
	a.followAt = now + demand.WindowSeconds/4
	return plan.Surging(l.snapshot.Active.Table, l.watching)
}

// followDeadline ends a step for demand when its time is over, since what has come by then is needed.
func (l *Leader) followDeadline() float64 {
	entry := l.snapshot.State.Pending
	if entry.Reason != ReasonDemand {
		return math.Inf(1)
	}
	return entry.Since + followSeconds
}
