package fleet

import (
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

// A turn is a site's going down or away or, with no fault, its return.
type turn struct {
	at    float64
	ap    int32
	fault experience.Fault
}

// turns takes each from the leader's step that made it, so that the history has every outage that a status could show.
// They wait here, since a step must not wait for the passengers' lock. Its own is taken last.
type turns struct {
	mu sync.Mutex
	// faults is by site.
	faults  []experience.Fault
	waiting []turn
}

// note needs the term's lock.
func (t *turns) note(at float64, v *fleetView) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.faults = append(t.faults, make([]experience.Fault, max(len(v.roster.members)-len(t.faults), 0))...)
	for ap := range int32(len(v.roster.members)) {
		var fault experience.Fault
		switch v.health(ap, v.leader.Member(ap)) {
		case fleetapi.HealthDown:
			fault = experience.Down
		case fleetapi.HealthAway:
			fault = experience.Away
		}
		if fault != t.faults[ap] {
			t.faults[ap], t.waiting = fault, append(t.waiting, turn{at, ap, fault})
		}
	}
}

// tell gives the board those that wait, and then what is found of all sites, if that is not nil. Findings may be a little
// old, so they have no say in which sites are down.
func (t *turns) tell(board *experience.Board, found []experience.Finding) (at float64) {
	t.mu.Lock()
	waiting := t.waiting
	at, t.waiting = now(), nil
	for ap := range found[:min(len(found), len(t.faults))] {
		if t.faults[ap] != "" || found[ap].Fault != experience.Late {
			found[ap].Fault = t.faults[ap]
		}
	}
	t.mu.Unlock()
	for _, turn := range waiting {
		board.NoteFault(turn.at, turn.ap, experience.Finding{Fault: turn.fault})
	}
	board.NoteFaults(at, found)
	return at
}
