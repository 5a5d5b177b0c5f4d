package seat

import (
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// Restore takes up the seats in the spool.
func (all *Seats) Restore() error {
	manifests, err := all.cfg.Spool.List(edition.ManifestSuffix)
	if err != nil {
		return err
	}
	if all.Own.files.recall(recordFile, &all.Own.saved, "the age limit that a passenger chose is lost") {
		all.Own.age.chosen.Store(all.Own.saved.AgeLimit)
	}
	err = all.Own.restore(manifests)
	if err != nil {
		return err
	}
	err = all.restorePassengers(manifests)
	if err != nil { // The tablet's own seat can do without them.
		slog.Warn("the passengers' seats can't be read", "error", err)
	}
	all.manifests.orphans = manifests
	for _, s := range all.each() { // Only now is it known which manifests are shared.
		s.Views.lockAndTrim()
	}
	return nil
}

func (s *Seat) restore(manifests []spool.File) error {
	s.Bookmarks.recall()
	return s.Views.recall(manifests)
}

// ago places a saved time on the clock of this run, which setting the date doesn't move.
func ago(now, saved time.Time) time.Time { return now.Add(-max(now.Sub(saved), 0)) }

func (all *Seats) restorePassengers(manifests []spool.File) error {
	records, err := all.cfg.Spool.ListUnder(Folder+"/", "."+recordFile)
	if err != nil {
		return err
	}
	all.cfg.Spool.Recall(departuresFile, &all.departures.latest, "a film that has played since before its seat was forgotten may get a bookmark")
	now := time.Now()
	for _, file := range records {
		s := all.newPassenger(file.Stem, presence{})
		if !s.files.recall(recordFile, &s.saved, "a passenger's seat is lost") || now.Sub(time.UnixMilli(s.saved.Seen)) >= LeftAfter {
			continue
		}
		s.key, s.taken, s.seen = s.saved.Key, time.UnixMilli(s.saved.Taken), ago(now, time.UnixMilli(s.saved.Seen))
		for _, address := range slices.Backward(s.saved.Addresses) {
			s.see(s.seen, address)
		}
		s.age.chosen.Store(s.saved.AgeLimit)
		s.Bookmarks.history = all.departures.historyOf(s.key)
		err = s.restore(manifests)
		if err != nil {
			return err
		}
		s.start(all.cfg.Tasks)
		all.passengers = append(all.passengers, s)
	}
	slices.SortStableFunc(all.passengers, func(a, b *Seat) int { return a.taken.Compare(b.taken) })
	all.restoreTurns()
	return all.deleteStrays()
}

// restoreTurns keeps newcomers from taking those of the seats that were playing.
func (all *Seats) restoreTurns() {
	for _, s := range all.those(func(s *Seat) bool { return s.saved.Playing }) {
		_ = all.Play(s) // The earliest seats get them.
	}
}
