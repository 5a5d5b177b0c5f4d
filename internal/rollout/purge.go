package rollout

import "velmora.example/roadside.git/internal/media/chunk"

// Nobody can fill a purged track, so no placement may name one. Whatever else is under way, and in a
// hold too, the newest placement is first replaced by the same without them.

// SetPurged gives a test of whether the origin has forgotten a track. It must be quick, and safe for concurrent use.
func (l *Leader) SetPurged(purged func(chunk.TrackID) bool) {
	l.purged = purged
	l.lookForPurged()
}

func (l *Leader) lookForPurged() {
	l.namesPurged = false
	newest := l.snapshot.Newest()
	if newest == nil || l.purged == nil {
		return
	}
	for _, table := range newest.tables {
		l.namesPurged = l.namesPurged || table.HasAny(l.purged)
	}
}

// purgeJob keeps all else of a pending placement: its goal, its deadline and the time that it has had.
func (l *Leader) purgeJob() *Job {
	j := l.newJob(ReasonPurge)
	j.again, j.purged = l.snapshot.Newest(), l.purged
	if pending := l.snapshot.State.Pending; pending != nil {
		record := j.entry.Record
		j.entry, j.carriesOn = *pending, true
		j.entry.Record = record
	}
	if j.again.Table.HasAny(l.purged) {
		j.entry.Basis.Catalogue = noCatalogue
	}
	return j
}
