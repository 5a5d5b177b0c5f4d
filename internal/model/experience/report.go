// Package experience sums up what passengers get, from their tablets' reports: by line, by vehicle, and
// for each site's radio. A report names no passenger and no title.
//
// The package has no I/O and no clock, and is not safe for concurrent use. Times are in seconds.
package experience

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A Figure is one thing that tablets count. Its number travels, so new ones go at the end.
type Figure uint8

// The figures.
const (
	// PlayedSeconds is the film that players were given, and StalledSeconds their waits in mid-film.
	PlayedSeconds Figure = iota
	StalledSeconds
	Stalls
	// Starts counts the views that got a first chunk, StartSeconds their waits for it, and SlowStarts
	// those over SlowStartSeconds.
	Starts
	StartSeconds
	SlowStarts
	// Failures counts the requests for a title or a chunk that a player was refused.
	Failures
	// retired is the number of a figure that is no longer sent.
	retired
	// WatchedBytes is the film played, in its largest rung.
	WatchedBytes
	// Joins and Misses count the access points that were joined, and those that were passed unjoined.
	Joins
	Misses
	// rungSeconds is the first of Rungs figures that divide PlayedSeconds.
	rungSeconds
	// CellularBytes is all that went over cellular, either way. The month's count has them by the tablet's claims.
	CellularBytes = rungSeconds + Rungs
	figureCount   = CellularBytes + 1
)

const (
	// Rungs is how many rungs are told apart. The last stands for all the smaller ones too.
	Rungs = 4
	// SlowStartSeconds is twice the usual start-up time.
	SlowStartSeconds = 4
	// MaxPasses is an hour's access points on a quiet road, or ten minutes' in the centre.
	MaxPasses = 32
	// MaxNameBytes bounds a vehicle's name, a line's and a version.
	MaxNameBytes = 64
	// NoAP stands for an access point that is not known.
	NoAP = -1
)

// InRung gives the figure of the seconds played in a rung, from 0 for the largest.
func InRung(rung int) Figure { return rungSeconds + Figure(min(rung, Rungs-1)) }

// Figures has a sum of each Figure.
type Figures [figureCount]float64

// StallShare is the part of the passengers' time that they spent waiting in mid-film.
func (f *Figures) StallShare() float64 {
	return f.Ratio(StalledSeconds, f[PlayedSeconds]+f[StalledSeconds])
}

// LostSeconds is the picture that was lost: all of a stall, and a third of the time played for each rung below the largest.
func (f *Figures) LostSeconds() float64 {
	lost := f[StalledSeconds]
	for rung := range Rungs {
		lost += f[InRung(rung)] * float64(rung) / (Rungs - 1)
	}
	return lost
}

// Ratio divides a figure, and gives 0 for a whole of 0.
func (f *Figures) Ratio(figure Figure, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return f[figure] / whole
}

// A Report is what happened on one tablet since its last.
type Report struct {
	// Vehicle and Line are empty where the tablet has not been told them.
	Vehicle string `cbor:"1,keyasint,omitempty"`
	Line    string `cbor:"2,keyasint,omitempty"`
	Version string `cbor:"3,keyasint,omitempty"`
	// Figures leaves out those that are 0.
	Figures map[Figure]float32 `cbor:"4,keyasint,omitempty"`
	// Passes are in order. The first is the access point that the last report ended with, or NoAP. It
	// is there for the way from it, and for its rate since.
	Passes []Pass `cbor:"5,keyasint,omitempty"`
	// Routed says that the tablet knew its route, so that Passes has those that it missed.
	Routed bool `cbor:"6,keyasint,omitempty"`
	// Capped says that it has spent its month's cellular.
	Capped bool `cbor:"7,keyasint,omitempty"`
	// ID lets a report be sent again, and count once. NextID gives it.
	ID uint64 `cbor:"8,keyasint,omitempty"`
	// From names the way by which it reached the origin. The node that takes it in sets that, whatever it had.
	From string `cbor:"9,keyasint,omitempty"`
	// Incidents say when and where the stalls, slow starts and failures of Figures were.
	Incidents []Incident `cbor:"10,keyasint,omitempty"`
	// Age is the seconds since it was made, as it is sent. While it waits, made has that on the holder's clock.
	Age  float32 `cbor:"11,keyasint,omitzero"`
	made float64
	// Covers is how many seconds before that it tells of. Release 6 does not say.
	Covers float32 `cbor:"12,keyasint,omitzero"`
	// IsLoss marks an access point's word that it had no room for the reports of that time.
	IsLoss bool `cbor:"13,keyasint,omitzero"`
}

// usualCover is the longest time between the reports of a tablet that is heard.
const usualCover = 60

// Period gives the time that it tells of, if its Age is as of now.
func (r *Report) Period(now float64) (from, to float64) {
	covers := cmp.Or(r.Covers, usualCover)
	for _, i := range r.Incidents {
		covers = max(covers, i.Before)
	}
	to = now - float64(r.Age)
	return to - float64(covers), to
}

// A Custody is what an access point says of the reports that a tablet has given it, by their IDs. It has none of the others.
type Custody struct {
	// Counted are with the leader, and Waiting are kept until they are.
	Counted []uint64 `cbor:"1,keyasint,omitempty"`
	Waiting []uint64 `cbor:"2,keyasint,omitempty"`
}

// A Pass is one access point on a tablet's way.
type Pass struct {
	AP     int32 `cbor:"1,keyasint"`
	Missed bool  `cbor:"2,keyasint,omitempty"`
	// Bytes of chunks came in Seconds, which count from each one's first byte to its last.
	Bytes   float32 `cbor:"3,keyasint,omitzero"`
	Seconds float32 `cbor:"4,keyasint,omitzero"`
}

// CheckName refuses what can't be a vehicle's name or a line's.
func CheckName(name string) error {
	if len(name) > MaxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%.80q must be at most %d bytes of text without control characters", name, MaxNameBytes)
	}
	return nil
}

// Name makes any text pass CheckName.
func Name(text string) string {
	text = strings.ToValidUTF8(text[:min(len(text), MaxNameBytes)], "")
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}

// Tidy brings a report within its limits, whoever wrote it.
func (r *Report) Tidy() {
	r.Vehicle = Name(r.Vehicle)
	r.Line = Name(r.Line)
	r.Version = Name(r.Version)
	r.Passes = r.Passes[max(len(r.Passes)-MaxPasses, 0):]
	for figure, value := range r.Figures {
		if figure < figureCount && figure != retired && value > 0 {
			r.Figures[figure] = min(value, figure.most())
		} else {
			delete(r.Figures, figure)
		}
	}
	r.tidyIncidents()
}
