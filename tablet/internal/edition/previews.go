package edition

import (
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// previews says which of a title's bytes are previews.
type previews struct {
	// tracks has the playlists of those with chunks of their own.
	tracks map[string]bool
	// frames has, by file, the ranges that lie in the film's chunks.
	frames map[string][]hls.Range
}

func previewsIn(m *title.Manifest, top *hls.Playlist) previews {
	p := previews{tracks: map[string]bool{}, frames: map[string][]hls.Range{}}
	if top == nil {
		return p
	}
	for _, r := range top.Renditions {
		if r.Role != hls.Preview {
			continue
		}
		p.tracks[r.Path] = true
		listed := m.Playlist(r.Path)
		if listed == nil {
			continue
		}
		for i, s := range listed.Segments {
			p.frames[s.Path] = append(p.frames[s.Path], s.Range)
			if i == 0 || s.Init != listed.Segments[i-1].Init {
				p.frames[s.Init.Path] = append(p.frames[s.Init.Path], s.Init.Range)
			}
		}
	}
	return p
}

// hasTrackOf reports a part that is a chunk of previews alone.
func (p previews) hasTrackOf(m *title.Manifest, part title.Part) bool {
	return len(part.Inline) == 0 && p.tracks[m.Tracks[part.Track].Playlist]
}

// IsPreview reports a request for a file of previews, or for a range that they list and that is no whole chunk of the film.
func (e *Edition) IsPreview(askedRange string, file *title.File) bool {
	isChunk := func(part title.Part) bool { return len(part.Inline) == 0 }
	isFilm := func(part title.Part) bool { return isChunk(part) && !e.previews().hasTrackOf(e.Manifest, part) }
	if !e.hasPreviews || !slices.ContainsFunc(file.Parts, isChunk) {
		return false
	}
	if !slices.ContainsFunc(file.Parts, isFilm) {
		return true
	}
	var first, last, at int64
	_, err := fmt.Sscanf(askedRange, "bytes=%d-%d", &first, &last)
	if err != nil {
		return false
	}
	for _, part := range file.Parts {
		end := at + e.PartSize(part)
		if isFilm(part) && first <= at && end <= last+1 {
			return false
		}
		at = end
	}
	return slices.ContainsFunc(e.previews().frames[file.Path], func(frame hls.Range) bool {
		return frame.Offset-cipherMargin <= first && last < frame.Offset+frame.Size+cipherMargin
	})
}

// cipherMargin is how far a player may widen a range of an encrypted segment, to whole blocks and the one before.
const cipherMargin = 32

// IsAllPreviews reports a part that is a chunk of previews alone.
func (e *Edition) IsAllPreviews(part title.Part) bool {
	return e.previews().hasTrackOf(e.Manifest, part)
}
