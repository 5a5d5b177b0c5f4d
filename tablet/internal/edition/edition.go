// Package edition has one version of a title as a tablet knows it: its manifest, and all that is worked out from that.
package edition

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

// Edition is one version of a title, with what the tablet works out from its manifest. Views and
// tablets share it, so all but its lookup and completion never changes.
type Edition struct {
	*title.Manifest
	// Encoded is the manifest, which has the digest, or else its outline. Only then is there a completion.
	Encoded    []byte
	Digest     title.Hash
	completion *completion
	// signed is a signed answer that names the manifest, by which an access point can trust it. It may be nil.
	signed  atomic.Pointer[[]byte]
	ladders []title.Ladder
	// ranks has each picture's rung by its track, also where the rungs can't be mixed.
	ranks map[int]int
	// Viewed says which tracks are viewing time: the pictures, or the sound of a title that has none.
	Viewed map[*title.Track]bool
	// Sounds has the playlists that are listed as sound.
	Sounds map[string]bool
	Dubs   dubs
	// previews is read only if the title has any, and one of its chunks is asked for as published.
	hasPreviews bool
	previews    func() previews
	// Mixed gives nil for a title that is served as it was published.
	Mixed func() *mix.Title
}

func decode(encoded []byte) (*Edition, error) {
	e := &Edition{Encoded: encoded, Digest: title.Sum(encoded)}
	var err error
	if title.IsOutline(encoded) {
		e.completion = new(completion)
		e.Manifest, e.Digest, err = title.DecodeOutline(encoded)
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
	e.Viewed, e.Sounds = e.viewedTracks(top), soundsIn(top)
	e.Dubs = e.dubsIn(top)
	e.hasPreviews = top != nil && slices.ContainsFunc(top.Renditions, func(r hls.Rendition) bool { return r.Role == hls.Preview })
	e.previews = sync.OnceValue(func() previews { return previewsIn(m, top) })
	e.Mixed = sync.OnceValue(func() *mix.Title { return mix.New(m, e.ladders) })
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

func (e *Edition) viewedTracks(top *hls.Playlist) map[*title.Track]bool {
	viewed := map[*title.Track]bool{}
	for i := range e.Tracks {
		track := &e.Tracks[i]
		isSide := func(r hls.Rendition) bool {
			return r.Path == track.Playlist && (r.Role == hls.Subtitles || r.Role == hls.Preview)
		}
		viewed[track] = e.RungOf(i).IsPicture && (top == nil || !slices.ContainsFunc(top.Renditions, isSide))
	}
	return viewed
}

// HasVariants reports a title whose published playlist gives a player more than one rendition to choose from.
func (e *Edition) HasVariants() bool {
	if len(e.ladders) == 0 {
		return len(e.Tracks) > 1
	}
	return len(e.ladders) > 1 || len(e.ladders[0]) > 1 && !e.ladders[0][1].LastResort
}

// A Rung is a track, with its place in the title's ladders. A track that is in none, such as a
// sound track, is a ladder of its own.
type Rung struct {
	*title.Track
	// Number counts from 0 for the title's largest picture.
	Number int
	// Largest is that of its ladder, which is the track that views are reported under.
	Largest *title.Track
	// IsPicture is false for the sound and subtitles that go with a picture.
	IsPicture bool
}

// RungOf gives the track at a position in the manifest.
func (e *Edition) RungOf(track int) Rung {
	for _, ladder := range e.ladders {
		if slices.ContainsFunc(ladder, func(r title.Rung) bool { return r.Track == track }) {
			return Rung{&e.Tracks[track], e.ranks[track], &e.Tracks[ladder[0].Track], true}
		}
	}
	return Rung{&e.Tracks[track], 0, &e.Tracks[track], len(e.ladders) == 0}
}

// MainLadder is LadderFor any screen.
func (e *Edition) MainLadder() []int { return e.LadderFor(display.Size{}) }

// Why a title has no edition for a passenger.
var (
	ErrNoTitle = errors.New("no such title")
	// ErrUnreleased is that for a title whose licence has yet to begin.
	ErrUnreleased = fmt.Errorf("%w", ErrNoTitle)
	ErrAgeLimit   = errors.New("the title is not rated as within this tablet's age limit")
)

// Thinned leaves out rungs at even steps, if there are more than package fetch takes.
func Thinned(tracks []int) []int {
	if len(tracks) <= fetch.MaxRungs {
		return tracks
	}
	kept := make([]int, fetch.MaxRungs)
	for i := range kept {
		kept[i] = tracks[i*(len(tracks)-1)/(fetch.MaxRungs-1)]
	}
	return kept
}
