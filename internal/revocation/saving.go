package revocation

import (
	"errors"
	"slices"
	"time"
)

// diskWait is how long a disk that hangs may put off a revocation, and lastWait a stop.
const diskWait, lastWait = time.Second, 10 * time.Second

var errHanging = errors.New("the disk has not finished writing the revocations")

// saving is a run of writes. It has the ledger's copies to itself until done is closed, by when err is set.
type saving struct {
	done chan struct{}
	err  error
}

// unsaved is what a ledger has taken in, and has yet to write.
type unsaved struct {
	parts []*part
	// news is set if they end a credential, and complete if the files lack nothing else.
	news, complete bool
}

// save has the parts written, and whatever the disk has refused before. It waits for that no longer than diskWait.
func (l *Ledger) save(added []*part) error {
	l.mu.Lock()
	l.unsaved.parts = append(l.unsaved.parts, added...)
	l.unsaved.news = l.unsaved.news || slices.ContainsFunc(added, l.bringsNews)
	l.unsaved.complete = l.unsaved.complete || !l.inForce.Unknown.Load() || slices.ContainsFunc(added, (*part).isWhole)
	if len(added) == 0 && (l.saving != nil || !l.copies.stale) {
		l.mu.Unlock()
		return nil
	}
	if l.saving == nil {
		l.saving = &saving{done: make(chan struct{})}
		go l.write(l.saving)
	}
	s := l.saving
	l.mu.Unlock()
	select {
	case <-s.done:
		return s.err
	case <-time.After(diskWait):
		return errHanging
	}
}

// Settle waits for a write that a slow disk has yet to end. Call it before the folder is released.
func (l *Ledger) Settle() error {
	l.mu.Lock()
	s := l.saving
	l.mu.Unlock()
	if s == nil {
		return nil
	}
	select {
	case <-s.done:
		return s.err
	case <-time.After(lastWait):
		return errHanging
	}
}

// bringsNews reports whether a part has an entry that is not yet in force.
func (l *Ledger) bringsNews(p *part) bool {
	for subject, serial := range p.list.Only {
		if !l.inForce.Has(subject, serial) {
			return true
		}
	}
	return false
}

// write goes on until nothing is unsaved.
func (l *Ledger) write(s *saving) {
	defer close(s.done)
	l.mu.Lock()
	defer l.mu.Unlock()
	for more := true; more; more = len(l.unsaved.parts) > 0 {
		next, all := l.unsaved, append(l.undoneParts(), l.parts...)
		l.unsaved = unsaved{}
		l.mu.Unlock()
		s.err = l.copies.save(next, all)
		l.mu.Lock()
	}
	l.saving = nil
}

// save adds changes to the files, or else writes all the parts anew.
func (c *copies) save(next unsaved, all []*part) error {
	var err error
	if c.stale || slices.ContainsFunc(next.parts, (*part).isWhole) || c.add(next.parts) != nil {
		err = c.replace(all)
	}
	switch {
	case err != nil && next.news:
		c.markBehind()
	case err == nil && next.complete:
		c.unmarkBehind()
	}
	return err
}
