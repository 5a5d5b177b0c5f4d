package rollout

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// Two rules make a switch safe, whatever job has made the placement. It is activated only once every access point that
// it requires is ready: see knowledge.ready. And it is stored only with the last copies of all that its plan places.

// keepings says how sure the leader is that each access point has its active share.
func (k *knowledge) keepings() []placement.Keeping {
	active := k.snapshot.Active
	if active == nil {
		return nil
	}
	keepings := make([]placement.Keeping, len(active.Shares))
	for i := range keepings {
		ap, m := int32(i), &k.members.all[i]
		switch {
		case m.Health == Down || k.servesUnknown(ap):
		case m.intact():
			keepings[i] = placement.SurelyHas
		case active.Requires(ap):
			keepings[i] = placement.MayHave
		}
	}
	return keepings
}

// keepLastCopies completes the job's placement, and gives its index. An access point that is wrongly taken to have
// a copy must fill it, or else is left with its active share.
func (j *Job) keepLastCopies(p *placement.Placement) *placement.Index {
	if j.active == nil {
		return p.Index()
	}
	extrasMakeWay := j.entry.Reason.Repair() && p.Lean()
	return p.KeepLastCopies(j.active.index, func(ap int32, id chunk.ID) placement.Keeping {
		_, wasAsked := j.verified[ap]
		saidItLacks := wasAsked && j.again.Shares[ap].Has(id)
		couldNotRefill := j.keepings[ap] == placement.MayHave && (j.missing[id] || j.foundMissing[id])
		if saidItLacks || couldNotRefill || extrasMakeWay && j.active.index.Target(id) == 0 {
			return placement.Lacks
		}
		return j.keepings[ap]
	})
}

// knownDown lists the access points that are down.
func (k *knowledge) knownDown() (aps []int32) {
	for ap := range k.members.all {
		if k.members.all[ap].Health == Down {
			aps = append(aps, int32(ap))
		}
	}
	return aps
}
