// Package journey samples journeys: the access points that a tablet meets between the start of a
// view and a chunk's deadline. They come from measured contacts, and from the road graph where
// those are few.
package journey

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"velmora.example/roadside.git/internal/scenario"
)

const (
	// longestGap is how long a vehicle may meet no access point before its trip counts as over.
	longestGap = 900
	// transferS is the least time in range that is any use for a chunk.
	transferS = 0.5
)

// Trip is a vehicle's contacts, in order of time, with no long gap.
type Trip []scenario.Contact

func (t Trip) seconds() float64 { return float64(t[len(t)-1].Leave - t[0].Enter) }

// Traffic is a city's trips.
type Traffic struct {
	aps    int
	joinS  float32
	trips  []Trip
	totals []float64 // running total of the trips' seconds

	// Contacts counts each access point's contacts.
	Contacts []float64
}

// NewTraffic splits measured contacts into trips, and adds trips along the roads for the access
// points that have few. Contacts that are out of order or name no access point are left out.
func NewTraffic(roads *Roads, vehicles []scenario.Vehicle, joinS float64) *Traffic {
	aps := len(roads.sites)
	t := &Traffic{aps: aps, joinS: float32(joinS), Contacts: make([]float64, aps)}
	for _, v := range vehicles {
		from := 0
		for i, c := range v.Contacts {
			switch {
			case c.AP < 0 || int(c.AP) >= aps || !(c.Leave > c.Enter && c.Leave-c.Enter < 1e6):
				t.add(v.Contacts[from:i])
				from = i + 1
			case i > from && (c.Enter < v.Contacts[i-1].Enter || c.Enter > v.Contacts[i-1].Leave+longestGap):
				t.add(v.Contacts[from:i])
				from = i
			}
		}
		t.add(v.Contacts[from:])
	}
	for _, trip := range roads.fillIn(t.Contacts) {
		t.add(trip)
	}
	return t
}

func (t *Traffic) add(trip Trip) {
	if len(trip) == 0 {
		return
	}
	t.totals = append(t.totals, t.seconds()+trip.seconds())
	t.trips = append(t.trips, trip)
	for _, c := range trip {
		t.Contacts[c.AP]++
	}
}

// seconds sums the length of all trips.
func (t *Traffic) seconds() float64 {
	if len(t.totals) == 0 {
		return 0
	}
	return t.totals[len(t.totals)-1]
}

// draw gives the contacts of a random stretch of a trip. Where it can, the stretch ends before the
// trip does, since the end of a measurement is not the end of the driving.
func (t *Traffic) draw(r *rand.Rand, at, seconds float64) []scenario.Contact {
	i, _ := slices.BinarySearch(t.totals, at*t.seconds())
	trip := t.trips[i]
	start := trip[0].Enter + float32(r.Float64()*max(0, trip.seconds()-seconds))
	end := start + float32(seconds)
	trip = trip[sort.Search(len(trip), func(i int) bool { return trip[i].Leave >= start+transferS }):]
	return trip[:sort.Search(len(trip), func(i int) bool { return trip[i].Enter+t.joinS+transferS > end })]
}

// Sample is a set of journeys, which can be looked up both ways.
type Sample struct {
	aps             int
	stops, stopsEnd []int32
	// The journeys past each access point are listed when they are first asked for.
	listed            sync.Once
	passes, passesEnd []int32

	// Slack gives each journey's length in seconds.
	Slack []float32
}

// Sample draws journeys until they pass each access point about depth times on average. Slack
// draws the seconds from a view's start to the deadline.
func (t *Traffic) Sample(seed uint64, depth int, slack func(*rand.Rand) float64) *Sample {
	const golden = 0.6180339887498949
	r, size := rand.New(rand.NewPCG(seed, 1)), depth*t.aps
	s := &Sample{aps: t.aps, stops: make([]int32, 0, size+t.aps), stopsEnd: []int32{0}}
	lastJourney := make([]int32, t.aps)
	// Steps of the golden ratio spread the draws over the trips more evenly than chance would.
	for at := r.Float64(); len(t.trips) > 0 && len(s.stops)+2*s.Len() < size; {
		if at += golden; at >= 1 {
			at--
		}
		seconds, journey := slack(r), int32(len(s.stopsEnd))
		for _, c := range t.draw(r, at, seconds) {
			if lastJourney[c.AP] != journey && c.Leave-c.Enter >= t.joinS+transferS {
				lastJourney[c.AP] = journey
				s.stops = append(s.stops, c.AP)
			}
		}
		s.stopsEnd, s.Slack = append(s.stopsEnd, int32(len(s.stops))), append(s.Slack, float32(seconds))
	}
	return s
}

func (s *Sample) listPasses() {
	s.passesEnd = make([]int32, s.aps+1)
	for _, ap := range s.stops {
		s.passesEnd[ap+1]++
	}
	for ap := range s.aps {
		s.passesEnd[ap+1] += s.passesEnd[ap]
	}
	s.passes = make([]int32, len(s.stops))
	next := slices.Clone(s.passesEnd)
	for j := range int32(s.Len()) {
		for _, ap := range s.Stops(j) {
			s.passes[next[ap]] = j
			next[ap]++
		}
	}
}

// Len counts the journeys.
func (s *Sample) Len() int { return len(s.Slack) }

// Stops gives the access points of a journey, each once, in the order in which they are first met.
func (s *Sample) Stops(journey int32) []int32 {
	return s.stops[s.stopsEnd[journey]:s.stopsEnd[journey+1]]
}

// Passing gives the journeys that meet an access point.
func (s *Sample) Passing(ap int32) []int32 {
	s.listed.Do(s.listPasses)
	return s.passes[s.passesEnd[ap]:s.passesEnd[ap+1]]
}
