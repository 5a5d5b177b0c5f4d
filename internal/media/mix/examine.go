package mix

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// alignSlack covers durations that packagers round differently, and is about one frame.
	alignSlack = 45 * time.Millisecond
	// endSlack lets the last chunk end a few frames sooner in one rendition.
	endSlack = 10 * alignSlack
	// mostLanguageChanges is more than a film with its logos and advertisements has. It bounds the manifest.
	mostLanguageChanges = 8
)

// Examiner finds out from their chunks which of a title's renditions can be mixed. This is the only
// place where that is decided: the planner and the tablets go by its findings, in the manifest.
type Examiner struct {
	top                *hls.Playlist
	renditions, sounds []*examined
	angles             bool
}

type examined struct {
	*rung
	listing hls.Rendition
	// alternative is empty for a picture.
	alternative hls.Alternative
	speech      speech
	// codings and flaws have an entry for each chunk. One with a flaw can't be compared.
	codings []container.Coding
	flaws   []error
}

// IsExamined reports whether a manifest has findings that are as good as new ones would be. An earlier release didn't
// look into chunks under common encryption, and said so. Nor did it look into those of AV1.
func IsExamined(m *title.Manifest) bool {
	wasNotRead := func(f title.Finding) bool { return strings.Contains(f.Obstacle, "has common encryption, under which") }
	return len(m.Findings) > 0 && !slices.ContainsFunc(m.Findings, wasNotRead) && !hasUnreadAV1(m)
}

// hasUnreadAV1 reports AV1 in several ladders that may be one.
func hasUnreadAV1(m *title.Manifest) bool {
	leads := slices.DeleteFunc(slices.Clone(m.Findings), func(f title.Finding) bool { return f.AV1 || f.Largest() != f.Track })
	if len(leads) < 2 {
		return false
	}
	top := m.Playlist(m.Entry)
	leads = slices.DeleteFunc(leads, func(f title.Finding) bool {
		media := opening(m, top, m.Tracks[f.Track].Playlist)
		return media == nil || !readRung(m, f.Track, media).hasAV1()
	})
	return len(leads) > 1
}

func (r *rung) hasAV1() bool {
	return slices.ContainsFunc(r.media.Segments, func(s hls.Segment) bool { return r.inits[s.Init].HasAV1() })
}

// Examine begins with a title's manifest, whose hashes it doesn't need.
func Examine(m *title.Manifest) *Examiner {
	renditions := m.Renditions()
	if len(renditions) < 2 {
		return &Examiner{}
	}
	return examineAll(m, renditions)
}

func examineAll(m *title.Manifest, renditions []title.Rendition) *Examiner {
	e := &Examiner{}
	e.top = m.Playlist(m.Entry)
	e.angles = hasAngles(e.top)
	for _, of := range renditions {
		r := examine(m, of.Track, of.Media)
		r.listing, r.speech = of.Listing, r.rung.speech(e.top)
		e.renditions = append(e.renditions, r)
	}
	e.sounds = examineSounds(m, e.top)
	return e
}

func examine(m *title.Manifest, track int, media *hls.Playlist) *examined {
	chunks := len(media.Segments)
	return &examined{rung: readRung(m, track, media), codings: make([]container.Coding, chunks), flaws: make([]error, chunks)}
}

// Tracks gives the positions in the manifest of the tracks whose every chunk must be given to Read.
func (e *Examiner) Tracks() (tracks []int) {
	for _, r := range slices.Concat(e.renditions, e.sounds) {
		tracks = append(tracks, r.track)
	}
	return tracks
}

// Read looks into a chunk, and ignores one of any other track. It keeps none of b, and is safe for concurrent use.
func (e *Examiner) Read(track, index int, b []byte) {
	for _, r := range slices.Concat(e.renditions, e.sounds) {
		if r.track == track && r.sealed == nil {
			r.codings[index], r.flaws[index] = r.describe(r.media.Segments[index], b)
		}
	}
}

func (r *examined) describe(s hls.Segment, b []byte) (container.Coding, error) {
	plain, err := r.decrypt(b, s.Key, s.Sequence)
	if err != nil {
		return container.Coding{}, fmt.Errorf("can't be decrypted: %w", err)
	}
	return container.Describe(plain, r.inits[s.Init].Init)
}

// Findings puts each rendition into the ladder of the largest one that it is alike to.
func (e *Examiner) Findings() (findings []title.Finding) {
	var leads []*examined
	for _, r := range e.renditions {
		f := title.Finding{Track: r.track, Lead: r.track, Obstacle: r.flaw()}
		switch {
		case r.isSoundAlone():
			f = title.Finding{Track: r.track, Lead: title.NoPicture}
		case e.angles:
			f.Obstacle = "the title has alternative pictures, such as camera angles"
		case f.Obstacle == "":
			f = r.findLadder(leads)
			if f.Largest() == r.track {
				leads = append(leads, r)
			}
		}
		f.NoCaptions = !slices.ContainsFunc(r.codings, func(c container.Coding) bool { return !c.NoCaptions })
		f.AV1 = r.hasAV1()
		findings = append(findings, f)
	}
	if len(findings) > 0 {
		findings[0].Sounds = e.soundLadders()
	}
	isOtherLadder := func(f title.Finding) bool { return f.Lead != findings[0].Lead && f.Lead != title.NoPicture }
	if slices.ContainsFunc(findings, isOtherLadder) {
		for i, r := range e.renditions {
			findings[i].Languages = r.chunkLanguages()
		}
	}
	return findings
}

// chunkLanguages gives "" unless some chunk has a table that names them, or names none.
func (r *examined) chunkLanguages() string {
	var named []string
	for _, c := range r.codings {
		if c.Languages != "" && !slices.Contains(named, c.Languages) && len(named) < mostLanguageChanges {
			named = append(named, c.Languages)
		}
	}
	return strings.Join(named, "")
}

func (r *examined) isSoundAlone() bool {
	hasPicture := slices.ContainsFunc(r.codings, func(c container.Coding) bool { return c.Picture })
	return r.hasSound() && !hasPicture
}

func (r *examined) hasSound() bool {
	return slices.ContainsFunc(r.codings, func(c container.Coding) bool { return c.Sound })
}

// flaw says why the rendition can be mixed with no other, if that is so.
func (r *examined) flaw() string {
	if r.sealed != nil {
		return r.sealed.Error()
	}
	needy := r.firstNeedy()
	for i, c := range r.codings {
		switch {
		case r.flaws[i] != nil:
			return fmt.Sprintf("chunk %d %v", i, r.flaws[i])
		case i > 0 && !c.StartsFresh(): // Nothing is played before the first.
			return fmt.Sprintf("chunk %d doesn't begin with a key frame of a closed group", i)
		case i == needy:
			return fmt.Sprintf("chunk %d %v", i, container.ErrNeedsEarlierSets)
		}
	}
	return ""
}

func (r *examined) findLadder(leads []*examined) title.Finding {
	f := title.Finding{Track: r.track, Lead: r.track}
	for _, lead := range leads {
		difference := r.difference(lead)
		switch {
		case difference == "" && len(r.keyIDs()) > 0:
			f.ProtectedLead = &lead.track
			return f
		case difference == "":
			f.Lead = lead.track
			return f
		}
		f.Obstacle = cmp.Or(f.Obstacle, fmt.Sprintf("it differs from %s in %s", lead.media.Path, difference))
	}
	return f
}

// difference names what keeps the rendition's chunks from playing under the lead's playlist, or gives "".
// Where each chunk is alike to the lead's, any change between two chunks is one that the lead has too.
func (r *examined) difference(lead *examined) string {
	if !sameTimes(r.media, lead.media) {
		return "chunk times"
	}
	for i, c := range r.codings {
		s, leads := r.media.Segments[i], lead.media.Segments[i]
		bySample := isKept(s.Key) || isKept(leads.Key)
		namesItsKey := len(r.inits[s.Init].Keys()) > 0
		if bySample && !namesItsKey && r.sealOf(s) != lead.sealOf(leads) {
			return fmt.Sprintf("sample encryption, at chunk %d", i)
		}
		difference := c.Difference(lead.codings[i], i == len(r.codings)-1)
		if difference != "" {
			return fmt.Sprintf("%s, at chunk %d", difference, i)
		}
	}
	difference := r.licenceDifference(lead.rung)
	if difference != "" {
		return difference
	}
	if r.speech.languages != lead.speech.languages {
		return "language"
	}
	if r.speech.names != lead.speech.names {
		return fmt.Sprintf("the NAME of its sound, %q and not %q: if it is the same sound, give both one NAME", r.speech.names, lead.speech.names)
	}
	// A frame's header doesn't tell HE-AAC from plain AAC at half the rate, so players go by CODECS.
	own, leads := soundCodecs(r.listing), soundCodecs(lead.listing)
	if r.hasSound() && len(own) > 0 && len(leads) > 0 && !strings.EqualFold(strings.Join(own, ","), strings.Join(leads, ",")) {
		return "the sound's CODECS"
	}
	return ""
}

func sameTimes(a, b *hls.Playlist) bool {
	return (a.Duration-b.Duration).Abs() <= endSlack && slices.EqualFunc(a.Segments, b.Segments, func(x, y hls.Segment) bool {
		return (x.Start-y.Start).Abs() <= alignSlack && x.Break == y.Break
	})
}

func soundCodecs(v hls.Rendition) []string { return codecsThat(v, hls.Rendition.NamesSound) }

// codecsThat gives those of a variant's CODECS that pass a test by themselves.
func codecsThat(v hls.Rendition, test func(hls.Rendition) bool) (codecs []string) {
	for codec := range strings.SplitSeq(v.Codecs, ",") {
		codec = strings.TrimSpace(codec)
		if codec != "" && test(hls.Rendition{Codecs: codec}) {
			codecs = append(codecs, codec)
		}
	}
	return codecs
}
