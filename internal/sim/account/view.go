package account

import (
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// firstMinutes is the start of a view, in seconds, in which it has had little time to fetch ahead.
const firstMinutes = 180

// View records what one view was sent and played. One goroutine at a time may feed it.
type View struct {
	book   *Book
	view   *scenario.View
	player *score.Player
	sends  []*Send
	// whole has a bit for each rendition in which a chunk is whole. It and plays count from the view's first chunk.
	whole []uint8
	plays []play
}

// A play is a chunk that the player took. It began at from, after the player had waited for it since needed.
type play struct {
	needed, from float64
	rendition    uint8
	group        uint8
}

// View opens the record of a view.
func (b *Book) View(view *scenario.View, player *score.Player) *View {
	if b == nil {
		return nil
	}
	return &View{book: b, view: view, player: player, whole: make([]uint8, view.Chunks)}
}

// Whole records that the tablet has all of a chunk in a rendition, by any link.
func (v *View) Whole(index int32, rendition uint8) {
	if v != nil && index >= v.view.First && index < v.view.First+v.view.Chunks {
		v.whole[index-v.view.First] |= 1 << rendition
	}
}

// Played records the next chunk, which the player needed at one time and could play from another.
// The site is the last that the vehicle joined, or nil.
func (v *View) Played(needed, ready float64, rendition uint8, at *Site) {
	v.plays = append(v.plays, play{needed, max(needed, ready), rendition, uint8(groupOf(at))})
}

func groupOf(s *Site) int {
	if s == nil {
		return quietest
	}
	return s.group
}

// Close enters a view that has ended, or that the run's end has cut short. met has the chunks of which a site
// offered a placed full copy in time. The site is as for Played.
func (v *View) Close(met chunk.Set, at *Site) {
	b := v.book
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range v.sends {
		v.enterSend(t, met.Has(t.Chunk.Index))
	}
	for n := range v.plays {
		v.enterPlay(n, met.Has(v.view.First+int32(n)))
	}
	if _, needed, ok := v.player.Need(); ok {
		v.enterWait(len(v.plays), needed, v.player.End(), groupOf(at))
	}
}

func (v *View) enterSend(t *Send, met bool) {
	u, totals := v.useOf(t), &v.book.totals[t.site.group]
	totals.air[u].add(t.air)
	totals.weak.add(t.weak)
	if u.isPlayed() {
		totals.weakPlayed.add(t.weak)
	}
	if t.pull == nil {
		return
	}
	bytes := int64(math.Round(t.bytes))
	t.pull.sent[u] += bytes
	t.pull.sent[repeated] += t.From // The site pulled the whole chunk for the sake of its end.
	if u.isPlayed() && met {
		t.pull.met += bytes
	}
}

// useOf says what became of a send. A chunk that the run's end kept from the player counts as played
// in the best rendition that was whole, or in any if none was yet.
func (v *View) useOf(t *Send) use {
	n := t.Chunk.Index - v.view.First
	wasCut := v.player.End() < v.book.city.ScoreToS
	switch {
	case n >= v.view.Chunks, int(n) >= len(v.plays) && wasCut:
		return viewerLeft
	case n < 0, int(n) < len(v.plays) && v.plays[n].rendition != t.Rendition:
		return repeated
	case int(n) >= len(v.plays) && v.whole[n] != 0 && v.whole[n]&-v.whole[n] != 1<<t.Rendition:
		return repeated
	case t.Rendition > 0:
		return playedSmaller
	}
	return playedFull
}

// enterPlay adds what the view's n-th chunk lost, as package score counts it.
func (v *View) enterPlay(n int, met bool) {
	b, p := v.book, v.plays[n]
	v.enterWait(n, p.needed, p.from, int(p.group))
	seconds := b.window().overlap(p.from, min(p.from+b.city.ChunkS, v.player.End()))
	b.watched.add(seconds)
	picture := score.Picture(&b.city.Physics, int(p.rendition))
	step := math.Abs(picture - score.Picture(&b.city.Physics, int(v.plays[max(n-1, 0)].rendition)))
	lost, totals := (1-picture+step)*seconds, &b.totals[p.group]
	totals.steps.add(step * seconds)
	if met {
		totals.copyMet.add(lost)
	} else {
		totals.noCopy.add(lost)
	}
	v.enterAge(n, lost, totals)
}

// enterWait adds the time for which the player waited for the view's n-th chunk.
func (v *View) enterWait(n int, from, to float64, group int) {
	b := v.book
	seconds, totals := b.window().overlap(from, to), &b.totals[group]
	b.watched.add(seconds)
	lost := seconds * b.city.ChunkS
	if n == 0 {
		totals.startWait.add(lost)
	} else {
		totals.stall.add(lost)
	}
	v.enterAge(n, lost, totals)
}

func (v *View) enterAge(n int, lost float64, to *totals) {
	if float64(n)*v.book.city.ChunkS < firstMinutes {
		to.firstMinutes.add(lost)
	}
}
