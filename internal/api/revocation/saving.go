package revocation

import (
	"errors"
	"slices"
	"time"
)

// diskWait is how long a disk that hangs may put off a revocation, and lastWait a stop.
const diskWait, lastWait = time.Second, 10 * time.Second

var errHanging = errors.New("the disk has not finished writing the revocations")

// AwaitDisk runs a write that must come before a change in who is let in, and reports whether it ended. One that
// hangs is left to end by itself, and the change must then be made all the same.
func AwaitDisk(write func()) bool {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		write()
	}()
	return closesWithin(ended, diskWait)
}

func closesWithin(done <-chan struct{}, wait time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(wait):
		return false
	}
}

// saving is a run of writes. It has the ledger's copies to itself until done is closed, by when err is set.
type saving struct {
	done chan struct{}
	err  error
}

func (s *saving) await(wait time.Duration) error {
	if !closesWithin(s.done, wait) {
		return errHanging
	}
	return s.err
}

// unsaved is what a ledger has taken in, and has yet to write.
type unsaved struct {
	parts []*part
	// news is set if they end a credential, and complete if the files lack nothing else.
	news, complete bool
}

// save has the parts written, and whatever the disk has refused before. If that fails or hangs, they go into the spare copy.
func (l *Ledger) save(added []*part) error {
	if len(l.copies.paths) == 0 { // With nowhere to write, nothing may put a revocation off.
		return nil
	}
	l.mu.Lock()
	l.unsaved.parts = append(l.unsaved.parts, added...)
	l.unsaved.news = l.unsaved.news || slices.ContainsFunc(added, l.bringsNews)
	l.unsaved.complete = l.unsaved.complete || !l.inForce.Unknown.Load() || slices.ContainsFunc(added, (*part).isWhole)
	if len(added) == 0 && (l.saving != nil || !l.copies.stale) {
		l.mu.Unlock()
		return nil
	}
	l.lacking = true
	if l.saving == nil {
		l.saving = &saving{done: make(chan struct{})}
		go l.write(l.saving)
	}
	s := l.saving
	l.mu.Unlock()
	err := s.await(diskWait)
	if err != nil && len(added) > 0 {
		l.updateSpare()
	}
	return err
}

// Settle waits for a write that a slow disk has yet to end. Call it before the folder is released.
func (l *Ledger) Settle() error {
	l.mu.Lock()
	s := l.saving
	l.mu.Unlock()
	if s == nil {
		return nil
	}
	return s.await(lastWait)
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
	for more := true; more; more = len(l.unsaved.parts) > 0 {
		next, all := l.unsaved, l.allParts()
		l.unsaved = unsaved{}
		l.mu.Unlock()
		s.err = l.copies.save(next, all)
		l.mu.Lock()
		l.filed = l.filed || s.err == nil
	}
	l.saving, l.lacking = nil, s.err != nil
	needless := l.spared && !l.lacking
	l.mu.Unlock()
	if needless {
		l.updateSpare()
	}
}

// allParts gives what a file has. It needs the lock.
func (l *Ledger) allParts() []*part { return append(l.undoneParts(), l.parts...) }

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
