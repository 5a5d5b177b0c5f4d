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
	Untold  Cellular = iota // the tablet is of a release that does not say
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
	// mostAge is a day. A report or an incident that claims to be older counts as that old.
	mostAge = 24 * 3600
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
	r.Age = within(r.Age, mostAge)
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

// impliedIncidents stands in for those of a tablet that tells only figures. They are put at the report's end.
func impliedIncidents(r *Report, passes []Pass) (implied []Incident) {
	place := Place{Last: NoAP, Next: NoAP, Missed: NoAP}
	for i, pass := range passes {
		switch {
		case pass.Missed:
			place.Missed = pass.AP
		case i == len(passes)-1 && place.Last != NoAP: // It has only just got there.
			place.Next = pass.AP
		default:
			place.Last = pass.AP
		}
	}
	for kind := range kindCount {
		count, seconds := kind.figures()
		i := Incident{Kind: kind, Count: r.Figures[count], Seconds: r.Figures[seconds], Place: place}
		if i.Count > 0 || kind == Stall && i.Seconds > 0 {
			i.Lasted = min(i.Seconds/max(i.Count, 1), LongestIncident)
			i.Before = i.Lasted
			implied = append(implied, i)
		}
	}
	return implied
}

// A Dated is an incident on the board's clock.
type Dated struct {
	Incident
	Vehicle, Line string
	From, To      float64
	// Mark is the same for each copy of it, and 0 if its report has no ID. It does not show which reports are one tablet's.
	Mark uint32
}

// date gives a report's incidents, of whose figures a share could have happened.
func date(now float64, r *Report, passes []Pass, share float64) (dated []Dated) {
	incidents := r.Incidents
	if len(incidents) == 0 {
		incidents = impliedIncidents(r, passes)
	}
	for n, i := range incidents {
		i.Count = float32(math.Ceil(float64(i.Count) * share))
		i.Seconds = min(i.Seconds*float32(share), (i.Lasted+1)*viewing.MostSeats)
		d := Dated{Incident: i, Vehicle: r.Vehicle, Line: r.Line, From: now - float64(r.Age) - float64(i.Before)}
		d.To = d.From + float64(i.Lasted)
		if r.ID != 0 {
			d.Mark = uint32(draw.Seed(r.ID).Item(n)) | 1
		}
		dated = append(dated, d)
	}
	return dated
}
