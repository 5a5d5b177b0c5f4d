package rollout

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// uses reports whether an access point has copies, or is meant to have some.
func (l *Layout) uses(ap int32) bool { return int(ap) < len(l.holds) && l.holds[ap] }

// downOrUnused adds to the access points that are down those that a placement has no use for: the retired,
// and those without room for a chunk. No target counts on them.
func downOrUnused(p *placement.Placement, down []bool) []bool {
	marks := make([]bool, len(p.Shares))
	copy(marks, down)
	for ap := range marks {
		marks[ap] = marks[ap] || p.Shares[ap].IsEmpty() && p.Planned[ap].IsEmpty()
	}
	return marks
}

// LacksEarlyCopies reports whether an early chunk is short of its target on the confirmed access points, or there are none of those.
func (l *Layout) LacksEarlyCopies() bool {
	down := downOrUnused(l.Placement, l.Unconfirmed)
	return !slices.Contains(down, false) || plan.ShortEarly(l.Placement, down) > 0
}

// HasEarlyCopy reports whether a confirmed access point has any of a track's early chunks.
func (l *Layout) HasEarlyCopy(track chunk.TrackID) bool {
	entry := l.Table.Entry(track)
	if entry == nil {
		return false
	}
	for index := range min(entry.Count(), plan.EarlyChunks) {
		if len(l.index.Holders(chunk.ID{Track: track, Index: index}, nil)) > 0 {
			return true
		}
	}
	return false
}
