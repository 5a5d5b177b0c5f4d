package tablet

import (
	"bytes"

	"velmora.example/roadside.git/internal/media/title"
)

// respelled gives a playlist without the slips that ExoPlayer refuses, and any other file as it is.
func respelled(m *title.Manifest, file *title.File) *title.File {
	if len(file.Parts) != 1 || !bytes.HasPrefix(file.Parts[0].Inline, []byte("#EXTM3U")) {
		return file
	}
	playlist := m.Playlist(file.Path)
	if playlist == nil {
		return file
	}
	return &title.File{Path: file.Path, Parts: []title.Part{{Inline: playlist.StrictText()}}}
}
