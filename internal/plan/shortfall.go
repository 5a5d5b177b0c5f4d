package plan

import (
	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/parallel"
	"velmora.example/roadside.git/internal/placement"
)

// Shortfall is how far a placement's copies on reachable access points are below their targets.
type Shortfall struct {
	// Copies, EarlyCopies and Bytes count what is missing.
	Copies, EarlyCopies, Bytes int64
}

// counts gives a number of copies for each level of a lane.
type counts [levels + 1]int32

// copies counts, for each lane and level, the shares that hold it.
func copies(lanes int32, shares []*placement.Share) []counts {
	all := make([]counts, lanes)
	for _, s := range shares {
		for _, c := range s.Cuts() {
			all[c.Lane()][c.Level()]++
		}
	}
	for i := range all {
		for level := 1; level <= levels; level++ {
			all[i][level] += all[i][level-1]
		}
	}
	return all
}

// targets gives the target copy counts of each lane and level.
func targets(p *placement.Placement, reachable int) []counts {
	all := copies(p.Table.Lanes(), p.Planned)
	parallel.For(len(all), func(lane int) {
		for level, planned := range all[lane] {
			if planned > 0 {
				all[lane][level] = int32(min(p.Target(int32(lane), int(planned)), reachable))
			}
		}
	})
	return all
}

// Short counts the copies that p lacks on the confirmed access points that are not down.
func Short(p *placement.Placement, down []bool) (short Shortfall) {
	var shares []*placement.Share
	// fewer has what gaps and singles take from the count of each chunk of a track.
	fewer, reachable := map[chunk.TrackID][]int32{}, 0
	for ap, s := range p.Shares {
		if (Fleet{Down: down}).down(ap) {
			continue
		}
		if reachable++; p.Unconfirmed[ap] {
			continue
		}
		shares = append(shares, s)
		for id, single := range s.Exceptions() {
			if fewer[id.Track] == nil {
				fewer[id.Track] = make([]int32, p.Table.Entry(id.Track).Count())
			}
			if single {
				fewer[id.Track][id.Index]--
			} else {
				fewer[id.Track][id.Index]++
			}
		}
	}
	wanted, held := targets(p, reachable), copies(p.Table.Lanes(), shares)
	for _, e := range p.Table.Entries() {
		odd := fewer[e.Track]
		p.Table.Walk(&e, func(index, lane int32, level placement.Level) {
			missing := int64(wanted[lane][level] - held[lane][level])
			if odd != nil {
				missing += int64(odd[index])
			}
			if missing <= 0 {
				return
			}
			short.Copies, short.Bytes = short.Copies+missing, short.Bytes+missing*e.Bytes
			if index < EarlyChunks {
				short.EarlyCopies += missing
			}
		})
	}
	return short
}
