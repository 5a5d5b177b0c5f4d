package title

import (
	"slices"
	"strings"
)

// File is one file of the published package: its parts, one after another.
type File struct {
	_     struct{} `cbor:",toarray"`
	Path  string
	Parts []Part
}

// Part is a stretch of a file. It is either Inline bytes (a playlist, a key, an init segment), or,
// where there are none, the whole of one chunk.
type Part struct {
	_      struct{} `cbor:",toarray"`
	Inline []byte
	Track  int32 // position in Manifest.Tracks
	Index  int32
}

// File finds a file by its path, or returns nil.
func (m *Manifest) File(path string) *File {
	i, found := slices.BinarySearchFunc(m.Files, path, func(f File, path string) int {
		return strings.Compare(f.Path, path)
	})
	if !found {
		return nil
	}
	return &m.Files[i]
}

// PartSize gives the length of a part in bytes.
func (m *Manifest) PartSize(p Part) int64 {
	if len(p.Inline) > 0 {
		return int64(len(p.Inline))
	}
	return int64(m.Tracks[p.Track].Chunks[p.Index].Size)
}
