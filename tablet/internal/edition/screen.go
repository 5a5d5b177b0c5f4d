package edition

import (
	"slices"

	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

// RungFor is RungOf on a screen, for which the rung that fills it is the largest.
func (e *Edition) RungFor(track int, screen display.Size) Rung {
	r := e.RungOf(track)
	at := slices.IndexFunc(e.ladders, func(l title.Ladder) bool { return &e.Tracks[l[0].Track] == r.Largest })
	if at < 0 || screen.Area() == 0 {
		return r
	}
	r.Largest = r.Track
	if fitted := mix.Fitted(e.ladders[at], screen); slices.ContainsFunc(fitted, func(own title.Rung) bool { return own.Track == track }) {
		r.Largest = &e.Tracks[fitted[0].Track]
	}
	full := r.Number
	for _, other := range mix.Fitted(slices.Concat(e.ladders...), screen) {
		full = min(full, e.ranks[other.Track])
	}
	r.Number -= full
	return r
}

// LadderFor gives the positions of the tracks that a screen gets of the ladder with the largest rendition. A title
// without a picture has its first track instead.
func (e *Edition) LadderFor(screen display.Size) (tracks []int) {
	if len(e.ladders) == 0 {
		return []int{0}
	}
	for _, r := range mix.Fitted(e.ladders[0], screen) {
		tracks = append(tracks, r.Track)
	}
	return Thinned(tracks)
}
