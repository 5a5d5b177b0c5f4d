package mix

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// Packagers give small pictures a cheap sound and large ones a good sound, in two groups. A player changes its group
// only with its variant, and is shown one variant. So the same sound in several groups is mixed as a ladder of its own.

// examineSounds gives the title's separate sounds that have a counterpart in another group, largest first.
func examineSounds(m *title.Manifest, top *hls.Playlist) (sounds []*examined) {
	for _, a := range top.Alternatives {
		track := slices.IndexFunc(m.Tracks, func(t title.Track) bool { return t.Playlist == a.Path })
		isCounterpart := func(other hls.Alternative) bool { return other.Path != a.Path && isSameSound(top, a, other) }
		repeated := slices.ContainsFunc(sounds, func(r *examined) bool { return r.track == track })
		if track < 0 || repeated || !slices.ContainsFunc(top.Alternatives, isCounterpart) {
			continue
		}
		media := m.Playlist(a.Path)
		if media == nil || len(media.Segments) != len(m.Tracks[track].Chunks) {
			continue
		}
		r := examine(m, track, media)
		r.alternative, r.listing = a, firstWith(top, a.Group)
		r.speech.languages = r.rung.speech(top).languages
		sounds = append(sounds, r)
	}
	slices.SortStableFunc(sounds, func(a, b *examined) int { return cmp.Compare(m.Tracks[b.track].Bytes(), m.Tracks[a.track].Bytes()) })
	return sounds
}

// firstWith gives the first variant that uses a group, if there is one.
func firstWith(top *hls.Playlist, group hls.Group) hls.Rendition {
	for _, v := range top.Renditions {
		if v.Role == hls.Variant && slices.Contains(v.Groups, group) {
			return v
		}
	}
	return hls.Rendition{}
}

// unnamed matches the NAME that ffmpeg and Shaka Packager give a sound for which they were given none.
var unnamed = regexp.MustCompile(`^(audio|stream)_\d+$`)

// isSameSound reports members of two groups that correspond (RFC 8216, 4.3.4.1.1). Only its NAME tells a commentary from the film's own sound.
func isSameSound(top *hls.Playlist, a, b hls.Alternative) bool {
	if a.Role != hls.Audio || b.Role != hls.Audio || a.Group == b.Group || !strings.EqualFold(a.Language, b.Language) {
		return false
	}
	needsNoName := func(a hls.Alternative) bool {
		isRival := func(other hls.Alternative) bool {
			return other != a && other.Group == a.Group && strings.EqualFold(other.Language, a.Language)
		}
		return unnamed.MatchString(a.Name) && !slices.ContainsFunc(top.Alternatives, isRival)
	}
	return a.Name == b.Name || needsNoName(a) && needsNoName(b)
}

// soundLadders gives the tracks of each sound that can be mixed, largest first.
func (e *Examiner) soundLadders() (ladders [][]int) {
	var leads []*examined
	for _, r := range e.sounds {
		if r.flaw() != "" || !r.isSoundAlone() {
			continue
		}
		at := slices.IndexFunc(leads, func(lead *examined) bool {
			return isSameSound(e.top, r.alternative, lead.alternative) && r.difference(lead) == ""
		})
		if at < 0 {
			at, leads, ladders = len(leads), append(leads, r), append(ladders, nil)
		}
		ladders[at] = append(ladders[at], r.track)
	}
	return slices.DeleteFunc(ladders, func(tracks []int) bool { return len(tracks) < 2 })
}

// separateSounds gives a ladder for each separate sound, with any last resort. Those that the findings name come first.
func separateSounds(m *title.Manifest, top *hls.Playlist) (ladders []title.Ladder) {
	var sounds [][]int
	for _, f := range m.Findings {
		sounds = append(sounds, f.Sounds...)
	}
	for _, a := range top.Alternatives {
		track := slices.IndexFunc(m.Tracks, func(t title.Track) bool { return t.Playlist == a.Path })
		if a.Role == hls.Audio && track >= 0 && !slices.Contains(slices.Concat(sounds...), track) && !isPicture(m, top, track) {
			sounds = append(sounds, []int{track})
		}
	}
	for _, tracks := range sounds {
		var ladder title.Ladder
		for _, track := range tracks {
			ladder = append(ladder, title.Rung{Track: track, Playlist: m.Tracks[track].Playlist})
		}
		ladders = append(ladders, m.WithLastResort(ladder))
	}
	return ladders
}

// isPicture tells a variant that is listed as a sound too, since its own chunks have that.
func isPicture(m *title.Manifest, top *hls.Playlist, track int) bool {
	isVariant := func(r hls.Rendition) bool { return r.Role == hls.Variant && r.Path == m.Tracks[track].Playlist }
	return slices.ContainsFunc(top.Renditions, isVariant) &&
		slices.ContainsFunc(slices.Concat(m.Ladders()...), func(r title.Rung) bool { return r.Track == track })
}

// readSounds gives a variant to each sound that has several rungs.
func (t *Title) readSounds(m *title.Manifest) {
	for _, ladder := range separateSounds(m, t.top) {
		if len(ladder) == 1 {
			continue
		}
		if v := readVariant(m, ladder); v != nil {
			v.position = len(t.Variants) + len(t.sounds)
			t.sounds = append(t.sounds, v)
		}
	}
}

// Beside gives the bytes a second of the smallest picture that is listed with a sound. A link that can't carry both needs a cheaper sound.
func (t *Title) Beside(sound string) (least float64) {
	for _, l := range t.listings(t.top.Lines()) {
		isSmaller := least == 0 || t.rates[l.Path] < least
		if l.variant >= 0 && isSmaller && slices.Contains(t.offers(l), sound) {
			least = t.rates[l.Path]
		}
	}
	return least
}

// soundWith gives the variant that has a playlist of sound among its rungs, or nil.
func (t *Title) soundWith(playlist string) *Variant {
	at := slices.IndexFunc(t.sounds, func(v *Variant) bool { return v.has(playlist) })
	if at < 0 {
		return nil
	}
	return t.sounds[at]
}

// servedAs gives the playlist under which a player gets another.
func (t *Title) servedAs(playlist string) string {
	v := t.soundWith(playlist)
	if v == nil {
		return playlist
	}
	return v.rungs[0].media.Path
}

var uriAttribute = regexp.MustCompile(`[:,]\s*URI="([^"]*)"`)

// pointAtSounds makes each mixed sound's line name its variant, and drops the line if no variant that is kept uses its group.
func (t *Title) pointAtSounds(text []string, dropped map[int]bool, kept []listing, query func(variant int) string) {
	var lines []int
	for at, line := range text {
		tag, _, _ := strings.Cut(line, ":")
		if tag == "#EXT-X-MEDIA" {
			lines = append(lines, at)
		}
	}
	uris := map[string]string{}
	for n, a := range t.top.Alternatives {
		found := uriAttribute.FindStringSubmatch(text[lines[n]])
		if found != nil {
			uris[a.Path] = found[1]
		}
	}
	for n, a := range t.top.Alternatives {
		v, at := t.soundWith(a.Path), lines[n]
		if v != nil {
			uri := withQuery(uris[t.servedAs(a.Path)], query(v.position))
			text[at] = strings.Replace(text[at], `URI="`+uris[a.Path]+`"`, `URI="`+uri+`"`, 1)
			dropped[at] = !slices.ContainsFunc(kept, func(l listing) bool { return slices.Contains(l.Groups, a.Group) })
		}
	}
}
