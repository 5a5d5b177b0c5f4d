package seat

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// Forget ends a passenger's seat, and returns once a power cut would not bring it back. A request with the same ID as the
// key's last is a repeat, and leaves the next passenger's seat alone. An empty ID is none.
func (all *Seats) Forget(s *Seat, request string) error {
	return all.forget(func() crowd {
		if request != "" && all.departures.of(s.key).Request == keyOf(request) {
			return nil
		}
		all.noteDeparture(s.key, request)
		return all.passengers.where(func(other *Seat) bool { return other.key == s.key })
	})
}

// Stay gives an ID that changes each time that a seat's key is forgotten by a request.
func (all *Seats) Stay(s *Seat) string {
	all.mu.Lock()
	defer all.mu.Unlock()
	return cmp.Or(all.departures.historyOf(s.key), firstHistory)
}

// ForgetAll is Forget for every passenger.
func (all *Seats) ForgetAll() error {
	err := all.RecallPassengers()
	if err != nil {
		return err
	}
	return all.forget(func() crowd {
		for _, s := range all.passengers {
			all.noteDeparture(s.key, "")
		}
		return slices.Clone(all.passengers)
	})
}

// forgetQuietly keeps the keys' histories, since a film may only have been paused.
func (all *Seats) forgetQuietly(hasLeft func(*Seat) bool) {
	if len(all.those(hasLeft)) > 0 {
		warnOfStrays(all.forget(func() crowd { return all.passengers.where(hasLeft) }))
	}
}

func warnOfStrays(err error) {
	if err != nil {
		slog.Warn("the spool still has some of a passenger who has left", "error", err)
	}
}

// forget calls choose under the lock. What the disk refuses is tried again.
func (all *Seats) forget(choose func() crowd) error {
	all.mu.Lock()
	gone := choose()
	all.passengers = all.passengers.where(func(s *Seat) bool { return !slices.Contains(gone, s) })
	all.mu.Unlock()
	for _, s := range gone {
		all.erase(s)
	}
	err := all.finishForgetting()
	if err != nil {
		all.hasStrays.Store(true)
		all.saver.Changed()
	}
	return err
}

func (all *Seats) finishForgetting() error {
	err := errors.Join(all.deleteStrays(), all.saveDepartures(), all.cfg.Viewing.Save()) // The meter's file has the views' titles.
	if err != nil {
		return fmt.Errorf("a seat's files can't be deleted: %w: %w", spool.ErrUnavailable, err)
	}
	return nil
}

// catchUp does what the disk has refused.
func (all *Seats) catchUp() (err error) {
	if all.hasStrays.Swap(false) {
		err = all.finishForgetting()
	}
	if err != nil {
		all.hasStrays.Store(true)
	}
	for _, s := range all.each() {
		err = cmp.Or(all.save(s), err)
	}
	return err
}

// erase takes a seat that can no longer be found.
func (all *Seats) erase(s *Seat) {
	s.stop()
	s.files.end()
	s.files.discard(recordFile)
	s.Views.endAll()
	for _, name := range []string{BookmarksFile, LanguagesFile, historyFile} {
		s.files.discard(name)
	}
}

// deleteStrays deletes each file that is no seat's, as a crash or a disk that fails may leave. Then it syncs the folder.
func (all *Seats) deleteStrays() error {
	found, err := all.cfg.Spool.Names(Folder)
	if err != nil || all.cfg.Spool.Folder() == "" {
		return err
	}
	kept := all.those(anybody) // A seat is among these before it has any file.
	for _, name := range found {
		name = Folder + "/" + name
		if !slices.ContainsFunc(kept, func(s *Seat) bool { return strings.HasPrefix(name, s.files.prefix) }) {
			err = errors.Join(err, all.cfg.Spool.Remove(name))
		}
	}
	return cmp.Or(err, all.cfg.Spool.SyncFolder(Folder))
}

func keyOf(shown string) title.Hash { return title.Sum([]byte(shown)) }
