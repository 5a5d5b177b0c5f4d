package seat

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// Only a file that is absent or damaged is lost. One that the disk doesn't give is read again when it is needed, and
// until then nothing is answered that depends on it.

// Restore takes up the seats in the spool.
func (all *Seats) Restore() error {
	manifests, err := all.cfg.Spool.List(edition.ManifestSuffix)
	if err != nil {
		return err
	}
	all.manifests.orphans = manifests
	all.Own.isUnread.Store(true)
	all.Own.files.found, err = all.cfg.Spool.Names("")
	if err != nil {
		return err
	}
	err = all.Own.Views.recall(manifests)
	if err != nil {
		return err
	}
	warnOfUnread(all.recall(all.Own))
	all.areUnlisted.Store(true)
	warnOfUnread(all.RecallPassengers()) // The tablet's own seat can do without them.
	for _, s := range all.each() {       // Only now is it known which manifests are shared.
		s.Views.lockAndTrim()
	}
	return nil
}

func warnOfUnread(err error) {
	if err != nil {
		slog.Warn("a seat can't be used until the disk gives its files", "error", err)
	}
}

// RecallPassengers fails for as long as it is not known which seats there are. None may be taken until then.
func (all *Seats) RecallPassengers() error {
	if !all.areUnlisted.Load() {
		return nil
	}
	all.listing.Lock()
	defer all.listing.Unlock()
	if !all.areUnlisted.Load() {
		return nil
	}
	names, err := all.cfg.Spool.Names(Folder)
	if err != nil {
		return fmt.Errorf("the passengers' seats can't be listed: %w: %w", spool.ErrUnavailable, err)
	}
	err = all.recallDepartures()
	if err != nil {
		return err
	}
	all.takeUp(all.latestOf(names))
	if all.deleteStrays() != nil {
		all.hasStrays.Store(true)
		all.saver.Changed()
	}
	all.areUnlisted.Store(false)
	return nil
}

// latestOf gives each key's latest seat, unless its passenger has left. An earlier one is there only if it could not be deleted.
func (all *Seats) latestOf(names []string) (seats crowd) {
	for _, name := range names {
		text, isRecord := strings.CutSuffix(name, "."+recordFile)
		if !isRecord {
			continue
		}
		all.mu.Lock()
		s := all.newPassenger(text)
		all.mu.Unlock()
		s.files.found = names
		s.isUnread.Store(true)
		warnOfUnread(all.readRecord(s))
		if s.key != (title.Hash{}) {
			seats = append(seats, s)
		}
	}
	slices.SortStableFunc(seats, func(a, b *Seat) int { return a.taken.Compare(b.taken) })
	all.mu.Lock()
	defer all.mu.Unlock()
	return seats.where(func(s *Seat) bool {
		isReplaced := slices.ContainsFunc(seats, func(later *Seat) bool { return later.key == s.key && later.taken.After(s.taken) })
		return time.Since(s.seen) < LeftAfter && !isReplaced && !all.departures.haveEnded(s)
	})
}

func (all *Seats) takeUp(seats crowd) {
	manifests, _ := all.cfg.Spool.List(edition.ManifestSuffix) // It gives only their sizes.
	for _, s := range seats {
		warnOfUnread(s.Views.recall(manifests))
		all.mu.Lock()
		s.Bookmarks.history = all.departures.historyOf(s.key)
		all.passengers = append(all.passengers, s)
		all.mu.Unlock()
		s.Bookmarks.isUnread.Store(true)
		s.start(all.cfg.Tasks)
		if saved := s.earlier.Load(); saved != nil && saved.Playing { // Newcomers must not take their turns.
			_ = all.Play(s) // The earliest seats get them.
		}
	}
}

// Recall must succeed before a request uses a seat, other than to forget it or to set its age limit.
func (all *Seats) Recall(s *Seat) error {
	err := all.recall(s)
	s.wasAsked.Store(true)
	return err
}

func (all *Seats) recall(s *Seat) error {
	err := all.readRecord(s)
	if err != nil {
		return err
	}
	if all.judgeSilence(s) {
		s.Bookmarks.recall()
	}
	return nil
}

func (all *Seats) readRecord(s *Seat) error {
	if !s.isUnread.Load() {
		return nil
	}
	saved := new(record)
	err := s.files.load(recordFile, saved)
	isDamaged := errors.Is(err, spool.ErrDamaged)
	if err != nil && !spool.IsLost(err) {
		return fmt.Errorf("the seat's age limit is not known: %w", err)
	}
	s.age.choosing.Lock()
	defer s.age.choosing.Unlock()
	s.saving.Lock()
	defer s.saving.Unlock()
	if !s.isUnread.Load() {
		return nil
	}
	s.saved = saved
	s.age.chosen.Store(saved.AgeLimit)
	s.isUnkept.Store(saved.IsUnkept)
	if isDamaged {
		slog.Warn("a seat's age limit is lost, so it is 0 until one is chosen on the page or by PUT /seat", "error", err)
		s.age.chosen.Store(new(0))
	}
	if s != all.Own && saved.Key == (title.Hash{}) { // Its name says who was there, and when at the least.
		s.saved, saved = nil, &record{Seen: s.taken.UnixMilli()}
	}
	if s != all.Own {
		all.restorePresence(s, saved)
	}
	s.isUnread.Store(false)
	return nil
}

func (all *Seats) restorePresence(s *Seat, saved *record) {
	all.mu.Lock()
	defer all.mu.Unlock()
	s.earlier.Store(saved)
	s.hasWatched = saved.HasWatched
	if s.key == (title.Hash{}) {
		s.key, s.taken = saved.Key, time.UnixMilli(saved.Taken)
		all.lastTaken = time.UnixMilli(max(all.lastTaken.UnixMilli(), saved.Taken))
	}
	if len(s.addresses) == 0 { // Nobody has asked for it since the start.
		now := time.Now() // This run's clock isn't moved by setting the date.
		s.seen = now.Add(-max(now.Sub(time.UnixMilli(saved.Seen)), 0))
	}
	for _, address := range slices.Backward(saved.Addresses) {
		s.see(s.seen, address)
	}
}
