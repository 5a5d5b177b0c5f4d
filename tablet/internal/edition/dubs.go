package edition

import (
	"slices"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// dubs are a title's sounds, if it has several. A language has one name at every rate.
type dubs struct {
	ByPlaylist map[string]string
	// InPicture names the one that has no playlist, if there is one.
	InPicture string
	// FewestChunks is the least that any other's track has.
	FewestChunks int
}

func (e *Edition) dubsIn(top *hls.Playlist) dubs {
	if top == nil {
		return dubs{}
	}
	l, names := dubs{ByPlaylist: map[string]string{}}, map[string]bool{}
	for _, a := range top.Alternatives {
		if a.Role != hls.Audio {
			continue
		}
		names[a.Name], l.ByPlaylist[a.Path] = true, a.Name
		at := slices.IndexFunc(e.Tracks, func(track title.Track) bool { return track.Playlist == a.Path })
		switch {
		case at < 0 || e.Viewed[&e.Tracks[at]]:
			l.InPicture = a.Name
		case l.FewestChunks == 0 || len(e.Tracks[at].Chunks) < l.FewestChunks:
			l.FewestChunks = len(e.Tracks[at].Chunks)
		}
	}
	if len(names) < 2 {
		return dubs{}
	}
	for _, track := range e.Tracks {
		if track.LastResortOf != nil {
			l.ByPlaylist[track.Playlist] = l.ByPlaylist[e.Tracks[*track.LastResortOf].Playlist]
		}
	}
	return l
}
