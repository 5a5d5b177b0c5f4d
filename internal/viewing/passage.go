package viewing

import (
	"cmp"
	"slices"
)

// slack is more than the seconds by which two renditions round the same moment differently.
const slack = 0.05

// A Span is a stretch of a film, in seconds from its start.
type Span struct {
	From float64 `cbor:"1,keyasint"`
	To   float64 `cbor:"2,keyasint"`
}

// A Passage knows what of one view has been counted. Save it in the same write as the Meter.
//
// A player may ask for two chunks in either order, for one again after a timeout or a restart, or for the same
// stretch in another rendition. None of that is more viewing. To go back further is, and begins the passage anew.
type Passage struct {
	// Recent is the furthest chunk that the player has been given, and those that touch it.
	Recent []Span `cbor:"1,keyasint,omitempty"`
	// Shown is the seconds that a player which reports for itself has shown.
	Shown float64 `cbor:"2,keyasint,omitempty"`
	// Unsure is set if more than Shown may have been counted. The next report then only says where to count from.
	Unsure bool `cbor:"3,keyasint,omitempty"`
}

// Give takes in a chunk that the player is given, and returns how many of its seconds are new.
func (p *Passage) Give(chunk Span) (fresh float64) {
	furthest := chunk
	for _, s := range p.Recent {
		if s.To > furthest.To {
			furthest = s
		}
	}
	isBehind := func(s Span) bool { return s.To < furthest.From-min(slack, (furthest.To-furthest.From)/2) }
	if isBehind(chunk) {
		p.Recent = []Span{chunk}
		return chunk.To - chunk.From
	}
	fresh = p.uncovered(chunk)
	if fresh < min(slack, (chunk.To-chunk.From)/2) {
		return 0
	}
	p.Recent = slices.DeleteFunc(append(slices.Clone(p.Recent), chunk), isBehind)
	slices.SortFunc(p.Recent, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	return fresh
}

func (p *Passage) uncovered(rest Span) (seconds float64) {
	for _, s := range p.Recent {
		seconds += max(min(s.From, rest.To)-rest.From, 0)
		rest.From = max(rest.From, s.To)
	}
	return seconds + max(rest.To-rest.From, 0)
}

// Show takes the seconds that a player has shown in all, and returns how many of them are new.
func (p *Passage) Show(total float64) (fresh float64) {
	if !p.Unsure {
		fresh = max(total-p.Shown, 0)
	}
	p.Shown, p.Unsure = max(total, p.Shown), false
	return fresh
}
