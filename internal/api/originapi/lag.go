package originapi

import (
	"sync/atomic"
	"time"
)

const (
	// lagTrips is how many round trips a node is given: a new connection needs three.
	lagTrips = 4
	// mostLagWait bounds what a slow link adds to the time for which a silent node holds a call up.
	mostLagWait = 16 * time.Second
)

// lag follows a link whose round trip may grow to seconds, so that the nodes aren't blamed for it. A nil one learns nothing.
type lag struct{ wait atomic.Int64 }

// quickWait gives how long a node may take to begin an answer that needs no work.
func (l *lag) quickWait() time.Duration {
	if l == nil {
		return quickWait
	}
	return min(max(time.Duration(l.wait.Load()), quickWait), mostLagWait)
}

// answered takes in the time after which such an answer began.
func (l *lag) answered(after time.Duration) {
	if l != nil {
		l.wait.Store(int64(lagTrips * after))
	}
}

// unanswered takes in a failed round in which a node was silent for the given time.
func (l *lag) unanswered(wait time.Duration) { l.answered(wait) }
