package title

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/media/chunk"
)

// An outline is a manifest without most of its chunks' hashes, which are most of its bytes. A view can begin on
// one while the manifest is on its way. No digest vouches for an outline, so take it only from the origin itself.

const (
	outlineMagic = "RSTO"
	// OutlinedChunks at the start of each track keep their hashes.
	OutlinedChunks = 3
	// OutlinedFrom is the size of the smallest manifest that is worth an outline. A smaller one comes in TCP's first two flights.
	OutlinedFrom = 32 << 10
)

// outline is encoded after a header and its own hash, which shows one that was pieced together from two encodings.
type outline struct {
	Of       Hash            `cbor:"1,keyasint"`
	Tracks   []chunk.TrackID `cbor:"2,keyasint"`
	Manifest []byte          `cbor:"3,keyasint"`
}

// Outline gives the outline of an encoded manifest.
func Outline(manifest []byte) ([]byte, error) {
	m, err := Decode(manifest)
	if err != nil {
		return nil, err
	}
	o := outline{Of: Sum(manifest)}
	for _, track := range m.Tracks {
		o.Tracks = append(o.Tracks, track.ID)
		for i := OutlinedChunks; i < len(track.Chunks); i++ {
			track.Chunks[i].Hash = Hash{}
		}
	}
	o.Manifest, err = m.Encode()
	if err != nil {
		return nil, err
	}
	body, err := cbor.Marshal(o)
	sum := Sum(body)
	return bytes.Join([][]byte{appendHeader(nil, outlineMagic), sum[:], body}, nil), err
}

// IsOutline reports whether these bytes begin as an outline does.
func IsOutline(encoded []byte) bool { return bytes.HasPrefix(encoded, []byte(outlineMagic)) }

// IsOutlineOf reports whether these bytes are a whole outline of the manifest that has a digest.
func IsOutlineOf(encoded []byte, manifest Hash) bool {
	o, err := readOutline(encoded)
	return err == nil && o.Of == manifest
}

// DecodeOutline gives a manifest in which the hashes that were left out are zero, and the whole one's digest.
func DecodeOutline(encoded []byte) (*Manifest, Hash, error) {
	o, err := readOutline(encoded)
	if err != nil {
		return nil, Hash{}, fmt.Errorf("damaged outline: %w", err)
	}
	m, err := Decode(o.Manifest)
	if err != nil {
		return nil, Hash{}, err
	}
	if len(o.Tracks) != len(m.Tracks) {
		return nil, Hash{}, errors.New("the outline does not name each of its tracks")
	}
	for i, id := range o.Tracks {
		m.Tracks[i].ID = id
	}
	return m, o.Of, nil
}

func readOutline(encoded []byte) (o outline, err error) {
	b, err := cutHeader(encoded, outlineMagic, "manifest's outline")
	if err != nil {
		return o, err
	}
	const hashBytes = len(Hash{})
	if len(b) < hashBytes || Hash(b) != Sum(b[hashBytes:]) {
		return o, ErrWrongBytes
	}
	err = cbor.Unmarshal(b[hashBytes:], &o)
	return o, err
}
