package placement

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// A lister makes a share's list from its table's entries, taken in turn.
type lister struct {
	list List
	// bySlot is the share as it is stored: with slots for tracks.
	bySlot   *Share
	selected chunk.Set
	singles  int
	// byTrack has the chunks so far, which number listed. One slice would leave four times its size behind as it grew.
	byTrack [][]listedChunk
	listed  int
}

// newLister needs only the bands and the digest of a table that has so many tracks.
func newLister(share []byte, table *Table, tracks int) (*lister, error) {
	s, err := readShare(share, table, tracks)
	if err != nil {
		return nil, err
	}
	return &lister{list: List{share: share}, bySlot: s}, nil
}

func (l *lister) add(slot int, e *Entry) {
	s := l.bySlot
	l.selected = resized(l.selected, e.Count())
	s.selected(e, l.selected)
	s.addSingles(chunk.TrackID(slot), l.selected)
	chunks := make([]listedChunk, 0, l.selected.Len())
	for index := range l.selected.All() {
		id := bySlot(int32(slot), index)
		lane, level := s.table.locateIn(e, index)
		cutOff, cut := s.CutOff(lane)
		kind := int32(byCut)
		switch {
		case level == 0:
			continue
		case !cut || level < cutOff:
			kind = asSingle
			l.singles++
		case s.inGap(id):
			kind = inGap
		}
		chunks = append(chunks, listedChunk{number: index<<kindBits | kind, place: NewCut(lane, level)})
	}
	if len(chunks) > 0 {
		l.byTrack, l.listed = append(l.byTrack, chunks), l.listed+len(chunks)
		t := listedTrack{id: e.Track, bytes: uint32(min(e.Bytes, math.MaxUint32)), slot: int32(slot), end: int32(l.listed), batch: e.Batch}
		l.list.tracks = append(l.list.tracks, t)
	}
}

func (l *lister) finish() (*List, error) {
	if l.singles != len(l.bySlot.singles) { // The table doesn't place one, or the cuts select it.
		return nil, fmt.Errorf("share: %w", errDamaged)
	}
	list := &List{share: l.list.share, tracks: slices.Clone(l.list.tracks), chunks: slices.Concat(l.byTrack...)}
	list.complete(l.bySlot.table.digest, l.bySlot.cuts)
	return list, nil
}

// complete works out what follows from the share and the chunks.
func (l *List) complete(table Digest, cuts []Cut) {
	l.digest, l.table = sha256.Sum256(l.share), table
	var singles []Cut
	for _, c := range l.chunks {
		if c.kind() == asSingle {
			singles = append(singles, c.place)
		}
	}
	l.reach = lowestOfEachLane(slices.Concat(cuts, singles))
}

// List gives the list of an encoded share on this table.
func (t *Table) List(share []byte) (*List, error) {
	l, err := newLister(share, t, len(t.entries))
	if err != nil {
		return nil, err
	}
	for slot := range t.entries {
		l.add(slot, &t.entries[slot])
	}
	return l.finish()
}
