package edition

import (
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// An Opener is one of the chunks with which a view would begin.
type Opener struct {
	title.Chunk
	ID       chunk.ID
	Playlist string
	start    time.Duration
}

// Opening gives the chunks of a stretch of the film in the order of their use: the picture that is full size for a player, and
// its sound. That is named as "language/name" or by either part, and is otherwise the default one.
func (e *Edition) Opening(p display.Player, sound string, from, length time.Duration) (chunks []Opener) {
	picture := e.LadderFor(p.Screen)[0]
	if mixed := e.Mixed(); mixed != nil {
		picture = mixed.On(p.Screen).For(p).Variants[0].Tracks()[0]
	}
	for _, position := range append([]int{picture}, e.soundsWith(e.RungOf(picture).Largest, sound)...) {
		track, start := &e.Tracks[position], time.Duration(0)
		for i, c := range track.Chunks {
			if start+c.Duration() > from && start < from+length {
				chunks = append(chunks, Opener{c, chunk.ID{Track: track.ID, Index: int32(i)}, track.Playlist, start})
			}
			start += c.Duration()
		}
	}
	slices.SortStableFunc(chunks, func(a, b Opener) int { return int((a.start - b.start).Milliseconds()) })
	return chunks
}

// soundsWith gives the track of one sound in each group that is listed with a picture, since the player chooses the codec.
func (e *Edition) soundsWith(picture *title.Track, wanted string) (tracks []int) {
	top := e.Playlist(e.Entry)
	if top == nil {
		return nil
	}
	language, name, _ := strings.Cut(wanted, "/")
	fit := func(a hls.Alternative) (points int) {
		for _, fits := range []bool{language != "" && strings.EqualFold(a.Language, language), name != "" && a.Name == name, a.IsDefault} {
			if points *= 2; fits {
				points++
			}
		}
		return points
	}
	for _, v := range top.Renditions {
		sounds := slices.DeleteFunc(slices.Clone(top.Alternatives), func(a hls.Alternative) bool {
			return a.Role != hls.Audio || !slices.Contains(v.Groups, a.Group)
		})
		if v.Role != hls.Variant || v.Path != picture.Playlist || len(sounds) == 0 {
			continue
		}
		best := slices.MaxFunc(sounds, func(a, b hls.Alternative) int { return fit(a) - fit(b) })
		track := slices.IndexFunc(e.Tracks, func(t title.Track) bool { return t.Playlist == best.Path })
		if track >= 0 && !e.Viewed[&e.Tracks[track]] && !slices.Contains(tracks, track) {
			tracks = append(tracks, track)
		}
	}
	return tracks
}
