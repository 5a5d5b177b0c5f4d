// Package publish turns HLS packages and video files into manifests and chunks, and sends them to
// the origin. A title appears only when its last step, the commit, succeeds.
package publish

import (
	"fmt"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// Package is a title that is ready to send: a draft manifest, and a way to read its chunks.
type Package struct {
	Manifest *title.Manifest
	// Warnings name what keeps some players from playing it.
	Warnings []string

	// seen and files are set for a package that was read from files.
	seen  *inspection
	files *witness
	// read fills into, which has the chunk's size. It is safe for concurrent use.
	read func(track, index int, into []byte) error
}

// Chunk reads one chunk of the track at the given position in the manifest.
func (p *Package) Chunk(track, index int) ([]byte, error) {
	b := make([]byte, p.Manifest.Tracks[track].Chunks[index].Size)
	return b, p.read(track, index, b)
}

// SetShares overrides the forecast share of views for the tracks named by their playlists' paths.
func (p *Package) SetShares(shares map[string]float64) error {
	var playlists []string
	for _, t := range p.Manifest.Tracks {
		playlists = append(playlists, t.Playlist)
	}
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		i := slices.Index(playlists, name)
		if i < 0 {
			return fmt.Errorf("a share is given for %q, but the media playlists are %q", name, playlists)
		}
		p.Manifest.Tracks[i].Share = shares[name]
	}
	return p.Manifest.Validate()
}
