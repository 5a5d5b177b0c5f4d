package viewing

import (
	"cmp"
	"slices"
)

const (
	// slack is more than the seconds by which two renditions round the same moment differently.
	slack = 0.05
	// inStep is one more than the chunks of picture or of sound that a player asks for ahead of the other kind.
	// A step back leaves at least so many to the film's end.
	inStep = 3
	// mostStretches bounds a passage's size. Each seek forward may add one.
	mostStretches = 32
)

// A Span is a stretch of a film, in seconds from its start.
type Span struct {
	From float64 `cbor:"1,keyasint"`
	To   float64 `cbor:"2,keyasint"`
}

// A Passage knows what of one view has been counted. Save it in the same write as the Meter.
//
// A player may ask for two chunks in either order, for one again after a timeout or a restart, or for the same
// stretch in another rendition. None of that is more viewing. To go back further is, and begins the passage anew,
// unless it comes with another sound: mpv then drops all that it has in hand, and reads it again.
type Passage struct {
	// Recent is the furthest chunk that the player has been given, and those that touch it.
	Recent []Span `cbor:"1,keyasint,omitempty"`
	// Shown is the seconds that a player which reports for itself has shown.
	Shown float64 `cbor:"2,keyasint,omitempty"`
	// Unsure is set if more than Shown may have been counted. The next report then only says where to count from.
	Unsure bool `cbor:"3,keyasint,omitempty"`
	// Sound names the last that the player has been given. It is new for NewSound more of its chunks.
	Sound    string   `cbor:"4,keyasint,omitempty"`
	NewSound int      `cbor:"5,keyasint,omitempty"`
	Back     StepBack `cbor:"6,keyasint,omitzero"`
	// Reports is set for a player that is to report, even before it has.
	Reports bool `cbor:"7,keyasint,omitempty"`
	// Unheard counts the chunks of picture since the last of sound, or since a step back.
	Unheard int `cbor:"8,keyasint,omitempty"`
	// Given has the stretches that the player has ever been given, in order. Only those can be repeats.
	Given []Span `cbor:"9,keyasint,omitempty"`
	// SoundAt is the number of the last chunk of sound. SoundWentBack is set if that has fallen since the last of picture.
	SoundAt       int32 `cbor:"10,keyasint,omitempty"`
	SoundWentBack bool  `cbor:"11,keyasint,omitempty"`
	// Playtime bounds all of that by the time that has passed.
	Playtime Playtime `cbor:"12,keyasint,omitzero"`
}

// A StepBack is one that has come with another sound, or still may.
type StepBack struct {
	// Until is how far the player had come.
	Until float64 `cbor:"1,keyasint"`
	// Held is what has been given again. It counts if Wait more chunks of picture go by with no other sound.
	Held float64 `cbor:"2,keyasint"`
	Wait int     `cbor:"3,keyasint"`
}

// Hear takes in a chunk of sound that the player is given.
func (p *Passage) Hear(sound string) {
	switch {
	case p.Sound == "" || p.Sound == sound:
		p.NewSound = max(p.NewSound-1, 0)
	case p.Back.Wait > 0:
		p.Back = StepBack{Until: p.Back.Until}
	default:
		p.NewSound = inStep
	}
	p.Sound, p.Unheard = sound, 0
}

// HearAt is Hear for the chunk with a number.
func (p *Passage) HearAt(sound string, number int32) {
	p.SoundWentBack = p.SoundWentBack || number < p.SoundAt
	p.SoundAt = number
	p.Hear(sound)
}

// HearWithin comes before Give for a picture that has a sound of its own. A player asks for nothing to play that. So it
// has chosen it once it goes on without any other, each of whose chunks lasts for so many of the picture's.
func (p *Passage) HearWithin(chunk Span, own string, picturesPerSound int) {
	switch {
	case p.SoundWentBack: // It has fetched that ahead of the picture.
		p.Unheard, p.SoundWentBack = 1-inStep*picturesPerSound, false
	case p.furthest(chunk).hasLeft(chunk):
		p.Unheard = 1
	case chunk.outside(p.Recent) > 0:
		p.Unheard++
	}
	if p.Unheard >= inStep*picturesPerSound {
		p.Hear(own)
		p.NewSound = 0 // Any step back that came with the change has been made.
	}
}

// Give takes in a chunk of picture that the player is given, and returns the seconds that count now.
func (p *Passage) Give(chunk Span) float64 {
	if len(p.Given) == 0 && len(p.Recent) > 0 { // Release c202f09c saved only the place.
		p.Given = []Span{{To: max(p.furthest(Span{}).To, p.Back.Until)}}
	}
	defer p.noteGiven(chunk)
	furthest := p.furthest(chunk)
	isBehind := furthest.hasLeft
	if isBehind(chunk) {
		p.Recent = []Span{chunk}
		held := p.stepBack(furthest.To)
		return held + p.lessRepeated(chunk, chunk.To-chunk.From)
	}
	fresh := chunk.outside(p.Recent)
	if fresh == 0 {
		return 0
	}
	p.Recent = slices.DeleteFunc(append(slices.Clone(p.Recent), chunk), isBehind)
	slices.SortFunc(p.Recent, byStart)
	return p.lessRepeated(chunk, fresh)
}

// noteGiven forgets the shortest stretch if there are too many.
func (p *Passage) noteGiven(chunk Span) {
	var apart []Span
	for _, s := range p.Given {
		if s.To < chunk.From-slack || s.From > chunk.To+slack {
			apart = append(apart, s)
		} else {
			chunk = Span{min(s.From, chunk.From), max(s.To, chunk.To)}
		}
	}
	if len(apart) >= mostStretches {
		slices.SortFunc(apart, func(a, b Span) int { return cmp.Compare(a.To-a.From, b.To-b.From) })
		apart = apart[1:]
	}
	apart = append(apart, chunk)
	slices.SortFunc(apart, byStart)
	p.Given = apart
}

func byStart(a, b Span) int { return cmp.Compare(a.From, b.From) }

func (p *Passage) furthest(chunk Span) Span {
	for _, s := range p.Recent {
		if s.To > chunk.To {
			chunk = s
		}
	}
	return chunk
}

// hasLeft reports another that ends before this begins, and doesn't touch it.
func (s Span) hasLeft(other Span) bool { return other.To < s.From-min(slack, (s.To-s.From)/2) }

// Answer is Give for a request that came when the passage was as before, with the chunks that have been given since.
// One that those have overtaken is no step back, since the player has not asked to go back.
func (p *Passage) Answer(chunk Span, before *Passage, since []Span) float64 {
	if before.furthest(chunk).hasLeft(chunk) || !p.furthest(chunk).hasLeft(chunk) {
		return p.Give(chunk)
	}
	p.noteGiven(chunk)
	counted := slices.Concat(before.Recent, since)
	slices.SortFunc(counted, byStart)
	return chunk.outside(counted)
}

// stepBack gives what the step before it still held.
func (p *Passage) stepBack(from float64) (held float64) {
	held = p.Back.Held
	p.Back = StepBack{Until: max(from, p.Back.Until)}
	switch {
	case p.NewSound > 0:
		p.NewSound = 0
	case p.Sound != "":
		p.Back.Wait = inStep
	default:
		p.Back = StepBack{}
	}
	return held
}

// lessRepeated gives the seconds that count, for some of a chunk that are new since the last step back.
func (p *Passage) lessRepeated(chunk Span, fresh float64) float64 {
	beyond := min(fresh, max(chunk.To-p.Back.Until, chunk.outside(p.Given)))
	if p.Back.Wait == 0 {
		return beyond
	}
	p.Back.Held += fresh - beyond
	p.Back.Wait--
	if p.Back.Wait > 0 {
		return beyond
	}
	held := p.Back.Held
	p.Back = StepBack{}
	return held + beyond
}

// outside takes spans in order. It gives 0 for a mere difference in rounding.
func (s Span) outside(others []Span) (seconds float64) {
	rest := s
	for _, other := range others {
		seconds += max(min(other.From, rest.To)-rest.From, 0)
		rest.From = max(rest.From, other.To)
	}
	seconds += max(rest.To-rest.From, 0)
	if seconds < min(slack, (s.To-s.From)/2) {
		return 0
	}
	return seconds
}

// MayReport reports whether a player may yet say what it has shown.
func (p *Passage) MayReport() bool { return p.Reports || p.Shown > 0 }

// Show takes the seconds that a player has shown in all, and returns how many of them are new.
func (p *Passage) Show(total float64) (fresh float64) {
	if !p.Unsure {
		fresh = max(total-p.Shown, 0)
	}
	p.Shown, p.Unsure = max(total, p.Shown), false
	return fresh
}
