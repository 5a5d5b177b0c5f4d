package meter

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/model/experience"
)

const (
	// trailSeconds is the longest start whose beginning is still placed rightly, and how long a missed site is borne in mind.
	trailSeconds = 120
	// lagSeconds puts a stall down to where the vehicle was a little earlier, since a site that has just been joined can't have ended it.
	lagSeconds = 3
	// sameSeconds is the longest break within one incident.
	sameSeconds = 5
	// Cellular is silent if bytes came in less than heardShare of an incident's seconds.
	heardShare = 0.25
	// incidentRoom is a report's, less one of each other kind that may follow.
	incidentRoom = experience.MaxIncidents - 2
)

// Links is what a tablet has to fetch by.
type Links struct {
	InRange, ShutOut    bool
	HasCellular, Capped bool
	// Reads goes up whenever bytes come over cellular.
	Reads int64
}

// A trail remembers where the vehicle has lately been, and so gives each incident its place.
type trail struct {
	steps  []step
	reads  int64
	missed int32
	// missedAt is when that site was missed, and inRangeAt when any was last in range.
	missedAt, inRangeAt float64
	// unsent has the incidents that no report has had.
	unsent []incident
}

// A step is one second of the trail.
type step struct {
	at float64
	experience.Place
	// cellular is Working if bytes came in that second.
	cellular experience.Cellular
	shutOut  bool
}

type incident struct {
	experience.Incident
	from, to float64
	// Of the steps that it has covered, bytes came over cellular in heard.
	steps, heard int
}

func (t *trail) follow(now float64, last int32, route []int32, links Links) {
	s := step{at: now, Place: experience.Place{Last: last, Next: experience.NoAP, Missed: experience.NoAP, InRange: links.InRange}, shutOut: links.ShutOut}
	if links.InRange {
		t.inRangeAt = now
	}
	s.IsFar = now > t.inRangeAt+experience.DrainSeconds
	if len(route) > 0 {
		s.Next = route[0]
	}
	if t.missedAt > 0 && now < t.missedAt+trailSeconds {
		s.Missed = t.missed
	}
	switch {
	case !links.HasCellular:
		s.cellular = experience.Absent
	case links.Capped:
		s.cellular = experience.Capped
	case links.Reads == t.reads:
		s.cellular = experience.Silent
	default:
		s.cellular = experience.Working
	}
	t.reads = links.Reads
	t.steps = append(t.steps[max(len(t.steps)-trailSeconds, 0):], s)
}

func (t *trail) miss(now float64, ap int32) { t.missed, t.missedAt = ap, now }

// join tells a vehicle without a route where it has been heading.
func (t *trail) join(ap int32) {
	for i := range t.steps {
		t.steps[i].Place = heading(t.steps[i].Place, ap)
	}
	for i := range t.unsent {
		t.unsent[i].Place = heading(t.unsent[i].Place, ap)
	}
}

func heading(p experience.Place, ap int32) experience.Place {
	if p.Next == experience.NoAP {
		p.Next = ap
	}
	return p
}

// since gives the steps from the last one before a time. There is always one.
func (t *trail) since(at float64) []step {
	if len(t.steps) == 0 {
		return []step{{Place: experience.Place{Last: experience.NoAP, Next: experience.NoAP, Missed: experience.NoAP}}}
	}
	after, _ := slices.BinarySearchFunc(t.steps, at, func(s step, at float64) int { return cmp.Compare(s.at, at) })
	return t.steps[max(after-1, 0):]
}

// suffer takes so many that have begun, and a wait that has lasted until now.
func (t *trail) suffer(now float64, kind experience.Kind, count, seconds float64) {
	from := now - seconds
	steps := t.since(from)
	if kind != experience.SlowStart {
		steps = t.since(from - lagSeconds)
	}
	i := t.incidentFor(kind, from, &steps[0])
	i.from, i.to = min(i.from, from), now
	i.Count += float32(count)
	i.Seconds += float32(seconds)
	for _, s := range steps {
		i.steps++
		if s.cellular == experience.Working {
			i.heard++
		}
	}
}

// isNearlyFull leaves room for a second's incidents, which is one of each kind.
func (t *trail) isNearlyFull() bool { return len(t.unsent) >= incidentRoom-3 }

// incidentFor begins another unless the last of the kind is still going on in the same place, or a report has no room.
func (t *trail) incidentFor(kind experience.Kind, from float64, s *step) *incident {
	for n, i := range slices.Backward(t.unsent) {
		if i.Kind != kind {
			continue
		}
		goesOn := from < i.to+sameSeconds && from < i.from+experience.LongestIncident && i.Last == s.Last && i.InRange == s.InRange
		if goesOn || len(t.unsent) >= incidentRoom {
			return &t.unsent[n]
		}
		break
	}
	t.unsent = append(t.unsent, incident{Incident: experience.Incident{Kind: kind, Place: s.Place, Cellular: s.cellular, ShutOut: s.shutOut}, from: from})
	return &t.unsent[len(t.unsent)-1]
}

// take gives the incidents for a report that is made now.
func (t *trail) take(now float64) (told []experience.Incident) {
	for _, i := range t.unsent {
		i.Before, i.Lasted = float32(now-i.from), float32(i.to-i.from)
		if i.Cellular == experience.Silent || i.Cellular == experience.Working {
			i.Cellular = experience.Working
			if float64(i.heard) < heardShare*float64(i.steps) {
				i.Cellular = experience.Silent
			}
		}
		told = append(told, i.Incident)
	}
	t.unsent = nil
	return told
}
