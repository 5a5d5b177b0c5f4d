//go:build linux

package outside

import (
	"fmt"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// From docs/placement.md: a track's early chunks, and the targets' part of what a plan may fill.
const earlyChunks, targetShare = 15, 91.0 / 98

// holders lists the access points that offer each chunk.
type holders map[chunk.ID]map[int]bool

func (j *judge) holders(round census) holders {
	copies := holders{}
	for _, o := range j.Offers {
		for track, set := range o.Placed {
			for index := range set.All() {
				if id := (chunk.ID{Track: track, Index: index}); o.Census == round {
					if copies[id] == nil {
						copies[id] = map[int]bool{}
					}
					copies[id][o.AP] = true
				}
			}
		}
	}
	return copies
}

// census holds the copies that are on offer in the end to the placement's targets, and, since those
// are the planner's own word, to what was on offer before the cut.
func (j *judge) census(known placements) {
	last, left := j.Reports[len(j.Reports)-1], map[int]bool{}
	for _, o := range j.Offers {
		if o.Census == final {
			j.check(onePlacement, "in the end every access point serves the active placement", o.Number == last.Active, o.AP, o.Number, last)
			left[o.AP] = true
		}
	}
	j.check(nothingLost, "a cut of 5% is repaired with no shortfall", last.Repair == "done", last)
	if active := known[last.Active]; active == nil {
		j.check(nothingLost, "the last placement can be had", false, last)
	} else {
		j.copies(active.Index(), len(left))
	}
}

func (j *judge) copies(index *placement.Index, left int) {
	latest := map[string]lookup{}
	for _, l := range j.Lookups {
		latest[l.Title] = l
	}
	before, after := j.holders(beforeCut), j.holders(final)
	offered, due, short := 0, 0, 0
	for _, m := range j.Manifests {
		for i := range int32(titleChunks) {
			id := chunk.ID{Track: m.Track, Index: i}
			have, had, target := len(after[id]), min(len(before[id]), left), index.Target(id)
			if l := latest[m.Title]; l.State != "live" || l.Version != m.Version {
				j.check(onePlacement, "in the end nothing withdrawn or replaced is on offer", have == 0, m.Title, m.Version, i)
				continue
			}
			offered, due, short = offered+have, due+had, short+max(0, had-have)
			j.check(nothingLost, "after repair every target is on offer", have >= target, m.Title, id, have, target)
			if i < earlyChunks {
				j.check(nothingLost, "after repair an early chunk has the copies that it had", have >= had, m.Title, id, have, had)
			}
		}
	}
	j.check(nothingLost, "after repair only extra copies are missing", due > 0 && float64(due-short) >= targetShare*float64(due), due, short)
	j.remarks = append(j.remarks, fmt.Sprintf("in the end: %d copies on offer, and %d missing of the %d from before the cut", offered, short, due))
}

// restarts compares each disk's offers on either side of a restart.
func (j *judge) restarts() {
	before, after := j.holders(beforeRestart), j.holders(afterRestart)
	for id, aps := range before {
		j.check(upgrades, "a disk offers what it did before its restart", maps.Equal(aps, after[id]), id, slices.Sorted(maps.Keys(aps)), slices.Sorted(maps.Keys(after[id])))
	}
}
