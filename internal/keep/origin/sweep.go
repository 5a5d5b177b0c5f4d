package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// mostSweepDoublings keeps the wait between failed sweeps to about two minutes.
	mostSweepDoublings   = 9
	lastingSweepFailures = 3
)

// sweeps says when a maintainer sweeps.
type sweeps struct {
	// grace is the time between a request for a sweep and the sweep.
	grace time.Duration
	// next is the earliest time for one.
	next time.Time
	// begun is the last request that has been taken up, and done the revision of the last that has been carried out.
	begun sweepRequest
	done  int64
	// failure is set while the sweep that is due has failed.
	failure atomic.Pointer[sweepFailure]
}

// sweepRequest asks for a sweep of what had been written at some time.
type sweepRequest struct {
	revision int64
	at       time.Time
}

// sweepFailure is the last of a run of failed sweeps.
type sweepFailure struct {
	err   error
	times int
}

// failed doubles the wait before the next attempt.
func (s *sweeps) failed(err error) {
	failure := &sweepFailure{err: err, times: 1}
	if last := s.failure.Load(); last != nil {
		failure.times += last.times
	}
	s.failure.Store(failure)
	s.next = time.Now().Add(settleWait << min(failure.times, mostSweepDoublings))
}

// sweepIfDue deletes the objects that the catalogue does not name. If it can't read a manifest, it deletes nothing more.
func (m *maintainer) sweepIfDue(ctx context.Context) {
	s := &m.sweeps
	forbidden := m.maySweep(ctx)
	if m.shelf.Purges.Overtook(s.begun.revision) {
		s.begun, s.done = sweepRequest{}, 0
	}
	request, due := m.sweepDue()
	if !due {
		s.next = time.Now().Add(s.grace)
		s.failure.Store(nil)
		return
	}
	isNewPurge := s.grace == 0 && request != s.begun.revision // What an earlier one can't delete must not delay it.
	if time.Now().Before(s.next) && !isNewPurge && !m.interrupted() {
		return
	}
	if request != s.begun.revision {
		s.begun = sweepRequest{revision: request, at: time.Now()}
	}
	err := forbidden
	if err == nil {
		err = m.backend.sweep(ctx, s.begun)
	}
	switch {
	case err == nil:
		s.done = request
	case errors.Is(err, errUploading):
		s.failure.Store(nil)
	case ctx.Err() == nil:
		m.config.Log.Warn("can't sweep yet", "shelf", m.name, "error", err)
		s.failed(err)
	}
}

// interrupted reports whether this node's record still says that it is sweeping.
func (m *maintainer) interrupted() bool {
	return slices.Contains(m.catalogue.Shelves.Fence(m.name).Sweeping, m.group.Self.Name)
}

// sweepDue reports whether the latest request for a sweep is still to be carried out. A disk does that again after each
// start: it may have been put back, or have taken a write that the purge had overtaken.
func (m *maintainer) sweepDue() (request int64, due bool) {
	if m.catalogue.Shelves.KeepsStrays(m.name) {
		return 0, m.interrupted()
	}
	request, due = m.catalogue.Shelves.SweepDue(m.name, m.group.Self.Name)
	return request, due || m.config.S3 == nil && request != m.sweeps.done
}

// sweepFault is nil unless sweeps have failed too often for a passing cause.
func (m *maintainer) sweepFault() error {
	failure := m.sweeps.failure.Load()
	if failure == nil || failure.times < lastingSweepFailures {
		return nil
	}
	return fmt.Errorf("%s can't delete what has been purged: %w", m.group.Self.Name, failure.err)
}
