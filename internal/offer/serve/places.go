package serve

import (
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

// A crowd's relays would fill the whole queue, and wait there for the backhaul while the radio had nothing to send. So those that are not
// due within dueSoon seconds get only manyJobs places. journal/queue-places.md has what that gains.
const manyJobs, dueSoon = 160, 10

// findPlace reports whether the queue has a place for a request, and gives the job that must make way for it, if any.
func (s *Scheduler) findPlace(r bidding.Request, held bool) (loser *job, ok bool) {
	if len(s.jobs) < manyJobs {
		return nil, true
	}
	relays := 0
	for _, j := range s.jobs {
		if j.pull != nil {
			relays++
		}
	}
	canWait, isCheap := r.Within > dueSoon, r.Worth < flow.Prices[flow.Levels-2]
	switch {
	case canWait && isCheap && (!held || len(s.jobs)-relays >= manyJobs):
		return nil, false
	case canWait && !held && relays >= manyJobs:
		loser = s.cheapest(float64(r.Worth), func(j *job) bool { return j.pull != nil })
	case len(s.jobs) < mostJobs:
		return nil, true
	case r.Opening:
		loser = s.cheapest(float64(r.Worth), func(*job) bool { return true })
	}
	return loser, loser != nil
}
