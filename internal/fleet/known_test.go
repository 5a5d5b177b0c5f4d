package fleet_test

import (
	"testing"

	"velmora.example/roadside.git/internal/known"
)

func TestKnownIssueASalvageGoesOnFromAnEarlierSaveIfTheLatestIsDamaged(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 1)
	r.watchFilm(1)
	snapshot := r.snapshot()
	r.StartAll()
	r.watchFilm(2)
	r.watchFilm(3)
	r.stopAll()
	r.damage(r.named().Meters)
	r.salvage(snapshot)
	r.StartAll()
	rows := r.watchFilm(4)
	known.Bug(t, rows[0].Seconds == 16 || rows[0].Incomplete, "of 16 s, the totals have %g, and are not called incomplete", rows[0].Seconds)
}
