package meter

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// ReportsFile has, between an orderly stop and the next start, the reports that the leader had not confirmed.
const ReportsFile = "reports"

const (
	// roomFile holds room for that file while the tablet runs, since a full disk is just when there are refusals to tell of.
	roomFile = "reports.room"
	// roomBytes takes mostSaved of the longest reports.
	roomBytes = 256 << 10
	// mostSaved is a full outbox, and as many of earlier runs.
	mostSaved = 2 * mostKept
)

// holdRoom tries until the disk has it.
func holdRoom(ctx context.Context, store *spool.Store) {
	for store.HoldRoom(roomFile, roomBytes) != nil {
		if !pause.For(ctx, 10*time.Second) {
			return
		}
	}
}

// A savedReport has its Age as of At.
type savedReport struct {
	Report experience.Report
	At     time.Time
	// IsUnsent marks one that no leader can have counted.
	IsUnsent bool
	// WasTaken marks one that need not go before newer ones.
	WasTaken bool
}

func (r *Reporter) save(store *spool.Store, s Situation) {
	r.mu.Lock()
	saved := r.saved
	for _, k := range r.outbox.reports {
		k.Depart(r.now())
		saved = append(saved, savedReport{Report: k.Report, At: time.Now(), WasTaken: k.wasTaken})
	}
	if r.unsent != (experience.Figures{}) {
		saved = append(saved, savedReport{Report: *r.take(s), At: time.Now(), IsUnsent: true})
	}
	r.mu.Unlock()
	if len(saved) == 0 {
		return
	}
	_ = store.Remove(roomFile) // The save may find room all the same.
	if err := store.Keep(ReportsFile, saved[max(len(saved)-mostSaved, 0):]); err != nil {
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
		kept := &keptReport{Report: *report, wasTaken: s.WasTaken}
		kept.putBack()
		r.outbox.add(kept)
		return true
	})
}
