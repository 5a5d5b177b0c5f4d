package score

import (
	"math"

	"velmora.example/roadside.git/internal/scenario"
)

// NeverStarted is the start wait, in seconds, of a view that never gets its first chunk.
const NeverStarted = 3600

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
	chunkS    float64
	cut       float64 // when the vehicle's next view starts
	played    int32
	needAt    float64
	began     float64 // when the first chunk began to play
	startWait float64
	stalls    []span
}

func newPlayer(p *scenario.Physics, v *scenario.View) Player {
	return Player{view: v, chunkS: p.ChunkS, cut: math.Inf(1), needAt: v.Start + p.StartupS, startWait: NeverStarted}
}

// Need gives the chunk to play next, counted from the title's start, and the time at which the
// player stalls without it. ok is false once the view needs no more.
func (p *Player) Need() (chunk int32, at float64, ok bool) {
	return p.view.First + p.played, p.needAt, p.played < p.view.Chunks && p.needAt < p.cut
}

// Arrived says that the chunk that Need named is whole. A view's first ends the start wait, also if
// the run is over before it is played.
func (p *Player) Arrived(at float64) {
	if p.played == 0 && at < p.cut {
		p.startWait = max(0, at-p.view.Start)
	}
}

// Play takes the chunk that Need named, which has been whole on the tablet since arrived. For any
// chunk but a view's first, a time before the chunk was needed may stand in for the real one.
func (p *Player) Play(arrived float64) {
	if arrived >= p.cut {
		return
	}
	from := max(p.needAt, arrived)
	if p.Arrived(arrived); p.played == 0 {
		p.began = from
	} else if from > p.needAt {
		p.stalls = append(p.stalls, span{p.needAt, from})
	}
	p.played++
	p.needAt = from + p.chunkS
}

// End gives the time at which the view ends, as far as that is known: when its last chunk has been
// played out, or else when the vehicle's next view starts, or else +Inf.
func (p *Player) End() float64 {
	if p.played < p.view.Chunks {
		return p.cut
	}
	return min(p.needAt, p.cut)
}

// seconds splits the part of the view that lies in a span, after its first chunk, into stalled and
// played time.
func (p *Player) seconds(in span) (stalled, played float64) {
	if p.played == 0 {
		return 0, 0
	}
	for _, s := range p.stalls {
		stalled += s.overlap(in)
	}
	played = span{p.began, min(p.needAt, p.cut)}.overlap(in) - stalled
	return stalled + span{p.needAt, p.End()}.overlap(in), played
}
