package experience

import (
	"math"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/model/viewing"
)

// A Kind is what a passenger has suffered. Its number travels.
type Kind uint8

// The kinds of incident.
const (
	Stall Kind = iota
	SlowStart
	Refusal
	kindCount
)

func (k Kind) String() string { return [...]string{"stall", "slow-start", "refusal"}[k] }

// figures gives the two that bound a report's incidents of this kind: their number, and their seconds.
func (k Kind) figures() (count, seconds Figure) {
	switch k {
	case Stall:
		return Stalls, StalledSeconds
	case SlowStart:
		return SlowStarts, StartSeconds
	}
	return Failures, retired
}

// Cellular is what a tablet had of that link during an incident. Its number travels.
type Cellular uint8

// The states of cellular.
const (
	Untold  Cellular = iota // the tablet has only just started
	Absent                  // it has none
	Capped                  // the month's is spent
	Silent                  // nothing came
	Working                 // bytes came, if too few
	cellularCount
)

func (c Cellular) String() string { return [...]string{"", "none", "capped", "silent", "working"}[c] }

const (
	// MaxIncidents is more places than a vehicle passes between two reports.
	MaxIncidents = 16
	// LongestIncident is the seconds after which a tablet begins another, so that each is found near its time.
	LongestIncident = 300
	// mostAge is a month. A report or an incident that claims to be older counts as that old.
	mostAge = 30 * 24 * 3600
)

// An Incident is what a vehicle's passengers suffered of one kind, in one place.
type Incident struct {
	Kind Kind `cbor:"1,keyasint,omitzero"`
	// It began Before the report was made, and Lasted so many seconds.
	Before float32 `cbor:"2,keyasint,omitzero"`
	Lasted float32 `cbor:"3,keyasint,omitzero"`
	// Count is how many began, and Seconds the wait of all passengers together.
	Count   float32 `cbor:"4,keyasint,omitzero"`
	Seconds float32 `cbor:"5,keyasint,omitzero"`
	Place
	Cellular Cellular `cbor:"10,keyasint,omitzero"`
	// ShutOut says that the tablet's credential was refused.
	ShutOut bool `cbor:"11,keyasint,omitzero"`
}

// A Place is where a vehicle was, by access points. Each may be NoAP.
type Place struct {
	// Last is the last that it had joined, Next the one after, and Missed one that it had lately passed without joining.
	Last    int32 `cbor:"6,keyasint"`
	Next    int32 `cbor:"7,keyasint"`
	Missed  int32 `cbor:"8,keyasint"`
	InRange bool  `cbor:"9,keyasint,omitzero"`
	// IsFar says that it had been out of range for over DrainSeconds.
	IsFar bool `cbor:"12,keyasint,omitzero"`
}

// Arrive and Depart keep a report's Age true while it waits. Each holder calls them with its own steady clock.
func (r *Report) Arrive(now float64) { r.made = now - float64(r.Age) }

// Depart is described at Arrive.
func (r *Report) Depart(now float64) { r.Age = float32(max(now-r.made, 0)) }

// tidyIncidents leaves no more in them than the report's figures have.
func (r *Report) tidyIncidents() {
	r.Age, r.Covers = within(r.Age, mostAge), within(r.Covers, mostAge)
	var left Figures
	for figure, value := range r.Figures {
		left[figure] = float64(value)
	}
	take := func(figure Figure, claimed float32) float32 {
		taken := within(claimed, float32(left[figure]))
		left[figure] = max(left[figure]-float64(taken), 0)
		return taken
	}
	var kept []Incident
	for _, i := range r.Incidents[:min(len(r.Incidents), MaxIncidents)] {
		if i.Kind >= kindCount || i.Cellular >= cellularCount {
			continue
		}
		count, seconds := i.Kind.figures()
		i.Count, i.Seconds = take(count, i.Count), take(seconds, i.Seconds)
		i.Before = within(i.Before, mostAge)
		i.Lasted = within(i.Lasted, i.Before)
		if i.Count > 0 || i.Seconds > 0 {
			kept = append(kept, i)
		}
	}
	r.Incidents = kept
}

// within brings v into [0, most], and gives 0 for what is not a number.
func within(v, most float32) float32 {
	if v > 0 {
		return min(v, most)
	}
	return 0
}

// A Dated is an incident on the board's clock.
type Dated struct {
	Incident
	Vehicle, Line string
	From, To      float64
	// Mark is the same for each copy of it. It does not show which reports are one tablet's.
	Mark uint32
}

// date gives a report's incidents, of whose figures a share could have happened.
func date(now float64, r *Report, share float64) (dated []Dated) {
	for n, i := range r.Incidents {
		i.Count = float32(math.Ceil(float64(i.Count) * share))
		i.Seconds = min(i.Seconds*float32(share), (i.Lasted+1)*viewing.MostSeats)
		d := Dated{Incident: i, Vehicle: r.Vehicle, Line: r.Line, From: now - float64(r.Age) - float64(i.Before)}
		d.To = d.From + float64(i.Lasted)
		d.Mark = uint32(draw.Seed(r.ID).Item(n)) | 1
		dated = append(dated, d)
	}
	return dated
}
