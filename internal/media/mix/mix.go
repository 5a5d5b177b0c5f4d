// Package mix finds out which renditions of a title make a ladder, and puts a ladder's rungs together
// into one HLS variant, so that whoever serves it can choose each chunk's rung. It does no I/O.
//
// A variant has the playlist of its largest rung. Where a rung has its own key, init
// section or continuity counters, Variant.Fit turns its chunks into ones that play under that playlist.
package mix

import (
	"slices"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// Title is a title with a variant for each of its ladders.
type Title struct {
	Variants []*Variant
	// sounds are the variants of separate sound. Their positions follow the others'.
	sounds []*Variant
	top    *hls.Playlist
	// rates has each track's bytes a second, by its playlist.
	rates         map[string]float64
	onlyBestSound bool
}

// Variant gives nil for a position that none has.
func (t *Title) Variant(position int) *Variant {
	all := slices.Concat(t.Variants, t.sounds)
	if position >= len(all) {
		return nil
	}
	return all[position]
}

// Variant is a ladder's rungs under one playlist, largest first.
type Variant struct {
	// ladder also has the rungs that are too large for its screen, whose sounds and subtitles are still offered.
	ladder title.Ladder
	codec  display.Codec
	rungs  []*rung
	// listed has the rungs but the last resort.
	listed []*rung
	// position is that among all of the title's variants.
	position int
	speech   speech
	// restate says that the rungs differ in their init sections.
	restate bool
	// keys are those of all its rungs, if the largest lacks any of them.
	keys []container.KeyID
}

// New gives nil for a title that has nothing to choose from, or whose picture has alternatives of
// another kind, such as camera angles.
func New(m *title.Manifest, ladders []title.Ladder) *Title {
	t := &Title{top: m.Playlist(m.Entry), rates: map[string]float64{}}
	hasLastResort := slices.ContainsFunc(m.Tracks, func(t title.Track) bool { return t.LastResortOf != nil })
	if len(ladders) == 0 || !hasLastResort && !hasOtherVariant(t.top, ladders[0][0].Playlist) || hasAngles(t.top) {
		return nil
	}
	for _, ladder := range ladders {
		v := readVariant(m, ladder)
		if v == nil {
			return nil
		}
		v.position, v.speech, v.codec = len(t.Variants), v.rungs[0].speech(t.top), CodecOf(t.top, ladder[0])
		t.Variants = append(t.Variants, v)
	}
	for i := range m.Tracks {
		shape := m.Tracks[i].Shape()
		t.rates[m.Tracks[i].Playlist] = float64(shape.Bytes) / max(shape.Seconds, 1)
	}
	t.readSounds(m)
	return t
}

// readVariant gives nil for a ladder that the manifest's own files don't bear out.
func readVariant(m *title.Manifest, ladder title.Ladder) *Variant {
	v := &Variant{ladder: ladder}
	for _, of := range ladder {
		media := m.Playlist(of.Playlist)
		if media == nil || len(media.Segments) != len(m.Tracks[of.Track].Chunks) {
			return nil
		}
		r := readRung(m, of.Track, media)
		if r.sealed != nil && len(ladder) > 1 {
			return nil
		}
		v.rungs = append(v.rungs, r)
		if !of.LastResort {
			v.listed = v.rungs
		}
		lead := v.rungs[0]
		sameInits := slices.EqualFunc(media.Segments, lead.media.Segments, func(a, b hls.Segment) bool {
			return r.inits[a.Init].sum == lead.inits[b.Init].sum
		})
		v.restate = v.restate || !sameInits
	}
	v.findKeys()
	return v
}

// HasOnePicture reports a title that has no rungs to mix.
func (t *Title) HasOnePicture() bool { return len(t.Variants) == 1 && len(t.Variants[0].rungs) == 1 }

// MixesTS reports whether a variant has several rungs of MPEG-TS, in which no init section declares the largest picture.
func (t *Title) MixesTS() bool {
	return slices.ContainsFunc(t.Variants, func(v *Variant) bool {
		lacksInit := func(s hls.Segment) bool { return s.Init == hls.Init{} }
		return len(v.rungs) > 1 && slices.ContainsFunc(v.rungs[0].media.Segments, lacksInit)
	})
}

// hasOtherVariant counts one that is sound alone too, which players must not be shown.
func hasOtherVariant(top *hls.Playlist, playlist string) bool {
	return slices.ContainsFunc(top.Renditions, func(r hls.Rendition) bool { return r.Role == hls.Variant && r.Path != playlist })
}

// hasAngles reports an alternative picture that is no variant's own.
func hasAngles(top *hls.Playlist) bool {
	return slices.ContainsFunc(top.Renditions, func(r hls.Rendition) bool {
		isOwn := func(v hls.Rendition) bool { return v.Role == hls.Variant && v.Path == r.Path }
		return r.Role == hls.Video && !slices.ContainsFunc(top.Renditions, isOwn)
	})
}

// variantWith gives the position of the variant that has a playlist among its rungs, or -1.
func (t *Title) variantWith(playlist string) int {
	return slices.IndexFunc(t.Variants, func(v *Variant) bool { return v.has(playlist) })
}

func (v *Variant) has(playlist string) bool {
	return slices.ContainsFunc(v.ladder, func(r title.Rung) bool { return r.Playlist == playlist })
}

// Tracks gives the rungs' positions in the manifest.
func (v *Variant) Tracks() (tracks []int) {
	for _, r := range v.rungs {
		tracks = append(tracks, r.track)
	}
	return tracks
}

func (v *Variant) rungOf(track int) *rung { return v.rungs[slices.Index(v.Tracks(), track)] }

// Ends gives those of a verified chunk of one of the variant's tracks, or none if no counters can break there.
func (v *Variant) Ends(track int, index int32, b []byte) container.Ends {
	r := v.rungOf(track)
	s := r.media.Segments[index]
	if len(v.rungs) == 1 || s.Init.Path != "" {
		return container.Ends{}
	}
	b, _ = r.decrypt(b, s.Key, s.Sequence) // Fit reports that.
	return container.ReadEnds(b)
}

// Fit gives what the player gets for such a chunk. It leaves b as it is. Counters must run on from one chunk to the
// next (RFC 8216, 3), so splice has those of any neighbour that the player has had in another rung.
func (v *Variant) Fit(track int, index int32, b []byte, splice container.Ends) ([]byte, error) {
	r, lead := v.rungOf(track), v.rungs[0]
	own, leads := r.media.Segments[index], lead.media.Segments[index]
	isSpliced := len(splice.First)+len(splice.Next) > 0
	if !v.restate && !isSpliced && r.sealOf(own) == lead.sealOf(leads) {
		return b, nil
	}
	b, err := r.decrypt(b, own.Key, own.Sequence)
	switch {
	case err != nil:
	case isSpliced:
		b = container.Splice(b, splice)
	case v.restate && own.Init.Path != "":
		b, err = r.inits[own.Init].Restate(b, lead.inits[leads.Init].Init)
	}
	if err != nil || !leads.Key.IsChained() {
		return b, err
	}
	return hls.Encrypt(b, lead.keys[leads.Key.Path], leads.Key.IVFor(leads.Sequence)), nil
}
