// Package mix puts the rungs of a title's ladder together into one HLS variant, so that whoever
// serves it can choose each chunk's rung, and the player has nothing to choose. It does no I/O.
//
// A variant has the playlist of its largest rung. Where another rung has its own key or init
// section, Variant.Fit turns its chunks into ones that play under that playlist.
package mix

import (
	"slices"

	"velmora.example/roadside.git/internal/hls"
	"velmora.example/roadside.git/internal/title"
)

// Title is a title with its rungs put together. It has more than one variant only if some rungs
// can't be: they have other chunk times or codecs, or keys that are not in the package.
type Title struct {
	Variants []*Variant
	top      *hls.Playlist
}

// Variant is rungs that play under one playlist, largest first.
type Variant struct {
	rungs []*rung
	// recrypt and restate say that the rungs differ in their keys or init sections, and in the latter.
	recrypt, restate bool
}

// New gives nil for a title that has nothing to choose from, or whose picture has alternatives of
// another kind, such as camera angles.
func New(m *title.Manifest, ladders []title.Ladder) *Title {
	t := &Title{top: m.Playlist(m.Entry)}
	rungs := 0
	for _, ladder := range ladders {
		first := len(t.Variants)
		for _, r := range ladder {
			t.add(readRung(m, r), first)
			rungs++
		}
	}
	if rungs < 2 || slices.ContainsFunc(t.top.Renditions, t.isAngle) {
		return nil
	}
	return t
}

// isAngle reports an alternative picture that is no variant's own.
func (t *Title) isAngle(r hls.Rendition) bool {
	return r.Role == hls.Video && t.rungAt(r.Path) == nil
}

func (t *Title) rungAt(playlist string) *rung {
	for _, v := range t.Variants {
		for _, r := range v.rungs {
			if r.Playlist == playlist {
				return r
			}
		}
	}
	return nil
}

// add puts a rung into the first variant, from the given one on, that it can play in.
func (t *Title) add(r *rung, first int) {
	for _, v := range t.Variants[first:] {
		lead := v.rungs[0]
		if r.Mix == lead.Mix || r.fitsUnder(lead) {
			v.rungs = append(v.rungs, r)
			v.recrypt = v.recrypt || r.Mix != lead.Mix
			v.restate = v.restate || r.Mix != lead.Mix && len(r.inits) > 0
			return
		}
	}
	t.Variants = append(t.Variants, &Variant{rungs: []*rung{r}})
}

// Tracks gives the rungs' positions in the manifest.
func (v *Variant) Tracks() (tracks []int) {
	for _, r := range v.rungs {
		tracks = append(tracks, r.Track)
	}
	return tracks
}

// Fit gives what the player gets for a verified chunk of one of the variant's tracks. It leaves b as it is.
func (v *Variant) Fit(track int, index int32, b []byte) ([]byte, error) {
	if !v.recrypt {
		return b, nil
	}
	r := v.rungs[slices.Index(v.Tracks(), track)]
	segment := r.media.Segments[index]
	b, err := r.decrypt(b, segment.Key, segment.Sequence)
	if err == nil && v.restate {
		b, err = r.inits[segment.Init].Restate(b)
	}
	if err != nil {
		return nil, err
	}
	lead := v.rungs[0]
	segment = lead.media.Segments[index]
	if segment.Key.Method == "" {
		return b, nil
	}
	return hls.Encrypt(b, lead.keys[segment.Key.Path], segment.Key.IVFor(segment.Sequence)), nil
}
