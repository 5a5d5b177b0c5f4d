package placement

import (
	"cmp"
	"slices"
)

// laneDiff says where the chunks of one lane were.
type laneDiff struct {
	// spans are those of its band. Like moves, they have the highest level first.
	spans []spanDiff
	moves []move
	// ring counts the lanes of its band.
	ring int32
	// byCutOff goes down from the lane's top level to its lowest, in either table.
	byCutOff []selection
	top      Level
	// stayed says that no chunk has come from another lane.
	stayed bool
}

// selection is the bytes that a cut-off selects, and those of them that it did not select before.
type selection struct{ all, gained int64 }

// move sums the chunks of one lane that have the same level, and had the same lane and level.
type move struct {
	level Level
	was   Cut
	bytes int64
}

func (l *laneDiff) add(m move) {
	last := len(l.moves) - 1
	if last >= 0 && l.moves[last].level == m.level && l.moves[last].was == m.was {
		l.moves[last].bytes += m.bytes
		return
	}
	l.moves = append(l.moves, m)
}

func (l *laneDiff) sumCutOffs() {
	if len(l.moves) == 0 {
		return
	}
	top, bottom := l.moves[0].level, l.moves[len(l.moves)-1].level
	var own [256]selection
	for _, m := range l.moves {
		own[m.level].all += m.bytes
		own[m.level].gained += m.bytes
		if had := min(m.was.Level(), m.level); had > 0 {
			own[had].gained -= m.bytes
			bottom = min(bottom, had)
		}
	}
	var sum selection
	l.top, l.byCutOff = top, make([]selection, int(top-bottom)+1)
	for i := range l.byCutOff {
		sum = selection{sum.all + own[int(top)-i].all, sum.gained + own[int(top)-i].gained}
		l.byCutOff[i] = sum
	}
}

func (l *laneDiff) selected(cutOff Level) selection {
	if len(l.moves) == 0 || cutOff > l.top {
		return selection{}
	}
	return l.byCutOff[min(int(l.top-cutOff), len(l.byCutOff)-1)]
}

// beyond gives the bytes that a cut selects, and that the cut-offs in had did not.
func (l *laneDiff) beyond(c Cut, had cutOffs) (bytes int64) {
	selected := l.selected(c.Level())
	switch {
	case had == nil:
		return selected.all
	case l.stayed && had.of(c.Lane()) == c.Level():
		return selected.gained
	}
	for _, m := range l.moves {
		if m.level < c.Level() {
			break
		}
		if !had.selects(m.was) {
			bytes += m.bytes
		}
	}
	return bytes
}

// cutOffs has a share's cut-off for each lane up to its last, or 0 for none.
type cutOffs []Level

func cutOffsOf(s *Share) cutOffs {
	if len(s.cuts) == 0 {
		return nil
	}
	all := make(cutOffs, s.cuts[len(s.cuts)-1].Lane()+1)
	for _, c := range s.cuts {
		all[c.Lane()] = c.Level()
	}
	return all
}

func (c cutOffs) of(lane int32) Level {
	if int(lane) >= len(c) {
		return 0
	}
	return c[lane]
}

func (c cutOffs) selects(place Cut) bool {
	cutOff := c.of(place.Lane())
	return cutOff > 0 && place.Level() >= cutOff
}

func (l *laneDiff) merge() {
	moves := l.moves
	slices.SortFunc(moves, func(a, b move) int { return cmp.Or(cmp.Compare(b.level, a.level), cmp.Compare(a.was, b.was)) })
	l.moves = nil
	for _, m := range moves {
		l.add(m)
	}
}
