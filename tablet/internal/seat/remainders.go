package seat

import (
	"slices"

	"velmora.example/roadside.git/tablet/internal/meter"
)

// A remainder is of a passenger's view that has ended under a player which reports, as by an age limit or later views.
type remainder struct {
	id, title string
	*meter.Remainder
}

// forgetPassage keeps the remainders of as many views as the seat may have. It needs the lock.
func (n *Views) forgetPassage(old *entry) {
	left := n.cfg.Viewing.Forget(old.id)
	if left != nil && old.reported != "" {
		n.remainders = append(n.remainders[max(len(n.remainders)+1-n.most.remembered, 0):], remainder{old.id, old.reported, left})
	}
}

// countRemainder takes a report on a view that has ended. Only the seat's own can be named, and none once it is forgotten.
func (n *Views) countRemainder(id string, p meter.Progress) error {
	n.mu.Lock()
	all, isForgotten := slices.Clone(n.remainders), n.ended
	n.mu.Unlock()
	at := slices.IndexFunc(all, func(r remainder) bool { return r.id == id })
	if at < 0 || isForgotten {
		return ErrViewEnded
	}
	return blameDisk(all[at].Count(all[at].title, p))
}

// reportedBy gives the title of a view whose player reports, and otherwise nothing.
func reportedBy(view *View) string {
	if !view.Ticket().Reports {
		return ""
	}
	return view.Edition().Name
}
