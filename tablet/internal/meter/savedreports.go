package meter

import (
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// ReportsFile has, between an orderly stop and the next start, the reports that nobody had taken.
const ReportsFile = "reports"

// A savedReport has its Age as of At.
type savedReport struct {
	Report experience.Report
	At     time.Time
	// IsUnsent marks one that no leader can have counted.
	IsUnsent bool
}

func (r *Reporter) save(store *spool.Store, s Situation) {
	r.mu.Lock()
	saved := r.saved
	for _, k := range r.outbox.reports {
		if k.takers == 0 {
			k.Depart(r.now())
			saved = append(saved, savedReport{Report: k.Report, At: time.Now()})
		}
	}
	if r.unsent != (experience.Figures{}) {
		saved = append(saved, savedReport{Report: *r.take(s), At: time.Now(), IsUnsent: true})
	}
	r.mu.Unlock()
	if len(saved) == 0 {
		return
	}
	if err := store.Save(ReportsFile, saved[max(len(saved)-mostKept, 0):]); err != nil {
		slog.Warn("the last reports of what passengers got are lost", "error", err)
	}
}

func (r *Reporter) recall(store *spool.Store) {
	var saved []savedReport
	if !store.Recall(ReportsFile, &saved, "the last reports of what passengers got are lost") {
		return
	}
	isGone := store.Remove(ReportsFile) == nil
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range saved {
		s.IsUnsent = s.IsUnsent && isGone // Another start may send it too.
		r.saved = append(r.saved, s)
	}
	r.takeUpSaved()
}

// takeUpSaved waits for a clock that has been set. A report that has never left counts as made now, so that any leader may sum it.
func (r *Reporter) takeUpSaved() {
	r.saved = slices.DeleteFunc(r.saved, func(s savedReport) bool {
		waited, report := float32(time.Since(s.At).Seconds()), &s.Report
		if waited < 0 {
			return false
		}
		if s.IsUnsent {
			report.Covers += waited
			for i := range report.Incidents {
				report.Incidents[i].Before += waited
			}
		} else {
			report.Age += waited
		}
		report.Arrive(r.now())
		r.outbox.add(report)
		return true
	})
}
