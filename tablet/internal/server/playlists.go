package server

import (
	"bytes"
	"net/http"

	"velmora.example/roadside.git/internal/media/title"
)

// forPlayers gives a playlist without what would send a player to another server, and any other file as it is. Unless it
// is wanted verbatim, it also loses the slips that ExoPlayer refuses.
func forPlayers(m *title.Manifest, file *title.File, verbatim bool) *title.File {
	if len(file.Parts) != 1 || !bytes.HasPrefix(file.Parts[0].Inline, []byte("#EXTM3U")) {
		return file
	}
	text := file.Parts[0].Inline
	if !verbatim {
		if playlist := m.Playlist(file.Path); playlist != nil {
			text = playlist.StrictText()
		}
	}
	text, _ = m.Confined(file.Path, text)
	return &title.File{Path: file.Path, Parts: []title.Part{{Inline: text}}}
}

// sendPlaylist answers with one that the tablet has put together.
func sendPlaylist(w http.ResponseWriter, r *http.Request, m *title.Manifest, text []byte) {
	text, _ = m.Confined(r.PathValue("path"), text)
	send(w, text)
}
