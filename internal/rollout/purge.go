package rollout

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Nobody can fill a purged track, so every plan and repair leaves them out. If none comes, the newest placement
// is replaced by the same without them, in a hold too. That sends a table to every access point, so a run of purges is waited out.

const (
	// purgeQuietSeconds without a further purge end a run. It is longer than the origin takes over one title.
	purgeQuietSeconds = 10
	// purgeWaitSeconds is the longest that a purged title keeps its room on the disks.
	purgeWaitSeconds = 300
	// fillingPurgeWaitSeconds takes its place while access points may be asking for the title, and so would soon look stuck.
	fillingPurgeWaitSeconds = stuckSeconds * 2 / 3
)

// purges is what the leader knows of the purged tracks that the newest placement still has.
type purges struct {
	test func(chunk.TrackID) bool
	// named counts them, and noted is that count as of the last Step.
	named, noted int
	// first and last are when the count rose from zero, and when it last rose.
	first, last float64
}

func (p *purges) note(now float64) {
	if p.noted == 0 {
		p.first = now
	}
	if p.named > p.noted {
		p.last = now
	}
	p.noted = p.named
}

// SetPurged gives a test of whether the origin has forgotten a track. It must be quick, and safe for concurrent use.
func (l *Leader) SetPurged(purged func(chunk.TrackID) bool) {
	l.purges.test = purged
	l.lookForPurged()
}

func (l *Leader) lookForPurged() {
	p, newest := &l.purges, l.snapshot.Newest()
	p.named = 0
	if newest == nil || p.test == nil {
		return
	}
	for _, table := range newest.tables {
		entries := table.Entries()
		for i := range entries {
			p.named += count(p.test(entries[i].Track))
		}
	}
}

func (l *Leader) purgeIsDue(now float64) bool {
	p, longest := &l.purges, float64(purgeWaitSeconds)
	if pending := l.snapshot.State.Pending; pending != nil && pending.Bytes > 0 {
		longest = fillingPurgeWaitSeconds
	}
	return p.named > 0 && (now-p.last >= purgeQuietSeconds || now-p.first >= longest)
}

// purgeJob keeps all else of a pending placement: its goal, its deadline and the time that it has had.
func (js *jobs) purgeJob(now float64) *Job {
	j := js.newJob(ReasonPurge)
	j.again, j.purged, j.onlyPurges = js.snapshot.Newest(), js.purges.test, true
	if pending := js.snapshot.State.Pending; pending != nil {
		record := j.entry.Record
		j.entry, j.carriesOn = *pending, true
		j.entry.Record = record
	}
	// Those that are purged while it runs begin a new run.
	js.purges.first = now
	return j
}

// withoutPurged gives the job's placement less the purged tracks. Their copies have counted against the disks until
// now, as they must: they take their room until it is active.
func (j *Job) withoutPurged(p *placement.Placement) *placement.Placement {
	if j.purged == nil || !namesAny(p, j.purged) {
		return p
	}
	if p.Table.HasAny(j.purged) {
		j.entry.Basis.Catalogue = noCatalogue
	}
	return p.WithoutTracks(j.purged)
}

// namesAny reports whether any table of a placement has a track that the test accepts.
func namesAny(p *placement.Placement, accepts func(chunk.TrackID) bool) bool {
	tables := map[*placement.Table]bool{p.Table: true}
	for _, share := range p.Shares {
		tables[share.Table()] = true
	}
	for table := range tables {
		if table.HasAny(accepts) {
			return true
		}
	}
	return false
}
