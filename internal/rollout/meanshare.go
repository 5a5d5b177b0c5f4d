package rollout

import (
	"math"

	"velmora.example/roadside.git/internal/model/placement"
)

// sampledShares are enough for the size that operators are told.
const sampledShares = 16

// meanShare estimates the size of the mean of some shares.
func meanShare(all []*placement.Share) int64 {
	byTable, sampled := map[*placement.Table][]*placement.Share{}, int64(0)
	for ap := 0; ap < len(all); ap += len(all)/sampledShares + 1 {
		share := all[ap]
		byTable[share.Table()] = append(byTable[share.Table()], share)
		sampled++
	}
	var bytes int64
	for table, shares := range byTable {
		bytes += selectedBytes(table, shares)
		for _, share := range shares {
			bytes += exceptedBytes(share)
		}
	}
	return bytes / max(sampled, 1)
}

// selectedBytes sums what the cuts of a few shares select, in one walk through their table.
func selectedBytes(table *placement.Table, shares []*placement.Share) (bytes int64) {
	var holders [math.MaxUint8 + 1][]uint8 // by level and lane
	for level := range holders {
		holders[level] = make([]uint8, table.Lanes())
	}
	for _, share := range shares {
		for _, cut := range share.Cuts() {
			holders[cut.Level()][cut.Lane()]++
		}
	}
	for level := 1; level < len(holders); level++ {
		for lane, below := range holders[level-1] {
			holders[level][lane] += below
		}
	}
	for _, e := range table.Entries() {
		table.Walk(&e, func(_, lane int32, level placement.Level) {
			bytes += int64(holders[level][lane]) * e.Bytes
		})
	}
	return bytes
}

// exceptedBytes gives the size of a share's singles, less that of its gaps.
func exceptedBytes(share *placement.Share) (bytes int64) {
	for id, held := range share.Exceptions() {
		size := share.Table().Entry(id.Track).Bytes
		if held {
			bytes += size
		} else {
			bytes -= size
		}
	}
	return bytes
}
