package rollout

import (
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// Damage is what the loss of a Repair's access points has cost.
type Damage struct {
	// LostBytes estimates the copies that they had. A title that came after they went adds nothing.
	LostBytes int64
	// AtTargets says that the others hold enough of every chunk, so that the bulk will have nothing to copy.
	AtTargets bool
}

// Damage measures the active placement, which there must be. The first call for each walks its table, so make it on a Copy.
func (l *Leader) Damage() (d Damage) {
	active, stillRequired := l.snapshot.Active, false
	for ap := range int32(l.registered) {
		switch {
		case l.members.all[ap].counted.out == 0 && !l.wasLostBefore(ap):
		case active.Requires(ap):
			d.LostBytes += l.snapshot.State.Active.ShareBytes
			stillRequired = true
		default:
			d.LostBytes += active.unconfirmedBytes()
		}
	}
	d.AtTargets = !stillRequired && !active.isShort()
	return d
}

// meanUnconfirmed estimates the mean share of the access points that it uses and does without. Each keeps the last that it had.
func (l *Layout) meanUnconfirmed() int64 {
	var shares []*placement.Share
	for ap, share := range l.Shares {
		if l.Unconfirmed[ap] && l.holds[ap] {
			shares = append(shares, share)
		}
	}
	return meanShare(shares)
}

// lacksCopies reports whether any chunk is short of its target on the confirmed access points.
func (l *Layout) lacksCopies() bool {
	return plan.IsShort(l.Placement, downOrUnused(l.Placement, l.Unconfirmed))
}
