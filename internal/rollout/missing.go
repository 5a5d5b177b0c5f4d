package rollout

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// missing is the chunks that the origin has not been able to give. That is no fault of the access points
// that wanted them, and repairs go on without them.
type missing struct {
	// chunks is replaced and never changed, since jobs read it.
	chunks map[chunk.ID]bool
	tracks []chunk.TrackID
	// at is when a step last gave some up.
	at float64
}

// barred gives the chunks that a repair is not to ask for. Like a stall, that ends before the next look.
func (m *missing) barred(now float64) map[chunk.ID]bool {
	if now-m.at >= stallSeconds {
		return nil
	}
	return m.chunks
}

// freedSince reports whether there are chunks that were barred until after a given time, and are no longer.
func (m *missing) freedSince(then, now float64) bool {
	return len(m.chunks) > 0 && then-m.at < stallSeconds && m.barred(now) == nil
}

func (m *missing) add(now float64, ids map[chunk.ID]bool) {
	if len(ids) == 0 {
		return
	}
	maps.Copy(ids, m.barred(now))
	tracks := map[chunk.TrackID]bool{}
	for id := range ids {
		tracks[id.Track] = true
	}
	*m = missing{chunks: ids, tracks: slices.Sorted(maps.Keys(tracks)), at: now}
}

// denied reports whether it is the origin's fault that a stuck access point is so.
func denied(r *duty.Report) bool { return r != nil && r.Denied }

// findMissing takes the placement that supersedes the job's, and notes what the denied access points have been let off.
func (j *Job) findMissing(reduced *placement.Placement) {
	j.foundMissing = map[chunk.ID]bool{}
	for _, ap := range j.denied {
		if reduced.Requires(ap) {
			for id := range j.again.Shares[ap].Minus(reduced.Shares[ap]) {
				j.foundMissing[id] = true
			}
		}
	}
}
