package fetch

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// A way is the links that a chunk comes over.
type way uint8

const (
	take way = iota
	relay
	overCellular
	// looking brings no chunk, but takes its turn as the others do.
	looking
	ways
)

// A get is a Get that has not ended.
type get struct {
	Part
	id   GetID
	way  way
	from int64
	bid  float32
	// isSoon marks a missing chunk that was due soon when it was asked for.
	isSoon, cancelled bool
}

// desk collects a view's orders, and keeps track of its gets.
type desk struct {
	buffer *Buffer
	open   []get
	lastID GetID
	// asked are the chunks that have a get over the radio.
	asked chunk.Set

	pending, sent Orders
}

// order gives the Get, which is valid until the next.
func (d *desk) order(p Part, by way, r bidding.Request, isSoon bool) *Get {
	d.lastID++
	g := get{Part: p, id: d.lastID, way: by, from: d.buffer.piece(p), bid: r.Worth, isSoon: isSoon}
	d.open = append(d.open, g)
	r.Chunk = chunk.ID{Track: d.buffer.ladder[p.Rung].Track.ID, Index: p.Index}
	r.From, r.Relay = g.from, by == relay
	d.pending.Gets = append(d.pending.Gets, Get{ID: g.id, Rung: p.Rung, Cellular: by == overCellular, Request: r})
	if by != overCellular {
		d.asked.Add(p.Index)
		d.buffer.used += d.buffer.ladder.bytes(p) - g.from
	}
	return &d.pending.Gets[len(d.pending.Gets)-1]
}

// close takes a get off the list, and reports whether it was there.
func (d *desk) close(id GetID) (get, bool) {
	at := slices.IndexFunc(d.open, func(g get) bool { return g.id == id })
	if at < 0 {
		return get{}, false
	}
	g := d.open[at]
	d.open = slices.Delete(d.open, at, at+1)
	if g.way != overCellular {
		isSibling := func(other get) bool { return other.Index == g.Index && other.way != overCellular }
		if !slices.ContainsFunc(d.open, isSibling) {
			d.asked.Remove(g.Index)
		}
		d.buffer.used -= d.buffer.ladder.bytes(g.Part) - g.from
	}
	return g, true
}

// cancel ends the gets that which picks.
func (d *desk) cancel(which func(get) bool) {
	for i, g := range d.open {
		if !g.cancelled && which(g) {
			d.open[i].cancelled = true
			d.pending.Cancels = append(d.pending.Cancels, g.id)
		}
	}
}

// count gives the number of open gets of one way that bid at least so much.
func (d *desk) count(by way, bid float32) (n int) {
	for _, g := range d.open {
		if g.way == by && g.bid >= bid {
			n++
		}
	}
	return n
}

func (d *desk) wakeBy(now, at float64) {
	const soonest = 0.02
	d.pending.Wake = min(d.pending.Wake, max(at, now+soonest))
}

// send gives the orders so far. They are valid until the next call.
func (d *desk) send() *Orders {
	old := d.sent
	d.sent = d.pending
	d.sent.Drops, d.buffer.dropped = d.buffer.dropped, old.Drops[:0]
	d.pending = Orders{Looks: old.Looks[:0], Gets: old.Gets[:0], Cancels: old.Cancels[:0], Stagings: old.Stagings[:0], Wake: math.Inf(1)}
	return &d.sent
}
