package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/parallel"
)

const (
	repairDepth = 30
	// A missing copy goes to the best of this many access points, drawn at random.
	tries = 24
	// The first stage replaces firstPart of the lost early copies. It uses the approachPart of the
	// access points whose vehicles most often reach the dark area within approachS.
	firstPart, approachPart, approachS = 0.115, 0.5, 600
)

// assignment gives missing copies to access points, within a fair quota for each.
type assignment struct {
	*repair
	rand  *rand.Rand
	gains [][]uint8 // by lane and access point, in half levels
	quota []float64
	open  []int32 // the access points that have a quota
	at    []int32 // for the lane in hand: each access point's place among its holders, plus one
}

// standIn chooses access points for the missing copies of the stage: early ones first.
func (r *repair) standIn() {
	var early, late []int
	for i := range r.lanes {
		switch {
		case !r.covers(int32(i)) || r.lacking(i, 0) == 0:
		case r.lanes[i].early:
			early = append(early, i)
		default:
			late = append(late, i)
		}
	}
	if len(early)+len(late) == 0 {
		return
	}
	a := &assignment{repair: r, rand: rand.New(rand.NewPCG(1, 5)), at: make([]int32, len(r.limit))}
	a.gains = r.gains(slices.Concat(early, late))
	if r.stage == Approaches {
		a.approaches(early)
		return
	}
	a.share(r.lackingIn(early, 0)+r.lackingIn(late, 0), nil)
	for _, lanes := range [][]int{early, late} {
		// What won't fit is left out from the lowest level up.
		floor, free := 0, 0.0
		for _, ap := range a.open {
			free += float64(r.limit[ap] - r.incoming[ap])
		}
		if float64(r.lackingIn(lanes, 0)) > free {
			floor = int(bisect(0, levels, func(level float32) bool { return float64(r.lackingIn(lanes, int(level)+1)) <= free }))
		}
		for above := 4 * levelsPerOctave; floor > 0 && above > 0; above -= levelsPerOctave / 2 {
			for _, lane := range lanes {
				a.fill(lane, floor+above, 0, math.MaxInt64)
			}
		}
		// Large pieces go first, so that the small ones can even out the load.
		quota := sum(a.quota) / float64(max(len(a.open), 1))
		for _, least := range []float64{quota / 8, quota / 64, 0} {
			for _, lane := range lanes {
				a.fill(lane, floor, int64(least), math.MaxInt64)
			}
		}
		for _, lane := range lanes {
			a.askForRoom(lane)
		}
	}
}

// lacking gives the bytes that a lane is missing from a level up.
func (r *repair) lacking(lane, floor int) (bytes int64) {
	l := &r.lanes[lane]
	for level := max(floor, l.bottom); level <= l.top; level++ {
		bytes += int64(max(r.missing[lane][level], 0)) * (l.bytes[level] - l.bytes[level+1])
	}
	return bytes
}

func (r *repair) lackingIn(lanes []int, floor int) (bytes int64) {
	for _, lane := range lanes {
		bytes += r.lacking(lane, floor)
	}
	return bytes
}

// gains rates each access point as one more holder of each of these lanes, by the journeys past it
// that the holders of the lane's middle level leave uncovered.
func (r *repair) gains(lanes []int) [][]uint8 {
	gains, bands := make([][]uint8, len(r.lanes)), bandsOf(r.now.Table)
	needed := make([]bool, len(bands))
	for _, lane := range lanes {
		needed[r.lanes[lane].band] = true
	}
	samples := parallel.Map(len(bands), func(i int) *journeys {
		if !needed[i] {
			return nil
		}
		return weigh(r.sample(bands[i], planningSeed, repairDepth), len(r.limit))
	})
	parallel.For(len(lanes), func(i int) {
		l := &r.lanes[lanes[i]]
		w := samples[l.band]
		k := ranker{gains: slices.Clone(w.gains), covered: chunk.NewSet(int32(w.Len()))}
		for _, h := range r.holders[lanes[i]] {
			if int(h.cutOff) <= (l.bottom+l.top)/2 {
				k.cover(w, h.ap)
			}
		}
		rated := make([]uint8, len(k.gains))
		for ap, gain := range k.gains {
			rated[ap] = uint8(min(toLevels(float32(gain)+w.floors[ap]), 255))
		}
		gains[lanes[i]] = rated
	})
	return gains
}

// share splits bytes among the chosen access points, or all, so that each is done at the same time.
func (a *assignment) share(bytes int64, chosen []bool) {
	pace := make([]float64, len(a.limit))
	for ap, limit := range a.limit {
		if limit > a.incoming[ap] && (chosen == nil || chosen[ap]) {
			pace[ap] = a.pace(ap)
			a.open = append(a.open, int32(ap))
		}
	}
	a.quota = make([]float64, len(pace))
	enough := func(time float32) bool {
		total, seconds := 0.0, math.Exp2(float64(time))
		for _, ap := range a.open {
			a.quota[ap] = min(pace[ap]*seconds, float64(a.limit[ap]))
			total += max(0, a.quota[ap]-float64(a.incoming[ap]))
		}
		return total >= float64(bytes)
	}
	enough(bisect(-70, 70, enough) + 0.02)
}

// approaches replaces the first part of the lost early copies, on the roads into the dark area.
func (a *assignment) approaches(lanes []int) {
	due := 0.0
	for ap, planned := range a.now.Planned {
		for _, c := range planned.Cuts() {
			if l := &a.lanes[c.Lane()]; l.early && a.now.Unconfirmed[ap] {
				due += firstPart * float64(l.bytes[c.Level()])
			}
		}
	}
	for i, holders := range a.holders {
		for _, h := range holders {
			if l := &a.lanes[i]; l.early {
				level, ok := a.now.Planned[h.ap].CutOff(int32(i))
				if due -= float64(l.bytes[h.cutOff]); ok {
					due += float64(min(l.bytes[level], l.bytes[h.cutOff]))
				}
			}
		}
	}
	lacking := a.lackingIn(lanes, 0)
	a.share(min(int64(due), lacking), a.approaching())
	allowed := int64(0)
	for _, lane := range lanes {
		allowed += int64(math.Ceil(due * float64(a.lacking(lane, 0)) / float64(lacking)))
		allowed -= a.fill(lane, 0, 0, allowed)
	}
}

// approaching marks the access points on the roads that lead into the dark area.
func (a *assignment) approaching() []bool {
	sample := a.traffic().Sample(planningSeed, 4*repairDepth, func(*rand.Rand) float64 { return approachS })
	inbound := make([]float64, len(a.limit))
	for j := range int32(sample.Len()) {
		ahead := 0.0
		for _, ap := range slices.Backward(sample.Stops(j)) {
			if ahead *= 0.9; a.now.Unconfirmed[ap] {
				ahead = 1
			}
			inbound[ap] += ahead + 1e-6
		}
	}
	var open []int
	for ap, limit := range a.limit {
		if limit > 0 {
			open = append(open, ap)
		}
	}
	slices.SortStableFunc(open, func(x, y int) int { return cmp.Compare(inbound[y], inbound[x]) })
	chosen := make([]bool, len(inbound))
	for _, ap := range open[:int(math.Ceil(approachPart*float64(len(open))))] {
		chosen[ap] = true
	}
	return chosen
}

// fill replaces a lane's missing copies from a level up, while a new holder would get at least so
// many bytes and until it has given out the allowed bytes. An access point that already holds the
// lane's top takes only the difference, and leaves a missing copy at its old cut-off.
func (a *assignment) fill(lane, floor int, least, allowed int64) (given int64) {
	l, missing := &a.lanes[lane], &a.missing[lane]
	defer a.take(lane)()
	for level := l.cutOff(floor); level < levels && l.bytes[level] >= least; level = l.cutOff(level + 1) {
		if missing[level] <= 0 {
			continue
		}
		// Each pool is tried until it fails, and the last is drawn up again for as long as it helps.
		for pool, round := a.snug(lane, level), 0; missing[level] > 0 && given < allowed && (round < 2 || len(pool) > 0); {
			ap, within := a.choose(lane, level, pool)
			if ap < 0 || !within && round < 2 {
				if round++; round == 1 {
					pool = a.open
				} else {
					pool = a.able(lane, level)
				}
				continue
			}
			if a.at[ap] == 0 {
				a.holders[lane] = append(a.holders[lane], holder{ap, levels})
				a.at[ap] = int32(len(a.holders[lane]))
			}
			h, bytes := &a.holders[lane][a.at[ap]-1], a.cost(lane, level, ap)
			missing.add(level, int(h.cutOff), -1)
			h.cutOff, a.incoming[ap], given = int16(level), a.incoming[ap]+bytes, given+bytes
		}
	}
	return given
}

// take makes a lane the one in hand, until the caller puts it down.
func (a *assignment) take(lane int) (putDown func()) {
	for i, h := range a.holders[lane] {
		a.at[h.ap] = int32(i + 1)
	}
	return func() {
		for _, h := range a.holders[lane] {
			a.at[h.ap] = 0
		}
	}
}

// askForRoom notes the access points that could take a lane's missing copies next time for the
// fewest bytes, if they dropped some extra copies now.
func (a *assignment) askForRoom(lane int) {
	if a.lacking(lane, 0) == 0 {
		return
	}
	defer a.take(lane)()
	l, below := &a.lanes[lane], int32(0)
	for level := l.cutOff(0); level < levels; level = l.cutOff(level + 1) {
		missing := max(a.missing[lane][level], 0)
		if missing > below {
			for _, ap := range a.cheapest(lane, level, int(missing-below)) {
				a.wanted[ap] += a.needs(lane, level, ap)
			}
		}
		below = missing
	}
}

// cheapest gives so many of the reachable access points that lack the least of a level: holders,
// and if those are too few, others at random.
func (a *assignment) cheapest(lane, level, n int) (aps []int32) {
	may := func(ap int32) bool {
		bytes := a.needs(lane, level, ap)
		return bytes > 0 && !a.now.Unconfirmed[ap] && bytes <= a.budget(int(ap))
	}
	for _, h := range a.holders[lane] {
		if may(h.ap) {
			aps = append(aps, h.ap)
		}
	}
	slices.SortStableFunc(aps, func(x, y int32) int { return cmp.Compare(a.needs(lane, level, x), a.needs(lane, level, y)) })
	for i, first := 0, a.rand.IntN(len(a.at)); i < len(a.at) && len(aps) < n; i++ {
		if ap := int32((first + i) % len(a.at)); a.at[ap] == 0 && may(ap) {
			aps = append(aps, ap)
		}
	}
	return aps[:min(n, len(aps))]
}

// needs gives the bytes that an access point lacks of the lane in hand, from a level up.
func (a *assignment) needs(lane, level int, ap int32) int64 {
	cutOff := levels
	if a.at[ap] > 0 {
		cutOff = int(a.holders[lane][a.at[ap]-1].cutOff)
	}
	return max(0, a.lanes[lane].bytes[level]-a.lanes[lane].bytes[cutOff])
}

// cost gives what an access point needs, or -1 if that is nothing or does not fit.
func (a *assignment) cost(lane, level int, ap int32) int64 {
	if bytes := a.needs(lane, level, ap); bytes > 0 && bytes <= a.limit[ap]-a.incoming[ap] {
		return bytes
	}
	return -1
}

// snug lists the holders that would take only missing copies by going down to a level, or else the
// nearest to that. It lists none if all levels above are missing too, since then any one would do.
func (a *assignment) snug(lane, level int) (pool []int32) {
	l, end := &a.lanes[lane], level
	for end < levels && a.missing[lane][end] > 0 {
		end = l.cutOff(end + 1)
	}
	for ; len(pool) == 0 && end < levels; end = l.cutOff(end + 1) {
		for _, h := range a.holders[lane] {
			if int(h.cutOff) > level && int(h.cutOff) <= end && a.cost(lane, level, h.ap) >= 0 {
				pool = append(pool, h.ap)
			}
		}
	}
	return pool
}

// able lists the access points that can take a level within their quota, or else those that go
// about the least beyond it.
func (a *assignment) able(lane, level int) []int32 {
	var pool []int32
	fullness := func(ap int32) float64 { return float64(a.incoming[ap]+a.cost(lane, level, ap)) / max(a.quota[ap], 1) }
	most := math.Inf(1)
	for _, ap := range a.open {
		if a.cost(lane, level, ap) >= 0 && fullness(ap) <= most {
			pool, most = append(pool, ap), min(most, max(1, 1.05*fullness(ap)))
		}
	}
	return slices.DeleteFunc(pool, func(ap int32) bool { return fullness(ap) > most })
}

// choose tries some of the pool. It gives the one with the most gain among those that stay within
// their quota, or else the one that goes least beyond it, or -1.
func (a *assignment) choose(lane, level int, pool []int32) (best int32, within bool) {
	best, highest := -1, math.Inf(-1)
	for try := range min(tries, len(pool)) {
		ap := pool[try]
		if len(pool) > tries {
			ap = pool[a.rand.IntN(len(pool))]
		}
		bytes := a.cost(lane, level, ap)
		if bytes < 0 {
			continue
		}
		full := float64(a.incoming[ap]+bytes) / max(a.quota[ap], 1)
		score := -full
		if full <= 1 {
			score = float64(a.gains[lane][ap]) + 2*levelsPerOctave*(1-full)
		}
		if score > highest {
			best, highest = ap, score
		}
	}
	return best, highest >= 0
}
