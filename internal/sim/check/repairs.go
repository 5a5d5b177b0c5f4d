package check

import (
	"hash/fnv"
	"slices"
	"strconv"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// Counting a city's copies takes seconds, so it is done every lookRounds, and not in the usualRounds that most repairs end within.
	usualRounds, lookRounds = 20, 10
	// mostIdleRounds is well beyond the rounds that make room, and those that undo that.
	mostIdleRounds = 30
)

// repairRun is a row of placements for one plan and one set of confirmed access points.
type repairRun struct {
	fleet, shares uint64
	// rounds counts those that changed a share, and least is the least that was missing, first at round leastAt.
	rounds, leastAt int
	least           missingCopies
}

// missingCopies counts, in order of weight, the early and the late copies that are short of their targets,
// and the planned ones that their own access points lack.
type missingCopies [3]int

// repairEnds checks that a repair does not go on moving copies without lowering what is missing.
func (c *Checker) repairEnds(e *history.Event, p *placement.Placement) {
	run := &c.repair
	fleet, shares := digestOf(p.Planned, p.Unconfirmed), digestOf(p.Shares, p.Unconfirmed)
	if fleet != run.fleet {
		*run = repairRun{fleet: fleet}
	}
	if shares == run.shares {
		return
	}
	run.shares = shares
	run.rounds++
	if run.rounds < usualRounds || run.rounds%lookRounds != 0 {
		return
	}
	missing := countMissing(p)
	if run.leastAt == 0 || slices.Compare(missing[:], run.least[:]) < 0 {
		run.least, run.leastAt = missing, run.rounds
	}
	idle := run.rounds - run.leastAt
	c.expect(NothingLost, idle != mostIdleRounds, e,
		"repair does not end: the %d placements up to %s moved copies, and no fewer are missing", idle, p.Number)
}

func digestOf(shares []*placement.Share, unconfirmed []bool) uint64 {
	h := fnv.New64a()
	for ap, share := range shares {
		digest := share.Digest()
		h.Write(strconv.AppendBool(digest[:], unconfirmed[ap]))
	}
	return h.Sum64()
}

func countMissing(p *placement.Placement) (missing missingCopies) {
	const early, late, planned = 0, 1, 2
	index := p.Index()
	var holders []int32
	for _, e := range p.Table.Entries() {
		p.Table.Walk(&e, func(i, lane int32, _ placement.Level) {
			id, kind := chunk.ID{Track: e.Track, Index: i}, late
			if isEarly(p.Table, lane) {
				kind = early
			}
			holders = index.Holders(id, holders[:0])
			missing[kind] += max(index.Target(id)-len(holders), 0)
		})
	}
	for ap, share := range p.Shares {
		if p.Unconfirmed[ap] {
			continue
		}
		for range p.Planned[ap].Minus(share) {
			missing[planned]++
		}
	}
	return missing
}
