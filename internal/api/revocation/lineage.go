package revocation

import (
	"errors"
	"slices"

	"velmora.example/roadside.git/internal/api/trust"
)

// A cluster that is founded anew with the same keys counts its versions from the start, so those of two lineages can't be
// compared. An access point moves to another's list only once that cluster gives it a stream, and so has been told to
// add it: nodes that start on empty disks by mistake end no revocation. The list that it leaves is shelved, and is
// taken up again if its cluster returns, as by a restore.

// Follow names the lineage of the cluster that has a stream open to the device, or none. It reports whether the ledger
// has thereby come to want the whole list.
func (l *Ledger) Follow(lineage string) (wantsWhole bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	changed := l.followed != lineage
	l.followed = lineage
	return changed && l.followsAnother()
}

// Followed gives what Follow was last told.
func (l *Ledger) Followed() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.followed
}

// HearFrom is Hear for a list that comes straight from an origin node. An empty lineage says nothing.
func (l *Ledger) HearFrom(lineage string, list *trust.RevocationList) error {
	return errors.Join(l.take(lineage, []*trust.RevocationList{list}))
}

// lineage gives that of the list, if it is known. It needs the lock, as do all below.
func (l *Ledger) lineage() string {
	if len(l.parts) == 0 {
		return ""
	}
	return l.parts[0].lineage
}

func (l *Ledger) followsAnother() bool { return l.followed != "" && l.followed != l.lineage() }

// isStray reports whether a cluster's word must be passed over, since the device follows another, or has left it.
func (l *Ledger) isStray(lineage string) bool {
	if lineage == "" || lineage == l.followed {
		return false
	}
	return l.followed != "" || l.hasShelved(lineage)
}

func (l *Ledger) hasShelved(lineage string) bool {
	return slices.ContainsFunc(l.shelf, func(p *part) bool { return p.lineage == lineage })
}

// moveFor shelves the list ahead of a whole one that is the followed cluster's, if that is another. It gives the parts that
// it has taken up again. A list of unknown lineage stays, and so does one that the other could be restored from.
func (l *Ledger) moveFor(whole *part, lineage string) (resumed []*part) {
	present := l.lineage()
	if lineage != l.followed || !l.followsAnother() || present == "" {
		return nil
	}
	if lastVersion(l.parts).Era < whole.list.Version.Era && !l.hasShelved(lineage) {
		return nil
	}
	var shelf []*part
	for _, p := range l.allParts() {
		moved := *p
		if !p.shelved {
			moved.lineage = present
		}
		moved.shelved = moved.lineage != lineage
		if moved.shelved {
			shelf = append(shelf, &moved)
		} else {
			resumed = append(resumed, &moved)
		}
	}
	l.shelf, l.parts = shelf, nil
	l.entries, l.undone = map[string]entry{}, map[string]entry{}
	if len(resumed) > 0 {
		l.replay(resumed)
	}
	return resumed
}
