package plan

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/model/placement"
)

// A change that the backhaul can't fill by its deadline is made smaller by a discount: a chunk that
// would gain copies is ranked so many levels lower, though never below its level in place. Value for
// each byte thus decides what waits, and the copies that would have made way stay. For that, a chunk that
// would lose copies is ranked as much higher. Else its room would be filled with whatever is not discounted.

const (
	// A chain takes chainOverhead times as long as the median access point needs for its bytes. With
	// less, the deadline cuts its last link short. With more, the backhaul idles before the deadline.
	chainOverhead = 1.15
	// The remainder of a chain under way is past the slow start, and takes only remainderOverhead times as long.
	remainderOverhead = 1.05
	// mostDiscount is three octaves. It still leaves a popular new title its early chunks.
	mostDiscount = 3 * levelsPerOctave
	// A search ends with a plan that takes nearEnough of the time, or after mostTries plans.
	// A city needs one or two. In a small town the bytes come in coarse steps.
	nearEnough, mostTries = 0.92, 5
	// Of the bytes that a discount saves, about keptSaving stay saved once the disks have been filled up again.
	keptSaving = 0.8
	// A disk may grow by growthPart of the bytes that there is time for. A little under all of them, so that
	// the room of withdrawn titles is not filled with further copies of old ones.
	growthPart = 0.9
	// savingsStride samples the chunks. A prime is in step with no band.
	savingsStride = 13
)

// fillSeconds gives the time that the median access point's idle backhaul needs for its bytes.
func (s *start) fillSeconds(bytes []int64) float64 {
	var seconds []float64
	for ap, idle := range s.fleet.Idle {
		if idle > 0 && !s.fleet.down(ap) && !s.halfEmpty(ap) {
			seconds = append(seconds, float64(bytes[ap])/float64(idle))
		}
	}
	if len(seconds) == 0 {
		return 0
	}
	slices.Sort(seconds)
	return seconds[len(seconds)/2]
}

// halfEmpty reports whether a disk is new or wiped. It needs all that it is given, and no chain waits for it.
func (s *start) halfEmpty(ap int) bool { return 2*s.used[ap] <= s.capacity[ap] }

// reachable gives the most that each disk can come to hold in so many seconds.
func (s *start) reachable(seconds float64) ([]int64, error) {
	withdrawn := func(e placement.Entry) bool { return s.track(e.Track) == nil }
	staying, err := placement.NewTable(s.now.Table.Layers(), slices.DeleteFunc(slices.Clone(s.now.Table.Entries()), withdrawn))
	if err != nil {
		return nil, err
	}
	lanes, usual := s.model.lanes(staying), median(s.fleet.Idle)
	return parallel.Map(len(s.used), func(ap int) int64 {
		if s.halfEmpty(ap) {
			return s.capacity[ap]
		}
		growth := growthPart * seconds / chainOverhead * float64(max(s.fleet.Idle[ap], usual))
		return held(lanes, s.now.Shares[ap]) + int64(min(growth, float64(s.capacity[ap])))
	}), nil
}

// inTime reports whether an option can be rolled out in the time that the change has.
func (c Change) inTime(o option) bool { return c.Seconds == 0 || o.seconds <= c.Seconds }

// affordable gives the plan with about the least discount that is in time, or else that with the most.
// Whole is the plan without one.
func (s *start) affordable(whole option, change Change) (option, error) {
	limits, err := s.reachable(change.Seconds)
	if err != nil {
		return whole, err
	}
	stay := change.inertia()
	saved := s.savings(whole.Table.Entries(), whole.Table, whole.Index())
	aim := change.Seconds * (1 + nearEnough) / 2
	// The discount is sought by the bytes that it would save if no cut-off changed.
	over, under := trial{0, whole}, trial{}
	saving := (1 - aim/whole.seconds) * float64(whole.bytes) / keptSaving
	for range mostTries {
		stay.discount = saved.discountFor(saving)
		stay.moveCost = max(firm.moveCost, float32(stay.discount))
		next, err := s.optionWithin(limits, stay, change.SingleSwitch)
		if err != nil {
			return whole, err
		}
		tried := trial{min(saving, saved[mostDiscount]), next}
		if change.inTime(next) {
			under = tried
			saving = over.toward(under, aim)
		} else {
			saving = over.toward(tried, aim)
			over = tried
		}
		if under.seconds >= nearEnough*change.Seconds || over.saving >= saved[mostDiscount] {
			break
		}
	}
	best := under.option
	// The chain can shed a small excess on its way, but nothing makes up for a plan that is far too small.
	if best.Placement == nil || over.seconds-change.Seconds < (nearEnough*change.Seconds-under.seconds)/2 {
		best = over.option
	}
	best.deferred = max(whole.bytes-best.bytes, 0)
	return best, nil
}

// trial is a plan whose discount was to save so many bytes.
type trial struct {
	saving float64
	option
}

// toward gives the saving at which a line through two trials takes so many seconds.
func (t trial) toward(further trial, seconds float64) float64 {
	gained := t.seconds - further.seconds
	if gained <= 0 {
		return math.Inf(1)
	}
	return t.saving + (further.saving-t.saving)*(t.seconds-seconds)/gained
}

// savings gives the bytes that each whole discount would save, if no cut-off changed.
type savings [mostDiscount + 1]float64

// savings estimates them for entries on a table's lanes, which the index ranks.
func (s *start) savings(entries []placement.Entry, table *placement.Table, index *placement.Index) (total savings) {
	each := parallel.Map(len(entries), func(i int) (saved savings) {
		e, span := &entries[i], 0
		inPlace := spansIn(s.now.Table, e.Track)
		table.Walk(e, func(at, lane int32, level placement.Level) {
			for at >= e.Spans[span].End {
				span++
			}
			least := levelOf(inPlace, span)
			if level <= least || (int(at)+i)%savingsStride != 0 {
				return
			}
			copies := len(index.Holding(lane, level))
			for discount := range saved {
				fewer := len(index.Holding(lane, lowered(level, least, discount)))
				saved[discount] += float64(copies-fewer) * float64(e.Bytes) * savingsStride
			}
		})
		return saved
	})
	for _, saved := range each {
		for discount, bytes := range saved {
			total[discount] += bytes
		}
	}
	return total
}

// discountFor gives the discount that saves so many bytes, or the most.
func (s *savings) discountFor(bytes float64) float64 {
	enough := slices.IndexFunc(s[1:], func(saved float64) bool { return saved > bytes })
	if enough < 0 {
		return mostDiscount
	}
	return float64(enough) + max(bytes-s[enough], 0)/(s[enough+1]-s[enough])
}

// levelOf gives the level of one of a track's spans, or the lowest if it has no such span.
func levelOf(spans []placement.Span, span int) placement.Level {
	if span < len(spans) {
		return spans[span].Level
	}
	return 1
}

// lowered gives a level less a discount, which takes it no lower than the level in place.
func lowered(level, inPlace placement.Level, discount int) placement.Level {
	return placement.Level(max(int(level)-discount, int(min(level, inPlace))))
}

// nextLink gives the next link of the active chain. If its remainder would overrun the time that is left,
// the titles that have yet to move get a discount.
func (s *start) nextLink(change Change) (*Result, error) {
	whole, err := s.link(s.now, s.waiting(s.now), math.MaxInt, change.SingleSwitch)
	if err != nil || change.Seconds == 0 {
		return whole, err
	}
	lacking := slices.Clone(whole.Remaining)
	for ap := range lacking {
		reported, known := s.fleet.Lacking[ap]
		if known {
			lacking[ap] = min(lacking[ap], reported)
		}
	}
	needed := remainderOverhead * s.fillSeconds(lacking)
	if needed <= change.Seconds {
		return whole, nil
	}
	smaller := s.now.Clone()
	smaller.Table, err = s.discounted((1 - change.Seconds/needed) * float64(whole.Bytes))
	if err != nil {
		return nil, err
	}
	result, err := s.link(smaller, s.waiting(smaller), math.MaxInt, change.SingleSwitch)
	if err != nil {
		return nil, err
	}
	result.Deferred = max(whole.Bytes-result.Bytes, 0)
	return result, nil
}

// discounted gives the active chain's table, in which the titles that have yet to move bring so many bytes fewer.
func (s *start) discounted(bytes float64) (*placement.Table, error) {
	entries := slices.Clone(s.now.Table.Entries())
	var waiting []placement.Entry
	for _, e := range entries {
		if len(e.Next) > 0 {
			e.Layer, e.Spans = 1, e.Next
			waiting = append(waiting, e)
		}
	}
	saved := s.savings(waiting, s.now.Table, s.now.Index())
	discount := int(math.Ceil(saved.discountFor(bytes)))
	for i := range entries {
		e := &entries[i]
		e.Next = slices.Clone(e.Next)
		for span := range e.Next {
			e.Next[span].Level = lowered(e.Next[span].Level, levelOf(e.Spans, span), discount)
		}
	}
	return placement.NewTable(s.now.Table.Layers(), entries)
}
