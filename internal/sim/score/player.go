package score

import (
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/scenario"
)

// NeverStarted is the start wait, in seconds, of a view that never gets its first chunk.
const NeverStarted = 3600

// HandSlack is how long after it is first whole a chunk may be handed over, and still play at once.
const HandSlack = 0.25

// A span is a stretch of the run, in seconds.
type span struct{ from, to float64 }

func (s span) overlap(o span) float64 { return max(0, min(s.to, o.to)-max(s.from, o.from)) }

func (s span) has(t float64) bool { return s.from <= t && t < s.to }

// Player is the passenger of one view. It plays chunks in order and stalls on a missing one.
//
// The caller loops: Need names a chunk; once that chunk is whole on the tablet, Play takes it. A
// chunk that is never played stalls the view until its end. One goroutine at a time may use it.
type Player struct {
	view      *scenario.View
	physics   *scenario.Physics
	cut       float64 // when the seat's next view starts
	played    int32
	needAt    float64
	began     float64 // when the first chunk began to play
	startWait float64
	stalls    []span
	picture   float64 // of the last chunk played
	blurs     []blur
}

// A blur is playing time that loses picture: by its rendition, or by the step from the chunk before.
type blur struct {
	span
	loss                float64
	reduced, lastResort bool
}

// seen is what a passenger had of some time, in seconds. lost is in seconds of full picture.
type seen struct{ waited, stalled, played, reduced, lastResort, lost float64 }

func newPlayer(p *scenario.Physics, v *scenario.View) Player {
	return Player{view: v, physics: p, cut: math.Inf(1), needAt: v.Start + p.StartupS, startWait: NeverStarted}
}

// Need gives the chunk to play next, counted from the title's start, and the time at which the
// player stalls without it. ok is false once the view needs no more.
func (p *Player) Need() (index int32, at float64, ok bool) {
	return p.view.First + p.played, p.needAt, p.played < p.view.Chunks && p.needAt < p.cut
}

// Arrived says that the chunk that Need named is whole. A view's first ends the start wait, also if
// the run is over before it is played. With a ladder a tablet may then hold out for a better
// picture, so the wait lasts until Play.
func (p *Player) Arrived(at float64) {
	if p.played == 0 && at < p.cut && p.physics.Rungs() == 1 {
		p.startWait = max(0, at-p.view.Start)
	}
}

// Ready gives the time from which the chunk that Need named can play, if a tablet that chooses rungs
// hands it over at the given time. Players fetch ahead, so holding out for a better rung has a price.
func (p *Player) Ready(firstWhole, handed float64) float64 {
	if p.played > 0 && handed > firstWhole+HandSlack {
		return handed + p.physics.ChunkS
	}
	return handed
}

// Play takes the chunk that Need named, in a rendition that can play from the time ready on. For any
// chunk but a view's first, a time before the chunk was needed may stand in for the real one.
func (p *Player) Play(ready float64, rung int) {
	if ready >= p.cut {
		return
	}
	from := max(p.needAt, ready)
	picture := Picture(p.physics, rung)
	if p.played == 0 {
		p.startWait = min(p.startWait, max(0, ready-p.view.Start))
		p.began, p.picture = from, picture
	} else if from > p.needAt {
		p.stalls = append(p.stalls, span{p.needAt, from})
	}
	p.played++
	p.needAt = from + p.physics.ChunkS
	p.noteBlur(blur{span{from, min(p.needAt, p.cut)}, 1 - picture + math.Abs(picture-p.picture), rung > 0, p.physics.IsLastResort(rung)})
	p.picture = picture
}

// Picture rates a rendition from 1 for the full one to 0 for the ladder's smallest. The last resort
// doesn't change that scale, so it is below 0.
func Picture(p *scenario.Physics, rung int) float64 {
	if rung == 0 {
		return 1
	}
	return chunk.Picture(p.RungShare(rung), p.Ladder[len(p.Ladder)-1])
}

func (p *Player) noteBlur(b blur) {
	last := len(p.blurs) - 1
	switch {
	case b.loss == 0:
	case last >= 0 && p.blurs[last] == blur{span{p.blurs[last].from, b.from}, b.loss, b.reduced, b.lastResort}:
		p.blurs[last].to = b.to
	default:
		p.blurs = append(p.blurs, b)
	}
}

// End gives the time at which the view ends, as far as that is known: when its last chunk has been
// played out, or else when the seat's next view starts, or else +Inf.
func (p *Player) End() float64 {
	if p.played < p.view.Chunks {
		return p.cut
	}
	return min(p.needAt, p.cut)
}

// Viewing is what a passenger had of a view, in seconds. Waited is the start's time beyond startup_s, and
// Lost is in seconds of full picture.
type Viewing struct{ StartWait, Waited, Stalled, Played, Reduced, Lost float64 }

// Viewing sums up the view until the given time.
func (p *Player) Viewing(until float64) Viewing {
	s := p.seenIn(span{0, until})
	return Viewing{p.startWait, s.waited, s.stalled, s.played, s.reduced, s.lost}
}

// seenIn sums up the part of the view that lies in a span.
func (p *Player) seenIn(in span) (s seen) {
	if p.played == 0 {
		s.waited = span{p.needAt, p.End()}.overlap(in)
	} else {
		s.waited = span{p.view.Start + p.physics.StartupS, p.began}.overlap(in)
		for _, stall := range p.stalls {
			s.stalled += stall.overlap(in)
		}
		s.played = span{p.began, min(p.needAt, p.cut)}.overlap(in) - s.stalled
		s.stalled += span{p.needAt, p.End()}.overlap(in)
	}
	// A second without a picture loses as much as a whole chunk without one.
	s.lost = (s.waited + s.stalled) * p.physics.ChunkS
	for _, b := range p.blurs {
		seconds := b.overlap(in)
		s.lost += b.loss * seconds
		if b.reduced {
			s.reduced += seconds
		}
		if b.lastResort {
			s.lastResort += seconds
		}
	}
	return s
}
