package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// Limits of a table.
const (
	maxLanes  = 1 << 20
	maxChunks = 1 << 22 // in one track
)

// Rungs is how many sizes of rendition can have lanes of their own.
const Rungs = 4

// Level is a chunk's value for each of its bytes, rounded on a logarithmic scale. No access point
// holds a chunk of level 0.
type Level = uint8

// Band is a range of playing positions of similar slack. It reaches to the next From of its rung.
type Band struct {
	_     struct{} `cbor:",toarray"`
	From  float32  // seconds from the start of a track
	Lanes int32
	// Rung says which renditions it is for. A layer has the bands of each rung in turn.
	Rung uint8 `cbor:"-"`
}

func (b Band) before(next Band) bool {
	return b.Rung < next.Rung || b.Rung == next.Rung && b.From < next.From
}

// Span is the part of a track that lies in one band: the chunks from the last span's End to this one's.
type Span struct {
	_     struct{} `cbor:",toarray"`
	End   int32
	Level Level
	// Rung is that of its band, and the same for all spans of a track.
	Rung uint8 `cbor:"-"`
}

// Entry is one track of a table.
type Entry struct {
	_     struct{} `cbor:",toarray"`
	Track chunk.TrackID
	// Title is the same for all tracks of one title version.
	Title uint64
	// Bytes is the size of the mean chunk.
	Bytes int64
	// Layer names the plan that places the track, and Spans has an entry for each of its rung's
	// bands that the track reaches. A track that a chain has yet to bring in has none.
	Layer uint8
	Spans []Span
	// Next holds the track's spans in layer 1, while a chain has yet to move it there. The chain
	// moves tracks in rising order of Batch.
	Next  []Span
	Batch uint8
	// Root, if not zero, is the track of an earlier version whose lanes this one has taken over.
	Root chunk.TrackID `cbor:"-"`
}

// Seed gives the number that deals the track's chunks into lanes.
func (e *Entry) Seed() chunk.TrackID { return cmp.Or(e.Root, e.Track) }

// Count gives the number of chunks that the entry places.
func (e *Entry) Count() int32 {
	if len(e.Spans) == 0 {
		return 0
	}
	return e.Spans[len(e.Spans)-1].End
}

// SpanStart gives the first chunk of one of the entry's spans.
func (e *Entry) SpanStart(span int) int32 {
	if span == 0 {
		return 0
	}
	return e.Spans[span-1].End
}

// Table gives every chunk its lane and level. It has one layer of bands, or two in the middle of a
// chain: the old plan's and the new one's. Lanes are numbered through all bands of all layers.
type Table struct {
	layers  [][]Band
	entries []Entry

	firstLane [][]int32        // for each layer and band, and one more for the layer's end
	firstBand [][Rungs + 1]int // for each layer and rung, and one more for the layer's end
	slots     map[chunk.TrackID]int32
	digest    Digest
	empty     *Share
}

// NewTable checks and takes over its arguments. The entries must be in rising order of Track.
func NewTable(layers [][]Band, entries []Entry) (*Table, error) {
	t, err := checkedTable(layers, entries)
	if err != nil {
		return nil, err
	}
	t.name(t.hash())
	return t, nil
}

// name completes a checked table.
func (t *Table) name(digest Digest) {
	t.digest = digest
	t.empty = NewShare(t, nil, nil)
}

func checkedTable(layers [][]Band, entries []Entry) (*Table, error) {
	if len(layers) < 1 || len(layers) > 2 {
		return nil, fmt.Errorf("a table has one or two layers, not %d", len(layers))
	}
	t := &Table{layers: layers, entries: entries, slots: make(map[chunk.TrackID]int32, len(entries))}
	lanes := int32(0)
	for _, bands := range layers {
		first := []int32{lanes}
		var firstBand [Rungs + 1]int
		for i, b := range bands {
			if b.Lanes < 1 || b.Lanes > maxLanes-lanes || !(b.From >= 0) || b.Rung >= Rungs || i > 0 && !bands[i-1].before(b) {
				return nil, fmt.Errorf("band %d is out of order or has a bad number of lanes", i)
			}
			lanes += b.Lanes
			first = append(first, lanes)
			for rung := b.Rung + 1; rung <= Rungs; rung++ {
				firstBand[rung]++
			}
		}
		t.firstBand = append(t.firstBand, firstBand)
		t.firstLane = append(t.firstLane, first)
	}
	for i := range entries {
		if err := t.check(i); err != nil {
			return nil, fmt.Errorf("track %d: %w", entries[i].Track, err)
		}
		t.slots[entries[i].Track] = int32(i)
	}
	return t, nil
}

func (t *Table) check(slot int) error {
	e := &t.entries[slot]
	switch {
	case slot > 0 && t.entries[slot-1].Track >= e.Track:
		return errors.New("out of order or listed twice")
	case int(e.Layer) >= len(t.layers) || !t.hasBands(e.Layer, e.Spans):
		return errors.New("names a layer or band that the table lacks")
	case len(e.Next) > 0 && (len(t.layers) < 2 || e.Layer != 0 || !t.hasBands(1, e.Next)):
		return errors.New("has no layer to move to")
	case e.Bytes < 0 || e.Bytes > 1<<32:
		return errors.New("has a bad chunk size")
	}
	for _, spans := range [][]Span{e.Spans, e.Next} {
		from := int32(0)
		for _, s := range spans {
			if s.End < from || s.End > maxChunks || s.Rung != spans[0].Rung {
				return errors.New("has spans that are out of order or too long")
			}
			from = s.End
		}
	}
	return nil
}

func rungOf(spans []Span) uint8 {
	if len(spans) == 0 {
		return 0
	}
	return spans[0].Rung
}

func (t *Table) hasBands(layer uint8, spans []Span) bool {
	rung := rungOf(spans)
	return rung < Rungs && len(spans) <= t.firstBand[layer][rung+1]-t.firstBand[layer][rung]
}

// laneStarts gives the first lane of each band that an entry has a span for, and then the last band's end.
func (t *Table) laneStarts(e *Entry) []int32 {
	return t.firstLane[e.Layer][t.firstBand[e.Layer][rungOf(e.Spans)]:]
}

// FirstBand gives the band of an entry's first span. Bands are counted through all layers.
func (t *Table) FirstBand(e *Entry) int {
	return int(e.Layer)*len(t.layers[0]) + t.firstBand[e.Layer][rungOf(e.Spans)]
}

// Digest names the table.
func (t *Table) Digest() Digest { return t.digest }

// Layers gives the bands of each layer. The caller must not change them.
func (t *Table) Layers() [][]Band { return t.layers }

// Entries gives the tracks in rising order. The caller must not change them.
func (t *Table) Entries() []Entry { return t.entries }

// Entry gives a track's entry, or nil.
func (t *Table) Entry(track chunk.TrackID) *Entry {
	slot, ok := t.slots[track]
	if !ok {
		return nil
	}
	return &t.entries[slot]
}

// InChain reports whether the table belongs to a link of a chain that has more to come.
func (t *Table) InChain() bool { return len(t.layers) > 1 }

// HasRungs reports whether smaller renditions have lanes of their own, which takes RungsVersion.
func (t *Table) HasRungs() bool {
	return slices.ContainsFunc(t.layers, func(bands []Band) bool { return len(bands) > 0 && bands[len(bands)-1].Rung > 0 })
}

// Empty gives the share that holds nothing.
func (t *Table) Empty() *Share { return t.empty }

// Lanes counts the lanes of all layers.
func (t *Table) Lanes() int32 { return t.FirstLane(len(t.layers)-1, len(t.layers[len(t.layers)-1])) }

// FirstLane gives the number of a band's first lane. One band past the last gives the layer's end.
func (t *Table) FirstLane(layer, band int) int32 { return t.firstLane[layer][band] }

func (t *Table) isEarly(lane int32) bool {
	layer := 0
	if t.InChain() && lane >= t.firstLane[1][0] {
		layer = 1
	}
	band, _ := slices.BinarySearch(t.firstLane[layer], lane+1)
	return band > len(t.layers[layer]) || t.layers[layer][band-1].From < EarlyS
}

// turn gives the lane, counted within the band, of a track's first chunk there. The following
// chunks take the following lanes in a ring, which spreads a title over many access points.
func turn(seed chunk.TrackID, band int, lanes int32) int32 {
	h := (uint64(seed) + uint64(band+1)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>29) * 0x94d049bb133111eb
	return int32((h >> 32) * uint64(lanes) >> 32)
}

// Locate gives a chunk's lane and level. The level is 0 if the table does not place the chunk.
func (t *Table) Locate(id chunk.ID) (lane int32, level Level) {
	e := t.Entry(id.Track)
	if e == nil {
		return 0, 0
	}
	return t.locateIn(e, id.Index)
}

func (t *Table) locateIn(e *Entry, index int32) (lane int32, level Level) {
	if index < 0 || index >= e.Count() {
		return 0, 0
	}
	band, _ := slices.BinarySearchFunc(e.Spans, index+1, func(s Span, end int32) int { return int(s.End - end) })
	from := int32(0)
	if band > 0 {
		from = e.Spans[band-1].End
	}
	starts := t.laneStarts(e)
	lanes := starts[band+1] - starts[band]
	return starts[band] + (turn(e.Seed(), band, lanes)+index-from)%lanes, e.Spans[band].Level
}

// Walk calls visit for each chunk of an entry, in order, with what Locate would give.
func (t *Table) Walk(e *Entry, visit func(index, lane int32, level Level)) {
	index, starts := int32(0), t.laneStarts(e)
	for band, s := range e.Spans {
		first, lanes := starts[band], starts[band+1]-starts[band]
		for at := turn(e.Seed(), band, lanes); index < s.End; index++ {
			visit(index, first+at, s.Level)
			if at++; at == lanes {
				at = 0
			}
		}
	}
}

// WalkSpan is Walk for one of an entry's spans.
func (t *Table) WalkSpan(e *Entry, span int, visit func(index, lane int32)) {
	index, starts := e.SpanStart(span), t.laneStarts(e)
	first, lanes := starts[span], starts[span+1]-starts[span]
	for at := turn(e.Seed(), span, lanes); index < e.Spans[span].End; index++ {
		visit(index, first+at)
		at++
		if at == lanes {
			at = 0
		}
	}
}

// LargestChunk gives the size of the largest of its tracks' mean chunks.
func (t *Table) LargestChunk() (bytes int64) {
	for _, e := range t.Entries() {
		bytes = max(bytes, e.Bytes)
	}
	return bytes
}
