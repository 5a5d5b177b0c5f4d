package flow

import (
	"cmp"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/scenario"
)

// Where a vehicle has come from says where it is heading: one that has kept to the quickest way for a
// mile will hardly turn back. journal/picture.md has the trials.
const (
	// LongestRun is the most access points of a vehicle's past that the model goes by.
	LongestRun = 24
	// leastTrips must have taken a run for it to be kept, so that no single trip can be read back.
	leastTrips = 10
)

// runLengths are those at which runs are told apart. A Turn stands for a run of two.
var runLengths = []int{3, 5, 8, 14, LongestRun}

// A RunTurn counts the trips that went on to one access point after the same run of others.
type RunTurn struct {
	_ struct{} `cbor:",toarray"`
	// Run is a hash. Two runs that share one only blur each other's counts.
	Run   uint32
	To    int32
	Count uint32
}

func hashRun(run []int32) uint32 {
	const mixer = 0xbf58476d1ce4e5b9
	hash := uint64(len(run))
	for _, ap := range run {
		hash = (hash ^ hash>>29 + uint64(uint32(ap))) * mixer
	}
	return uint32(hash >> 32)
}

// afterRun gives the turns after the longest known run that the past ends in, or none.
func (m *Model) afterRun(past []int32) (turns []RunTurn) {
	if m == nil || len(past) == 0 {
		return nil
	}
	ap := int(past[len(past)-1])
	if ap < 0 || ap >= len(m.Runs) {
		return nil
	}
	for _, length := range runLengths {
		if len(past) < length || len(turns) == 1 {
			break
		}
		longer := turnsOf(m.Runs[ap], hashRun(past[len(past)-length:]))
		if len(longer) == 0 {
			break
		}
		turns = longer
	}
	return turns
}

func turnsOf(sorted []RunTurn, run uint32) []RunTurn {
	first, _ := slices.BinarySearchFunc(sorted, run, func(t RunTurn, run uint32) int { return cmp.Compare(t.Run, run) })
	end := first
	for end < len(sorted) && sorted[end].Run == run {
		end++
	}
	return sorted[first:end]
}

// A passage is one trip's passing of an access point, at a place in its list of them that is not the last.
type passage struct{ trip, place int32 }

// A runCounter gathers the turns after the runs that end at one access point.
type runCounter struct {
	trips [][]int32
	turns []RunTurn
}

// countRuns gives Model.Runs.
func countRuns(aps int, vehicles []scenario.Vehicle) [][]RunTurn {
	trips := tripsOf(vehicles)
	passages := make([][]passage, aps)
	for n, trip := range trips {
		for place := 1; place+1 < len(trip); place++ {
			passages[trip[place]] = append(passages[trip[place]], passage{int32(n), int32(place)})
		}
	}
	return parallel.Map(aps, func(ap int) []RunTurn {
		c := runCounter{trips: trips}
		c.split(passages[ap], runLengths)
		slices.SortFunc(c.turns, func(a, b RunTurn) int {
			return cmp.Or(cmp.Compare(a.Run, b.Run), cmp.Compare(a.To, b.To), cmp.Compare(a.Count, b.Count))
		})
		return c.turns
	})
}

// tripsOf gives the access points of each trip, in order.
func tripsOf(vehicles []scenario.Vehicle) (trips [][]int32) {
	for _, v := range vehicles {
		var trip []int32
		for i, c := range v.Contacts {
			if i > 0 && c.Enter-v.Contacts[i-1].Enter > LongestHop {
				trips = append(trips, trip)
				trip = nil
			}
			trip = append(trip, c.AP)
		}
		trips = append(trips, trip)
	}
	return trips
}

// split counts the turns after each run of the first length, and splits further those that leave a doubt.
func (c *runCounter) split(passages []passage, lengths []int) {
	if len(lengths) == 0 {
		return
	}
	byRun := map[uint32][]passage{}
	for _, p := range passages {
		past := c.trips[p.trip][:p.place+1]
		if len(past) >= lengths[0] {
			run := hashRun(past[len(past)-lengths[0]:])
			byRun[run] = append(byRun[run], p)
		}
	}
	for run, alike := range byRun {
		// A trip counts once, or a bus that goes back and forth would pass for many.
		counted := slices.CompactFunc(slices.Clone(alike), func(a, b passage) bool { return a.trip == b.trip })
		if len(counted) < leastTrips {
			continue
		}
		turns := c.tally(run, counted)
		c.turns = append(c.turns, turns...)
		if len(turns) > 1 {
			c.split(alike, lengths[1:])
		}
	}
}

func (c *runCounter) tally(run uint32, passages []passage) (turns []RunTurn) {
	for _, p := range passages {
		to := c.trips[p.trip][p.place+1]
		at := slices.IndexFunc(turns, func(t RunTurn) bool { return t.To == to })
		if at < 0 {
			at = len(turns)
			turns = append(turns, RunTurn{Run: run, To: to})
		}
		turns[at].Count++
	}
	return turns
}

func lastTwo(past []int32) (from, ap int32) {
	from, ap = None, None
	for _, next := range past[max(len(past)-2, 0):] {
		from, ap = ap, next
	}
	return from, ap
}

func tripsIn(turns []RunTurn) (trips uint32) {
	for _, t := range turns {
		trips += t.Count
	}
	return trips
}

// DrawAfter is Draw for a vehicle that has passed these access points, of which the last is in range.
func (m *Model) DrawAfter(past []int32, dice float64) Turn {
	from, ap := lastTwo(past)
	turns := m.afterRun(past)
	left := uint32(dice * float64(tripsIn(turns)))
	for _, t := range turns {
		if left < t.Count {
			return m.Pass(from, ap, t.To)
		}
		left -= t.Count
	}
	return m.Draw(from, ap, dice)
}

// LikeliestAfter is Likeliest for such a vehicle.
func (m *Model) LikeliestAfter(past []int32) (best Turn, chance float64) {
	from, ap := lastTwo(past)
	turns := m.afterRun(past)
	if len(turns) == 0 {
		return m.Likeliest(from, ap)
	}
	most := slices.MaxFunc(turns, func(a, b RunTurn) int { return cmp.Compare(a.Count, b.Count) })
	return m.Pass(from, ap, most.To), float64(most.Count) / (float64(tripsIn(turns)) + unseenTrips)
}

// checkRuns reports stored runs that no Build could have counted.
func (m *Model) checkRuns() error {
	for _, turns := range m.Runs {
		for _, t := range turns {
			if t.To < 0 || t.To >= m.APs() {
				return fmt.Errorf("flow model: impossible turn %+v", t)
			}
		}
	}
	return nil
}
