package fleet

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/rollout"
)

// releaseOf describes a plan that is under way, with the new titles that it brings.
func releaseOf(r *rollout.Release, snapshot *rollout.Snapshot, titles []origin.Listing, offset wallOffset) *fleetapi.Release {
	if r == nil {
		return nil
	}
	out := &fleetapi.Release{Reason: string(r.Basis.Reason), Link: r.Link, Links: r.Links, SecondsLeft: r.SecondsLeft, Deadline: offset.timeOf(r.Deadline)}
	table := cmp.Or(snapshot.Pending, snapshot.Active).Table
	for i := range titles {
		title := &titles[i]
		track := firstIn(table, title)
		switch {
		case table.Entry(track) == nil: // It came too late for this plan.
		case lists(snapshot.Active, track):
			_, isNew := slices.BinarySearch(snapshot.State.Active.NewTitles, table.Entry(track).Title)
			switch {
			case isNew && snapshot.Active.Rises() && snapshot.Active.Table.Entry(track).Batch > 0:
				out.Filling.Add(title.Name)
			case isNew && places(snapshot.Active, title):
				out.Placed.Add(title.Name)
			case isNew:
				out.Waiting.Add(title.Name)
			}
		case lists(snapshot.Pending, track):
			out.Filling.Add(title.Name)
		default:
			out.Waiting.Add(title.Name)
		}
	}
	return out
}

// releaseWithout gives a copy that names no title which is secret.
func releaseWithout(r *fleetapi.Release, secret map[string]bool) *fleetapi.Release {
	if r == nil {
		return nil
	}
	shown := *r
	shown.Placed, shown.Filling, shown.Waiting = r.Placed.Without(secret), r.Filling.Without(secret), r.Waiting.Without(secret)
	return &shown
}
