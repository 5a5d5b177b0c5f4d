package fleet

import (
	"cmp"
	"time"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/rollout"
)

// releaseOf describes a plan that is under way, with the new titles that it brings.
func releaseOf(r *rollout.Release, snapshot *rollout.Snapshot, titles []origin.Listing, offset wallOffset) *fleetapi.Release {
	if r == nil {
		return nil
	}
	out := &fleetapi.Release{Reason: string(r.Basis.Reason), Link: r.Link, Links: r.Links, SecondsLeft: r.SecondsLeft, Deadline: offset.timeOf(r.Deadline)}
	table := cmp.Or(snapshot.Pending, snapshot.Active).Table
	since, begun := plannedBefore(r.Basis, snapshot.State, offset)
	for i := range titles {
		title := &titles[i]
		track := title.Tracks[title.Tracks[0].Largest].ID
		switch {
		case table.Entry(track) == nil: // It came too late for this plan.
		case places(snapshot.Active, track):
			if begun && !title.Published.Before(since) {
				out.Placed.Add(title.Name)
			}
		case places(snapshot.Pending, track):
			out.Filling.Add(title.Name)
		default:
			out.Waiting.Add(title.Name)
		}
	}
	return out
}

// plannedBefore gives the time of the plan before a chain's. Only what was published since can be new in the chain.
// Until the chain has begun to place titles, none that is placed is new, whatever its time.
func plannedBefore(basis rollout.Basis, state *rollout.State, offset wallOffset) (at time.Time, begun bool) {
	begun = state.Active != nil && state.Active.Basis.At == basis.At
	if basis.Reason == rollout.ReasonRest || !begun || len(state.Earlier) == 0 {
		return time.Time{}, false
	}
	return offset.timeOf(state.Earlier[0].Basis.At).Truncate(time.Second), true
}
