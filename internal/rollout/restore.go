package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// After a restore the disks may be full of a later placement, of which the origin knows nothing. The restored one is
// cut down to what they verify of it, as any step is. Before that is activated, the chunks that it leaves with no copy are
// sought: one more pending placement asks every disk for the most valuable, which any release can answer, and the orders ask
// for all others. It is cut down in turn, and keeps a copy of each chunk that was found. Repair then brings the rest.

// A search's placement asks an access point for at most mostSoughtEach chunks, and the fleet for mostSought. That bounds their memory.
const mostSoughtEach, mostSought = 50_000, 8_000_000

// mostSearches bounds how often the disks are searched again because an access point has dropped out. A later failure costs
// what it does at any other time: its chunks are fetched from the origin. Those that the origin lacks are never deleted.
const mostSearches = 3

// restoreJob gives the restored placement a number of the new era. Access points and tablets may
// have seen numbers that the backup knows nothing of.
func (js *jobs) restoreJob() *Job {
	j := js.newJob(ReasonRestore)
	if j.again = js.snapshot.Active; j.again == nil {
		j.again, j.entry.Basis = js.snapshot.Pending, js.snapshot.State.Pending.Basis
		j.entry.Disks = js.snapshot.State.Pending.Disks
	}
	return j
}

// restoring reports whether the active placement is still the backup's, so that no plan can build on it.
func (k *knowledge) restoring() bool {
	return k.snapshot.Active != nil && k.snapshot.Active.Number.Era < k.Era
}

// servesUnknown reports whether an access point serves a placement that was activated after the backup.
func (k *knowledge) servesUnknown(ap int32) bool {
	var known placement.Number
	if active := k.snapshot.Active; active != nil {
		known = active.Number
	}
	report := k.members.all[ap].Report
	return report != nil && known.Less(report.Serving)
}

// unknownDisks lists the access points that are up and do so.
func (k *knowledge) unknownDisks() (aps []int32) {
	for ap := range int32(k.registered) {
		if k.members.all[ap].Health == Up && k.servesUnknown(ap) {
			aps = append(aps, ap)
		}
	}
	return aps
}

// searchIsDue reports whether the pending placement could take last copies that the leader knows nothing of.
func (k *knowledge) searchIsDue() bool {
	return !k.snapshot.State.Pending.Searched && len(k.unknownDisks()) > 0
}

// isSearch reports whether it asks for copies only to learn who has them.
func (e *Entry) isSearch() bool { return e.Searched && e.GivenUp.Rounds == 0 }

func (s *Snapshot) searches() bool { return s.Pending != nil && s.State.Pending.isSearch() }

func (k *knowledge) answersToSearch() [][]byte {
	if !k.snapshot.searches() {
		return nil
	}
	answers := make([][]byte, len(k.snapshot.Pending.Shares))
	for ap := range answers {
		if k.hasAnswered(int32(ap)) {
			answers[ap] = k.members.all[ap].Report.Found
		}
	}
	return answers
}

// keepFound gives each chunk that the search has found to one of those who have it. It reports whether
// an answer that named any broke off, so that there may be more.
func (j *Job) keepFound(p *placement.Placement) (brokeOff bool) {
	type holder struct{ ap, among int32 }
	holders := map[chunk.ID]holder{}
	for ap, answer := range j.found {
		if p.Unconfirmed[ap] {
			continue
		}
		for id := range j.again.search().Found(answer) {
			brokeOff = brokeOff || len(answer) >= duty.FullAnswerBytes
			k := holders[id]
			k.among++
			// They take turns, so that no disk is left with all of them.
			if (uint64(id.Track)+uint64(id.Index))%uint64(k.among) == 0 {
				k.ap = int32(ap)
			}
			holders[id] = k
		}
	}
	kept := make([][]chunk.ID, len(j.found))
	for id, k := range holders {
		kept[k.ap] = append(kept[k.ap], id)
	}
	parallel.For(len(kept), func(ap int) {
		if len(kept[ap]) > 0 {
			p.Shares[ap] = p.Shares[ap].Including(kept[ap])
		}
	})
	return brokeOff
}

// search turns a superseding placement into a search, if there has been none, or an answer broke off, or an access point has dropped out since.
func (j *Job) search(p *placement.Placement, brokeOff bool) {
	isFirst := !j.entry.Searched
	isOutdated := j.entry.Searches < mostSearches && !slices.Equal(p.Unconfirmed, j.again.Unconfirmed)
	if len(j.unknownDisks) == 0 || !isFirst && !brokeOff && !isOutdated {
		return
	}
	j.entry.Searched = true
	j.entry.Searches++
	sought := mostValuable(p.Table, p.Index().Unheld(), min(mostSoughtEach, mostSought/len(j.unknownDisks)))
	if len(sought) == 0 {
		return
	}
	j.entry.GivenUp.Rounds = 0
	if isFirst {
		requireAll(p, j.unknownDisks)
	}
	parallel.For(len(j.unknownDisks), func(i int) {
		if ap := j.unknownDisks[i]; p.Requires(ap) {
			p.Shares[ap] = p.Shares[ap].Including(sought)
		}
	})
}

// requireAll asks for their planned shares those of some access points that the backup's placement did without.
func requireAll(p *placement.Placement, aps []int32) {
	for _, ap := range aps {
		p.Grow(int(ap) + 1)
		if p.Unconfirmed[ap] {
			p.Shares[ap], p.Unconfirmed[ap] = p.Planned[ap], false
		}
	}
}

func mostValuable(table *placement.Table, ids []chunk.ID, most int) []chunk.ID {
	slices.SortStableFunc(ids, func(a, b chunk.ID) int {
		_, levelOfA := table.Locate(a)
		_, levelOfB := table.Locate(b)
		return cmp.Compare(levelOfB, levelOfA)
	})
	return ids[:min(len(ids), most)]
}
