package rollout

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// An access point may have the last copy of a chunk that the origin has lost, and after a restore no placement need say so.
// So an order names the origin's losses. The access point keeps those whatever its shares are, and reports them until they are fetched.

// firstEra follows no restore.
const firstEra = 1

// losses are the origin's, as a desk knows them.
type losses struct {
	duty.Losses
	digest uint64
	era    uint32
}

// SetLosses takes what the origin lacks, and its era.
func (d *Desk) SetLosses(era uint32, lost duty.Losses) {
	d.losses = losses{Losses: lost, digest: lost.Digest(), era: era}
}

// newsFor gives what an access point's order is to say, or nil. While the losses are unknown, those that it
// was last told stand, unless there has been a restore since.
func (l *losses) newsFor(has *duty.Report) *duty.Losses {
	isRestoredSince := max(has.Seq.Era, firstEra) < l.era
	if has.Losses == l.digest || l.Unknown && !isRestoredSince {
		return nil
	}
	return new(l.Losses)
}

// Keeping lists the access points that are up, and have reported a copy of a lost chunk.
func (k *knowledge) Keeping(id chunk.ID) (aps []int32) {
	for ap := range int32(k.registered) {
		m := &k.members.all[ap]
		if m.Health != Up || m.Report == nil {
			continue
		}
		if _, keeps := slices.BinarySearchFunc(m.Report.Kept, id, placement.CompareIDs); keeps {
			aps = append(aps, ap)
		}
	}
	return aps
}
