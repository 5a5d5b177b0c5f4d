// Package title defines the manifest: the immutable description of one version of a title.
//
// A manifest lists tracks, whose chunks are what the city stores and delivers, and files, which
// say how to put the published HLS package together again from chunks and a few inline bytes.
// Playlists are kept byte for byte, so nothing ever has to rewrite one.
package title

import "velmora.example/roadside.git/internal/media/chunk"

// Manifest describes one version of a title. Treat a decoded one as read-only: it is shared.
type Manifest struct {
	Name string `cbor:"1,keyasint"`
	// Version is 0 in the draft that a publisher sends. The origin gives it with SetVersion.
	Version uint64 `cbor:"2,keyasint"`
	// Entry is the path of the playlist that a player opens.
	Entry  string  `cbor:"3,keyasint"`
	Tracks []Track `cbor:"4,keyasint"`
	// Files are sorted by path.
	Files []File `cbor:"5,keyasint"`
	// Findings has an entry for each of Renditions, in that order, once their chunks have been
	// examined. A title with one rendition needs none.
	Findings []Finding `cbor:"6,keyasint,omitempty"`
	Details  Details   `cbor:"7,keyasint,omitempty"`
	// Lack is the publisher's word on why a ladder has no last resort.
	Lack Lack `cbor:"8,keyasint,omitempty"`
	// SetsFollowed says that no rung is mixed whose chunks need an earlier one's parameter sets. Release 6 didn't look.
	SetsFollowed bool `cbor:"9,keyasint,omitempty"`
}

// SetVersion turns a draft into the given version, and derives the ID of each track.
func (m *Manifest) SetVersion(version uint64) {
	m.Version = version
	for i := range m.Tracks {
		t := &m.Tracks[i]
		t.Title, t.Version = m.Name, version
		t.ID = trackID(t.Encode())
	}
}

// Track finds a track by its ID, or returns nil.
func (m *Manifest) Track(id chunk.TrackID) *Track {
	for i := range m.Tracks {
		if m.Tracks[i].ID == id {
			return &m.Tracks[i]
		}
	}
	return nil
}

// Bytes adds up the sizes of all chunks.
func (m *Manifest) Bytes() (n int64) {
	for i := range m.Tracks {
		n += m.Tracks[i].Bytes()
	}
	return n
}
