package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/plan"
)

// switchSeconds is what a link takes beyond its filling: one heartbeat says that all is ready, and orders follow.
const switchSeconds = duty.HeartbeatSeconds

// A fill is what one access point lacks, and the time that it needs for that.
type fill struct {
	bytes   int64
	seconds float64
}

// fleetSeconds estimates how long some links take to fill. Each access point fills ahead without a break, so
// the most burdened one sets the time, unless it is so far behind the fleet that the steps' pace lets it off.
func fleetSeconds(fills []fill, links int) float64 {
	if len(fills) == 0 {
		return 0
	}
	slices.SortFunc(fills, func(a, b fill) int { return cmp.Compare(a.seconds, b.seconds) })
	var all float64
	for _, f := range fills {
		all += float64(f.bytes)
	}
	var fleetDone float64
	left := all
	for i, f := range fills {
		fleetDone = f.seconds
		left -= float64(f.bytes)
		fewAreLate := float64(len(fills)-1-i) <= planPace.late*float64(len(fills))
		if fewAreLate && 3*left < all {
			break
		}
	}
	patience := planPace.patience + linkPace.patience*float64(links-1)
	return min(fills[len(fills)-1].seconds, (1+planPace.margin)*fleetDone+patience)
}

// fillSeconds estimates how long a plan's first link takes to fill, and its whole chain. No link waits for the slow.
func fillSeconds(aps []plan.AP, idle []int64, slow []int32, result *plan.Result) (first, all float64) {
	fillsOf := func(bytes []int64) (fills []fill) {
		for ap, site := range aps[:min(len(aps), len(bytes))] {
			rate := cmp.Or(float64(idle[ap]), site.Backhaul) // It may not have reported, or can't fill just now.
			if rate > 0 && !listed(slow, int32(ap)) {
				fills = append(fills, fill{bytes[ap], float64(bytes[ap]) / rate})
			}
		}
		return fills
	}
	first = fleetSeconds(fillsOf(result.Incoming), 1)
	return first, max(first, fleetSeconds(fillsOf(result.Remaining), max(result.Links, 1)))
}

// secondsToEnd estimates the time for the newest placement, and for the rest of any chain that it is in.
func (st *step) secondsToEnd(now float64, entry *Entry, links int) float64 {
	var fills []fill
	for i := range st.members.all {
		ap, m := int32(i), &st.members.all[i]
		if m.Health != Up || m.retired || m.Report.Idle <= 0 || listed(entry.Slow, ap) {
			continue
		}
		bytes := min(st.lacks(ap, entry), largestClaim)
		// A desk forwards progress only now and then.
		filledSince := min(max(now-m.progressed, 0), progressSeconds)
		fills = append(fills, fill{bytes, max(float64(bytes)/float64(m.Report.Idle)-filledSince, 0)})
	}
	return fleetSeconds(fills, links) + switchSeconds*float64(links)
}

// lacks gives the bytes that an access point has yet to fill for the newest placement and its chain.
func (st *step) lacks(ap int32, entry *Entry) int64 {
	r, pending := st.members.all[ap].Report, st.snapshot.Pending
	inChain := st.snapshot.underWay() || pending.end != nil
	switch {
	case !st.hasAnswered(ap) && st.snapshot.underWay():
		return r.AheadMissing
	case !st.hasAnswered(ap):
		return (entry.Bytes + entry.Later) / int64(max(st.census.up, 1))
	case inChain && entry.Reason.Repair():
		return r.PendingMissing + r.AheadMissing
	case inChain:
		return max(r.PendingMissing, r.AheadMissing)
	}
	return r.PendingMissing
}

// hasAnswered reports whether an access point's figures are for its share of the pending placement,
// or of one that it supersedes.
func (st *step) hasAnswered(ap int32) bool {
	r, pending := st.members.all[ap].Report, st.snapshot.State.Pending
	return r != nil && pending != nil && (!r.Seq.Less(pending.From) || pending.GivenUp.Rounds > 0)
}

// listed reports whether an access point is in a list that is in rising order.
func listed(list []int32, ap int32) bool {
	_, found := slices.BinarySearch(list, ap)
	return found
}
