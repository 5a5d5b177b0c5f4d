package experience

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnIncidentHasTheCauseOfItsOwnTime(t *testing.T) {
	const a, b, c = 0, 1, 2
	at := func(last, next int32, inRange bool) Place {
		return Place{Last: last, Next: next, Missed: NoAP, InRange: inRange}
	}
	down, full := Finding{Fault: Down}, Finding{Fault: Late, Full: BackhaulFull}
	for name, story := range map[string]struct {
		incident Incident
		atA, atB Finding
		cause    Cause
		site     int32
	}{
		"the next site is dead":           {Incident{Place: at(a, b, false), Cellular: Silent}, full, down, "down", b},
		"the one that it skipped is dead": {Incident{Place: at(a, c, false), Cellular: Absent}, Finding{}, down, "down", b},
		"the usual next one is dead":      {Incident{Place: at(a, NoAP, false), Cellular: Working}, Finding{}, down, "down", b},
		"one that it missed was dead":     {Incident{Place: Place{Last: c, Next: NoAP, Missed: b, InRange: true}}, Finding{}, down, "down", b},
		"a full backhaul":                 {Incident{Place: at(a, b, true), Cellular: Silent}, full, down, "backhaul-full", a},
		"just after a full backhaul":      {Incident{Place: at(a, b, false), Cellular: Absent}, full, Finding{}, "backhaul-full", a},
		"a tunnel after a full backhaul":  {Incident{Place: at(a, b, false), Cellular: Silent}, full, full, NoSignal, NoAP},
		"long after a full backhaul":      {Incident{Place: Place{Last: a, Next: b, Missed: NoAP, IsFar: true}, Cellular: Working}, full, Finding{}, OutOfRange, NoAP},
		"a gap":                           {Incident{Place: at(a, b, false), Cellular: Working}, Finding{}, full, OutOfRange, NoAP},
		"a gap at the cap":                {Incident{Place: at(a, b, false), Cellular: Capped}, Finding{}, Finding{}, CapReached, NoAP},
		"a sound site":                    {Incident{Place: at(a, b, true), Cellular: Silent}, Finding{}, down, Unknown, NoAP},
		"a revoked tablet":                {Incident{Place: at(a, b, true), ShutOut: true}, full, down, ShutOut, NoAP},
		"sites that don't exist":          {Incident{Place: at(math.MaxInt32, math.MinInt32, false)}, full, down, Unknown, NoAP},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreet()
			s.trips(5, false, joined(a), joined(b), joined(c))
			live := func(seconds float64, found ...Finding) {
				for end := s.now + seconds; s.now < end; s.now += 2 {
					s.NoteFaults(s.now, found)
				}
			}
			live(60, story.atA, story.atB)
			then := Dated{Incident: story.incident, From: s.now - 20, To: s.now}
			live(600, Finding{}, Finding{})
			live(60, down, down) // Neither the end of its cause nor a later fault changes it.
			cause, site := s.Blame(&then)
			require.Equal(t, story.cause, cause)
			require.Equal(t, story.site, site)
		})
	}
}

func TestALateReportsIncidentsKeepTheirTime(t *testing.T) {
	r := &Report{ID: 64, Figures: map[Figure]float32{Stalls: 1, StalledSeconds: 30}, Incidents: []Incident{{Before: 40, Lasted: 30, Count: 1, Seconds: 30}}}
	r.Arrive(7)
	r.Depart(107) // at the tablet
	r.Arrive(5000)
	r.Depart(5200) // at a site that was cut off
	r.Tidy()
	board := NewBoard()
	heard, _ := board.Hear(1000, r)
	require.Equal(t, []float64{660, 690}, []float64{heard.Incidents[0].From, heard.Incidents[0].To})
	_, isNew := board.Hear(1001, r)
	require.False(t, isNew)
}

func TestAFaultyTabletsIncidentsAreBounded(t *testing.T) {
	nan, board := float32(math.NaN()), NewBoard()
	wild := []Incident{{Kind: 9, Count: 1}, {Cellular: 9, Count: 1}, {Before: nan, Lasted: nan, Count: nan, Seconds: -1}, {Before: 1e30, Lasted: 1e30, Count: 1, Seconds: 1e30}}
	var kept, leftOut int
	var seconds float64
	const hour = 3600
	for n := range 10 * hour {
		r := &Report{Vehicle: "bus", Age: nan, Figures: map[Figure]float32{Stalls: 1e9, StalledSeconds: 1e9}, Incidents: slices.Repeat(wild, 100)}
		r.Tidy()
		heard, _ := board.hearNew(1e6+float64(n)/10, r)
		kept, leftOut = kept+len(heard.Incidents), leftOut+heard.LeftOut
		for _, i := range heard.Incidents {
			require.GreaterOrEqual(t, i.From, 1e6-2.0*mostAge)
			seconds += float64(i.Seconds)
		}
	}
	require.InDelta(t, 40*incidentRate*(hour+firstSeconds), kept, 2)
	require.Equal(t, 10*hour*MaxIncidents/len(wild), kept+leftOut)
	require.LessOrEqual(t, seconds, 40.0*(hour+firstSeconds))
}
