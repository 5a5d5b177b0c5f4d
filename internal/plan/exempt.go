package plan

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
)

// slowShare of the median rate is where a backhaul counts as slow. A repair may have to wait for any
// that is faster, so it takes at most twice as long as on even backhauls.
const slowShare = 0.5

// Slow lists the backhauls that are far slower than most. A rate of zero is unknown, and not slow.
func Slow(rates []int64) (slow []int32) {
	least := slowShare * float64(median(rates))
	for ap, rate := range rates {
		if rate > 0 && float64(rate) < least {
			slow = append(slow, int32(ap))
		}
	}
	return slow
}

// listed reports whether an access point is in a list that is in rising order.
func listed(aps []int32, ap int) bool {
	_, found := slices.BinarySearch(aps, int32(ap))
	return found
}

// median gives the middle one of the positive values, or 0.
func median(values []int64) int64 {
	positive := slices.DeleteFunc(slices.Clone(values), func(v int64) bool { return v <= 0 })
	if len(positive) == 0 {
		return 0
	}
	slices.Sort(positive)
	return positive[len(positive)/2]
}

// Exempt lists, in rising order, the reachable access points that a repair does not wait for: the
// slow, the stuck, and those whose disks are too small. A chunk that every other reachable access
// point holds is at its target. Where half of the holders would be exempt, they are the rule, and
// only those without room for one chunk are.
func Exempt(p *placement.Placement, fleet Fleet, disks []int64) []int32 {
	var diskless, slow, others []int32
	chunkBytes := p.Table.LargestChunk()
	for ap := range p.Shares {
		switch {
		case fleet.down(ap):
		case disks[ap] < chunkBytes:
			diskless = append(diskless, int32(ap))
		case listed(fleet.Slow, ap) || marked(fleet.Stuck, ap):
			slow = append(slow, int32(ap))
		default:
			others = append(others, int32(ap))
		}
	}
	limited := append(slow, tooSmall(p, others, disks)...)
	if 2*len(limited) >= len(slow)+len(others) {
		return diskless
	}
	return slices.Sorted(slices.Values(append(diskless, limited...)))
}

// tooSmall lists those of the access points whose disks are below the median, and can't hold the
// chunks for which the larger disks are too few.
func tooSmall(p *placement.Placement, aps []int32, disks []int64) (small []int32) {
	if len(aps) == 0 {
		return nil
	}
	bySize := slices.SortedFunc(slices.Values(aps), func(a, b int32) int { return cmp.Compare(disks[b], disks[a]) })
	first := slices.IndexFunc(bySize, func(ap int32) bool { return disks[ap] < disks[bySize[(len(aps)-1)/2]] })
	if first < 0 {
		return nil
	}
	beyond := bytesBeyond(p)
	for rank, ap := range bySize[first:] {
		larger := first + rank - len(small)
		if float64(beyond[larger]) > (1-DefaultReserve)*float64(disks[ap]) {
			small = append(small, ap)
		}
	}
	return small
}

// bytesBeyond gives, for each number of copies, the size of the chunks whose targets are higher.
func bytesBeyond(p *placement.Placement) []int64 {
	wanted := targets(p, len(p.Shares))
	beyond := make([]int64, len(p.Shares)+1)
	for _, e := range p.Table.Entries() {
		p.Table.Walk(&e, func(_, lane int32, level placement.Level) {
			if target := wanted[lane][level]; target > 0 {
				beyond[target-1] += e.Bytes
			}
		})
	}
	for copies := len(p.Shares) - 1; copies >= 0; copies-- {
		beyond[copies] += beyond[copies+1]
	}
	return beyond
}
