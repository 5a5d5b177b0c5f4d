package rollout

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// A title that gets new details gets new track IDs too, under which no placement has it. A hold keeps fills off the
// backhaul, and this takes none. So in a hold the active placement is replaced by the same under the new IDs.

// republished is what the leader knows of the live tracks that may have had other IDs.
type republished struct {
	tracks []chunk.TrackID
	// unplaced is a digest of those that the active placement lacks, and examined is that of the last job which found nothing to rename.
	unplaced, examined uint64
}

// SetRepublished gives the tracks of the live titles that have had an earlier version.
func (k *knowledge) SetRepublished(tracks []chunk.TrackID) {
	k.republished.tracks = tracks
	k.lookForRepublished()
}

func (k *knowledge) lookForRepublished() {
	r, active := &k.republished, k.snapshot.Active
	r.unplaced = 0
	for _, track := range r.tracks {
		if active != nil && active.Table.Entry(track) == nil {
			r.unplaced += uint64(track) // They are hashes already.
		}
	}
}

// detailsWait reports whether a hold may be keeping a title from its own copies. A chain's next link sees to that by itself.
func (k *knowledge) detailsWait() bool {
	r := &k.republished
	return k.held && r.unplaced != 0 && r.unplaced != r.examined && !k.snapshot.continuing()
}

// detailsAreDue lets them take the place of a pending step, which may have an hour to go, and loses nothing by that.
func (l *Leader) detailsAreDue(now float64) bool {
	isFree := l.snapshot.Pending == nil || l.snapshot.pendingIsFilledAhead()
	return l.detailsWait() && isFree && l.aside.job == nil && l.agenda.titleChanges.over(now)
}

func (js *jobs) detailsJob() *Job {
	j := js.newJob(ReasonDetails)
	j.again, j.purged, j.examines = js.snapshot.Active, js.purges.test, js.republished.unplaced
	return j
}

// rename gives nil if no title has kept its bytes.
func (j *Job) rename(input func() (*plan.Input, error)) (*placement.Placement, error) {
	in, err := input()
	if err != nil {
		return nil, err
	}
	j.entry.Basis.Catalogue = noCatalogue
	return plan.Rename(in, j.again.Placement)
}
