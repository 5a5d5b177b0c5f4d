package title

import (
	"bytes"

	"velmora.example/roadside.git/internal/media/hls"
)

// Confined gives the text of a playlist that is served at a path of the package, without what would send a player to
// another server. It also names the tags that this has changed.
func (m *Manifest) Confined(path string, text []byte) (confined []byte, tags []string) {
	playlist := new(hls.Playlist)
	if bytes.Contains(text, []byte("{$")) {
		if parsed := m.Playlist(path); parsed != nil {
			playlist = parsed
		}
	}
	read := func(path string) ([]byte, bool) {
		return m.Inline(hls.Range{Ref: hls.Ref{Path: path}, Size: hls.WholeFile})
	}
	return hls.Confinement{Path: path, Expand: playlist.Expand, Read: read}.Apply(text)
}
