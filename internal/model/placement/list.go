package placement

import (
	"cmp"
	"iter"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// A List is a share as its access point keeps it: chunk by chunk, with what the table says of each.
// It needs no table, so its memory follows the share and not the catalogue. It never changes.
type List struct {
	// share is the share's stored form.
	share         []byte
	digest, table Digest
	reach         []Cut
	tracks        []listedTrack
	chunks        []listedChunk
}

// listedTrack has the chunks from the last track's end to its own.
type listedTrack struct {
	id        chunk.TrackID
	bytes     uint32
	slot, end int32
	batch     uint8
}

// listedChunk is one that the cuts select, or a single.
type listedChunk struct {
	// number is the index, with a kind in its last two bits.
	number int32
	place  Cut
}

// The kinds of listed chunk. Those in gaps are kept for Restrict, which must name them again.
const (
	byCut = iota
	asSingle
	inGap
	kindBits = 2
)

func (c listedChunk) index() int32 { return c.number >> kindBits }
func (c listedChunk) kind() int32  { return c.number & (1<<kindBits - 1) }

// A Copy is one chunk of a list.
type Copy struct {
	ID chunk.ID
	// Bytes and Batch are those of its track's Entry.
	Bytes int64
	Batch uint8
	Lane  int32
	Level Level
}

// Digest names the share.
func (l *List) Digest() Digest { return l.digest }

// Table names the share's table.
func (l *List) Table() Digest { return l.table }

// Share gives the share's stored form. The caller must not change it.
func (l *List) Share() []byte { return l.share }

// Reach is the share's.
func (l *List) Reach() []Cut { return l.reach }

// ReachOf gives a lane's place in Reach.
func (l *List) ReachOf(lane int32) int { return placeOf(l.reach, lane) }

func (l *List) chunksAt(at int) []listedChunk {
	from := int32(0)
	if at > 0 {
		from = l.tracks[at-1].end
	}
	return l.chunks[from:l.tracks[at].end]
}

func (l *List) track(id chunk.TrackID) (*listedTrack, []listedChunk) {
	at, ok := slices.BinarySearchFunc(l.tracks, id, func(t listedTrack, id chunk.TrackID) int { return cmp.Compare(t.id, id) })
	if !ok {
		return nil, nil
	}
	return &l.tracks[at], l.chunksAt(at)
}

func (t *listedTrack) copyOf(c listedChunk) Copy {
	return Copy{ID: chunk.ID{Track: t.id, Index: c.index()}, Bytes: int64(t.bytes), Batch: t.batch, Lane: c.place.Lane(), Level: c.place.Level()}
}

// Find gives a chunk's copy, if the share holds it.
func (l *List) Find(id chunk.ID) (Copy, bool) {
	t, chunks := l.track(id.Track)
	at, ok := slices.BinarySearchFunc(chunks, id.Index, func(c listedChunk, index int32) int { return cmp.Compare(c.index(), index) })
	if !ok || chunks[at].kind() == inGap {
		return Copy{}, false
	}
	return t.copyOf(chunks[at]), true
}

// Has reports whether the share holds a chunk.
func (l *List) Has(id chunk.ID) bool {
	_, ok := l.Find(id)
	return ok
}

// Held overwrites into with the chunks of a track that the share holds, as far as it has room.
func (l *List) Held(track chunk.TrackID, into chunk.Set) {
	clear(into)
	_, chunks := l.track(track)
	for _, c := range chunks {
		if c.kind() != inGap && int(c.index()) < len(into)*64 {
			into.Add(c.index())
		}
	}
}

// all yields every listed chunk, those in gaps too.
func (l *List) all() iter.Seq2[*listedTrack, listedChunk] {
	return func(yield func(*listedTrack, listedChunk) bool) {
		for at := range l.tracks {
			for _, c := range l.chunksAt(at) {
				if !yield(&l.tracks[at], c) {
					return
				}
			}
		}
	}
}

// Copies yields the share's chunks in order of track and index.
func (l *List) Copies() iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		for t, c := range l.all() {
			if c.kind() != inGap && !yield(t.copyOf(c)) {
				return
			}
		}
	}
}

// LargestChunk gives the size of the largest of its tracks' mean chunks.
func (l *List) LargestChunk() (bytes int64) {
	for _, t := range l.tracks {
		bytes = max(bytes, int64(t.bytes))
	}
	return bytes
}

// Restrict gives the stored form of what Share.Restrict gives.
func (l *List) Restrict(keep func(chunk.ID) bool) []byte {
	kept := func(t *listedTrack, c listedChunk) bool { return c.kind() != inGap && keep(t.copyOf(c).ID) }
	lowest, whole := map[int32]Level{}, true
	var raised Share // with slots for tracks
	for t, c := range l.all() {
		lane, level := c.place.Lane(), c.place.Level()
		switch {
		case !kept(t, c):
			whole = whole && c.kind() == inGap
		case c.kind() == asSingle:
			raised.singles = append(raised.singles, bySlot(t.slot, c.index()))
		case lowest[lane] == 0 || level < lowest[lane]:
			lowest[lane] = level
		}
	}
	if whole {
		return l.share
	}
	for lane, level := range lowest {
		raised.cuts = append(raised.cuts, NewCut(lane, level))
	}
	slices.Sort(raised.cuts)
	for at := range l.tracks {
		t, before, selected := &l.tracks[at], len(raised.gaps), 0
		for _, c := range l.chunksAt(at) {
			cutOff, ok := lowest[c.place.Lane()]
			if !ok || c.place.Level() < cutOff {
				continue
			}
			selected++
			if !kept(t, c) {
				raised.gaps = append(raised.gaps, bySlot(t.slot, c.index()))
			}
		}
		if selected > 0 && len(raised.gaps)-before == selected {
			raised.gaps = append(raised.gaps[:before], bySlot(t.slot, WholeTrack))
		}
	}
	return raised.encode(l.table, func(slot chunk.TrackID) int32 { return int32(slot) })
}
