package title

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
)

// Chunk describes one piece of a track: an HLS media segment.
type Chunk struct {
	_      struct{} `cbor:",toarray"`
	Hash   Hash
	Size   int32
	Micros uint32 // playing time
}

// Duration gives the chunk's playing time.
func (c Chunk) Duration() time.Duration { return time.Duration(c.Micros) * time.Microsecond }

// Verify returns ErrWrongBytes unless b is this chunk.
func (c Chunk) Verify(b []byte) error {
	if len(b) != int(c.Size) || Sum(b) != c.Hash {
		return ErrWrongBytes
	}
	return nil
}

// ErrWrongBytes means that bytes don't match the hash that names them.
var ErrWrongBytes = errors.New("bytes don't match their hash")

// Track is one media playlist of one title version. It has an encoding of its own, which is all
// that an access point needs to know of a title.
type Track struct {
	// ID is derived from the track's encoding, so it can't come to name other bytes. ID, Title
	// and Version are filled in by Manifest.SetVersion and by decoding.
	ID      chunk.TrackID `cbor:"-"`
	Title   string        `cbor:"-"`
	Version uint64        `cbor:"-"`

	// Playlist is the path of the media playlist, and tells the tracks of a title apart.
	Playlist string  `cbor:"1,keyasint"`
	Chunks   []Chunk `cbor:"2,keyasint"`

	// Share is the publisher's forecast of the fraction of the title's views that play this
	// track. It is in the manifest, but not in the track's own encoding.
	Share float64 `cbor:"3,keyasint"`
	// LastResortOf is set for a last resort, to the position in Manifest.Tracks of the largest rung of its ladder. No entry
	// playlist and no finding names such a track, so players and earlier releases take it for one that nobody plays.
	// It is not in the track's own encoding either.
	LastResortOf *int `cbor:"4,keyasint,omitempty"`
}

// Bytes adds up the sizes of the chunks.
func (t *Track) Bytes() (n int64) {
	for _, c := range t.Chunks {
		n += int64(c.Size)
	}
	return n
}

// Shape gives the sizes and times that planning and fetching work on. It allocates: keep the result.
func (t *Track) Shape() *chunk.Track {
	n := len(t.Chunks)
	shape := &chunk.Track{ID: t.ID, Count: int32(n), Bytes: t.Bytes() / int64(n), LastResort: t.LastResortOf != nil}
	sizes, starts := make([]int32, n), make([]float32, n)
	var elapsed time.Duration
	for i, c := range t.Chunks {
		sizes[i], starts[i] = c.Size, float32(elapsed.Seconds())
		elapsed += c.Duration()
		if c.Size != t.Chunks[0].Size {
			shape.Sizes = sizes
		}
		if c.Micros != t.Chunks[0].Micros {
			shape.Starts = starts
		}
	}
	shape.Seconds = elapsed.Seconds() / float64(n)
	return shape
}

const (
	trackMagic   = "RSTK"
	chunkRecord  = len(Hash{}) + 4 + 4
	trackNumbers = 8 + 2 + 2
)

// Encode gives the track's own encoding: a header, then 40 bytes for each chunk.
func (t *Track) Encode() []byte {
	b := make([]byte, 0, headerBytes+trackNumbers+len(t.Title)+len(t.Playlist)+len(t.Chunks)*chunkRecord)
	b = appendHeader(b, trackMagic)
	b = binary.BigEndian.AppendUint64(b, t.Version)
	b = binary.BigEndian.AppendUint16(b, uint16(len(t.Title)))
	b = binary.BigEndian.AppendUint16(b, uint16(len(t.Playlist)))
	b = append(append(b, t.Title...), t.Playlist...)
	for _, c := range t.Chunks {
		b = append(b, c.Hash[:]...)
		b = binary.BigEndian.AppendUint32(b, uint32(c.Size))
		b = binary.BigEndian.AppendUint32(b, c.Micros)
	}
	return b
}

// DecodeTrack reads a track's own encoding, and checks that it is the track that id names. An ID
// has 64 bits, which rules out accidents but not a determined forger: take tracks from the origin.
func DecodeTrack(id chunk.TrackID, encoded []byte) (*Track, error) {
	b, err := cutHeader(encoded, trackMagic, "track")
	if err != nil {
		return nil, err
	}
	if trackID(encoded) != id {
		return nil, fmt.Errorf("track %d: %w", id, ErrWrongBytes)
	}
	if len(b) < trackNumbers {
		return nil, fmt.Errorf("track %d is cut short", id)
	}
	t := &Track{ID: id, Version: binary.BigEndian.Uint64(b)}
	name, playlist := int(binary.BigEndian.Uint16(b[8:])), int(binary.BigEndian.Uint16(b[10:]))
	b = b[trackNumbers:]
	if len(b) < name+playlist || (len(b)-name-playlist)%chunkRecord != 0 {
		return nil, fmt.Errorf("track %d is cut short", id)
	}
	t.Title, t.Playlist, b = string(b[:name]), string(b[name:name+playlist]), b[name+playlist:]
	t.Chunks = make([]Chunk, len(b)/chunkRecord)
	for i := range t.Chunks {
		record := b[i*chunkRecord:]
		t.Chunks[i] = Chunk{
			Hash:   Hash(record),
			Size:   int32(binary.BigEndian.Uint32(record[len(Hash{}):])),
			Micros: binary.BigEndian.Uint32(record[len(Hash{})+4:]),
		}
	}
	if err := t.validate(); err != nil {
		return nil, err
	}
	return t, nil
}

func trackID(encoded []byte) chunk.TrackID {
	sum := Sum(encoded)
	return chunk.TrackID(binary.BigEndian.Uint64(sum[:]))
}
