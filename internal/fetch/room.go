package fetch

import "slices"

// A piece is the start of a chunk whose transfer was cut off.
type piece struct {
	Part
	bytes int64
}

// Holds reports a whole, verified chunk that the tablet has from an earlier view.
func (v *View) Holds(p Part) {
	if p.Index >= v.next && p.Index < v.track.Count && !v.has(p) {
		v.rungs[p.Rung].have.Add(p.Index)
		v.playable.Add(p.Index)
		v.held += v.size(p)
	}
}

func (v *View) has(p Part) bool   { return v.rungs[p.Rung].have.Has(p.Index) }
func (v *View) size(p Part) int64 { return v.rungs[p.Rung].track.Size(p.Index) }

// rest gives the bytes of a chunk that are still to be fetched.
func (v *View) rest(p Part) float64 { return float64(v.size(p) - v.piece(p)) }

func (v *View) piece(p Part) int64 {
	for _, held := range v.pieces {
		if held.Part == p {
			return held.bytes
		}
	}
	return 0
}

func (v *View) setPiece(p Part, bytes int64) {
	v.held += bytes - v.piece(p)
	v.pieces = slices.DeleteFunc(v.pieces, func(held piece) bool { return held.Part == p })
	if bytes > 0 {
		v.pieces = append(v.pieces, piece{p, bytes})
	}
}

// drop gives up a chunk in every rung.
func (v *View) drop(index int32) {
	for r := range v.rungs {
		p := Part{index, r}
		if v.has(p) {
			v.rungs[r].have.Remove(index)
			v.held -= v.size(p)
		} else if v.piece(p) > 0 {
			v.setPiece(p, 0)
		} else {
			continue
		}
		v.pending.Drops = append(v.pending.Drops, p)
	}
	v.playable.Remove(index)
	v.cancel(func(g *get) bool { return g.Index == index })
}

// makeRoom reports whether a chunk fits, after dropping much later ones if need be. One chunk's
// room is kept for the fallback.
func (v *View) makeRoom(p Part) bool { return v.makeRoomBeside(p, v.track.Bytes) }

func (v *View) makeRoomBeside(p Part, kept int64) bool {
	need := v.size(p) + kept
	for last := v.track.Count - 1; last > p.Index+(p.Index-v.next) && v.held+need > v.cfg.Room; last-- {
		if v.playable.Has(last) {
			v.drop(last)
		}
	}
	return v.held+need <= v.cfg.Room || p.Index == v.next
}
