// Package stock decides what a tablet keeps in the room that its views don't need.
//
// The origin gives all tablets one List of chunks, the most useful first. A tablet's Shelf wants as much of its
// start as fits, so a small stock is part of a large one, and neither depends on what was watched. The package
// has no I/O and no clock. The simulator and the real tablet both run it.
package stock

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sort"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/media/chunk"
)

// Limits on a list, and so on a tablet's memory.
const (
	// MaxBytes is the largest stock. MaxChunks lets that be of chunks of 1 MB, each with one of sound.
	MaxBytes  = 2e12
	MaxChunks = 1 << 22
	MaxRuns   = 1 << 20
	// firstChunks is all that tablets of release 5 take.
	firstChunks     = 1 << 20
	maxChunkBytes   = 1 << 31
	MaxEncodedBytes = 64 << 20
)

// A Track is one that a list has chunks of.
type Track struct {
	_  struct{} `cbor:",toarray"`
	ID chunk.TrackID
	// Bytes is the size of its mean chunk.
	Bytes int64
	// Plays is the share of all plays that the list was made for. The next list starts from it.
	Plays float32
	// First is the first track of its version, by which that is withheld. It is 0 in a list of release 5.
	First chunk.TrackID `cbor:"-"`
	// Content is the same in a later version that has the same chunks. It is 0 in a list of release 6.
	Content uint64 `cbor:"-"`
}

// A Run is the chunks of a track from the End of its last run to this End.
type Run struct {
	_ struct{} `cbor:",toarray"`
	// Track is a position in the list's tracks.
	Track, End int32
}

// List is the order in which tablets stock chunks. It never changes. Each chunk has a rank, from 0.
type List struct {
	tracks []Track
	runs   []run
	// byTrack gives the positions of a track's runs.
	byTrack map[chunk.TrackID][]int32
	chunks  int32
}

type run struct {
	Run
	// from is its first chunk's index, and rank that chunk's. before is the bytes of all earlier runs.
	from, rank int32
	before     int64
}

// NewList checks and takes over its arguments.
func NewList(tracks []Track, runs []Run) (*List, error) {
	l := &List{tracks: tracks, byTrack: make(map[chunk.TrackID][]int32, len(tracks))}
	for _, t := range tracks {
		_, twice := l.byTrack[t.ID]
		if twice || t.Bytes <= 0 || t.Bytes > maxChunkBytes {
			return nil, fmt.Errorf("track %d is listed twice, or with chunks of no usable size", t.ID)
		}
		l.byTrack[t.ID] = nil
	}
	l.runs = make([]run, 0, len(runs))
	ends, before := make([]int32, len(tracks)), int64(0)
	for i, r := range runs {
		if r.Track < 0 || int(r.Track) >= len(tracks) || r.End <= ends[r.Track] {
			return nil, fmt.Errorf("run %d names no track, or no chunk of it", i)
		}
		t, count := tracks[r.Track], r.End-ends[r.Track]
		if count > MaxChunks-l.chunks {
			return nil, fmt.Errorf("a list has at most %d chunks", MaxChunks)
		}
		l.runs = append(l.runs, run{Run: r, from: ends[r.Track], rank: l.chunks, before: before})
		l.byTrack[t.ID] = append(l.byTrack[t.ID], int32(i))
		ends[r.Track] = r.End
		l.chunks += count
		before += int64(count) * t.Bytes
	}
	return l, nil
}

// Track gives the zero value for a track that the list has no chunk of. The list may be nil.
func (l *List) Track(id chunk.TrackID) Track {
	if l == nil || len(l.byTrack[id]) == 0 {
		return Track{}
	}
	return l.tracks[l.runs[l.byTrack[id][0]].Track]
}

// Tracks gives all that the list names. The caller must not change them.
func (l *List) Tracks() []Track { return l.tracks }

// NameVersions gives each track its First, before the list is in use.
func (l *List) NameVersions(first func(chunk.TrackID) chunk.TrackID) {
	for i := range l.tracks {
		l.tracks[i].First = first(l.tracks[i].ID)
	}
}

// NameContents gives each track its Content, before the list is in use.
func (l *List) NameContents(content func(chunk.TrackID) uint64) {
	for i := range l.tracks {
		l.tracks[i].Content = content(l.tracks[i].ID)
	}
}

// Successors pairs the tracks that an earlier list had, and this one lacks, with new ones that have the same chunks.
func (l *List) Successors(earlier *List) map[chunk.TrackID]chunk.TrackID {
	fresh, successors := map[uint64][]chunk.TrackID{}, map[chunk.TrackID]chunk.TrackID{}
	for _, t := range l.tracks {
		if t.Content != 0 && earlier.Track(t.ID).ID != t.ID {
			fresh[t.Content] = append(fresh[t.Content], t.ID)
		}
	}
	for _, t := range earlier.tracks {
		if same := fresh[t.Content]; len(same) > 0 && l.Track(t.ID).ID != t.ID {
			successors[t.ID], fresh[t.Content] = same[0], same[1:]
		}
	}
	return successors
}

// Depths gives the end of each of a track's runs, with the size of a stock that reaches its middle.
func (l *List) Depths(id chunk.TrackID) iter.Seq2[int32, int64] {
	return func(yield func(int32, int64) bool) {
		for _, at := range l.byTrack[id] {
			r := &l.runs[at]
			if !yield(r.End, r.before+int64(r.End-r.from)*l.tracks[r.Track].Bytes/2) {
				return
			}
		}
	}
}

// rank reports false for a chunk that is not listed.
func (l *List) rank(id chunk.ID) (int32, bool) {
	for _, at := range l.byTrack[id.Track] {
		r := &l.runs[at]
		if r.from <= id.Index && id.Index < r.End {
			return r.rank + id.Index - r.from, true
		}
	}
	return 0, false
}

func (l *List) runOf(rank int32) *run {
	return &l.runs[sort.Search(len(l.runs), func(i int) bool { return l.runs[i].rank > rank })-1]
}

func (l *List) at(rank int32) chunk.ID {
	r := l.runOf(rank)
	return chunk.ID{Track: l.tracks[r.Track].ID, Index: r.from + rank - r.rank}
}

// bytesBefore gives those of all chunks below a rank, which is listed.
func (l *List) bytesBefore(rank int32) int64 {
	r := l.runOf(rank)
	return r.before + int64(rank-r.rank)*l.tracks[r.Track].Bytes
}

// fitting gives how many of the first chunks fit in some room, and their bytes.
func (l *List) fitting(room int64) (chunks int32, bytes int64) {
	at := sort.Search(len(l.runs), func(i int) bool { return l.runs[i].before > room })
	if at == 0 {
		return 0, 0
	}
	r := &l.runs[at-1]
	size := l.tracks[r.Track].Bytes
	count := min((room-r.before)/size, int64(r.End-r.from))
	return r.rank + int32(count), r.before + count*size
}

type encodedTracks struct {
	Tracks []Track `cbor:"1,keyasint"`
	// Firsts has each track's First, exclusive-ored with its ID, since they are mostly the same.
	Firsts []chunk.TrackID `cbor:"4,keyasint,omitempty"`
	// Contents has each track's.
	Contents []uint64 `cbor:"5,keyasint,omitempty"`
}

type encodedList struct {
	encodedTracks
	// Runs has those within firstChunks, and Further the rest.
	Runs    []Run `cbor:"2,keyasint"`
	Further []Run `cbor:"3,keyasint,omitempty"`
}

// Encode gives the list as it travels and is stored: CBOR in gzip.
func (l *List) Encode() ([]byte, error) {
	e := encodedList{encodedTracks: encodedTracks{Tracks: l.tracks}}
	if slices.ContainsFunc(l.tracks, func(t Track) bool { return t.First != 0 }) {
		for _, t := range l.tracks {
			e.Firsts = append(e.Firsts, t.First^t.ID)
		}
	}
	if slices.ContainsFunc(l.tracks, func(t Track) bool { return t.Content != 0 }) {
		for _, t := range l.tracks {
			e.Contents = append(e.Contents, t.Content)
		}
	}
	for _, r := range l.runs {
		if r.rank+r.End-r.from <= firstChunks {
			e.Runs = append(e.Runs, r.Run)
		} else {
			e.Further = append(e.Further, r.Run)
		}
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	err := cbor.NewEncoder(w).Encode(e)
	err = errors.Join(err, w.Close())
	return packed.Bytes(), err
}

// DecodeList undoes Encode.
func DecodeList(packed []byte) (*List, error) {
	var e encodedList
	err := decode(bytes.NewReader(packed), &e)
	if err != nil {
		return nil, err
	}
	return NewList(e.whole(), append(e.Runs, e.Further...))
}

// DecodeTracks reads only the tracks of an encoded list.
func DecodeTracks(packed io.Reader) ([]Track, error) {
	var e encodedTracks
	err := decode(packed, &e)
	return e.whole(), err
}

func (e *encodedTracks) whole() []Track {
	for i := range min(len(e.Firsts), len(e.Tracks)) {
		e.Tracks[i].First = e.Firsts[i] ^ e.Tracks[i].ID
	}
	for i := range min(len(e.Contents), len(e.Tracks)) {
		e.Tracks[i].Content = e.Contents[i]
	}
	return e.Tracks
}

func decode(packed io.Reader, into any) error {
	mode, err := cbor.DecOptions{MaxArrayElements: MaxRuns}.DecMode()
	if err != nil {
		return err
	}
	r, err := gzip.NewReader(packed)
	if err == nil {
		err = mode.NewDecoder(io.LimitReader(r, MaxEncodedBytes)).Decode(into)
	}
	if err != nil {
		return fmt.Errorf("the list of what to stock: %w", err)
	}
	return nil
}
