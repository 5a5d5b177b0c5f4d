package tablet

import (
	"slices"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

// edition is one version of a title, with what the tablet works out from its manifest. Views and
// tablets share it, so all but its lookup and completion never changes.
type edition struct {
	*title.Manifest
	// encoded is the manifest, which has the digest, or else its outline. Only then is there a completion.
	encoded    []byte
	digest     title.Hash
	completion *completion
	// lookup is a signed answer that names the manifest, by which an access point can trust it. It may be nil.
	lookup  atomic.Pointer[[]byte]
	ladders []title.Ladder
	// ranks has each picture's rung by its track, also where the rungs can't be mixed.
	ranks map[int]int
	// viewed says which tracks are viewing time: the pictures, or the sound of a title that has none.
	viewed map[*title.Track]bool
	// sounds has the playlists that are listed as sound.
	sounds map[string]bool
	dubs   dubs
	// previews is read only if the title has any, and one of its chunks is asked for as published.
	hasPreviews bool
	previews    func() previews
	// mixed gives nil for a title that is served as it was published.
	mixed func() *mix.Title
}

func decodeEdition(encoded []byte) (*edition, error) {
	e := &edition{encoded: encoded, digest: title.Sum(encoded)}
	var err error
	if title.IsOutline(encoded) {
		e.completion = new(completion)
		e.Manifest, e.digest, err = title.DecodeOutline(encoded)
	} else {
		e.Manifest, err = title.Decode(encoded)
	}
	if err != nil {
		return nil, err
	}
	m := e.Manifest
	e.ladders = mix.Ladders(m)
	e.ranks = mix.Ranks(m, e.ladders)
	top := e.Playlist(e.Entry)
	e.viewed, e.sounds = e.viewedTracks(top), soundsIn(top)
	e.dubs = e.dubsIn(top)
	e.hasPreviews = top != nil && slices.ContainsFunc(top.Renditions, func(r hls.Rendition) bool { return r.Role == hls.Preview })
	e.previews = sync.OnceValue(func() previews { return previewsIn(m, top) })
	e.mixed = sync.OnceValue(func() *mix.Title { return mix.New(m, e.ladders) })
	return e, nil
}

func soundsIn(top *hls.Playlist) map[string]bool {
	if top == nil {
		return nil
	}
	sounds := map[string]bool{}
	for _, a := range top.Alternatives {
		sounds[a.Path] = a.Role == hls.Audio
	}
	return sounds
}

func (e *edition) viewedTracks(top *hls.Playlist) map[*title.Track]bool {
	viewed := map[*title.Track]bool{}
	for i := range e.Tracks {
		track := &e.Tracks[i]
		isSide := func(r hls.Rendition) bool {
			return r.Path == track.Playlist && (r.Role == hls.Subtitles || r.Role == hls.Preview)
		}
		viewed[track] = e.rung(i).isPicture && (top == nil || !slices.ContainsFunc(top.Renditions, isSide))
	}
	return viewed
}

// hasVariants reports a title whose published playlist gives a player more than one rendition to choose from.
func (e *edition) hasVariants() bool {
	if len(e.ladders) == 0 {
		return len(e.Tracks) > 1
	}
	return len(e.ladders) > 1 || len(e.ladders[0]) > 1
}

// A rung is a track, with its place in the title's ladders. A track that is in none, such as a
// sound track, is a ladder of its own.
type rung struct {
	*title.Track
	// number counts from 0 for the title's largest picture.
	number int
	// largest is that of its ladder, which is the track that views are reported under.
	largest *title.Track
	// isPicture is false for the sound and subtitles that go with a picture.
	isPicture bool
}

// rung gives the track at a position in the manifest.
func (e *edition) rung(track int) rung {
	for _, ladder := range e.ladders {
		if slices.ContainsFunc(ladder, func(r title.Rung) bool { return r.Track == track }) {
			return rung{&e.Tracks[track], e.ranks[track], &e.Tracks[ladder[0].Track], true}
		}
	}
	return rung{&e.Tracks[track], 0, &e.Tracks[track], len(e.ladders) == 0}
}

// mainLadder gives the positions of the tracks in the ladder with the largest rendition. A title
// without a picture has its first track instead.
func (e *edition) mainLadder() []int {
	if len(e.ladders) == 0 {
		return []int{0}
	}
	var tracks []int
	for _, r := range e.ladders[0] {
		tracks = append(tracks, r.Track)
	}
	return thinned(tracks)
}

// thinned leaves out rungs at even steps, if there are more than package fetch takes.
func thinned(tracks []int) []int {
	if len(tracks) <= fetch.MaxRungs {
		return tracks
	}
	kept := make([]int, fetch.MaxRungs)
	for i := range kept {
		kept[i] = tracks[i*(len(tracks)-1)/(fetch.MaxRungs-1)]
	}
	return kept
}
