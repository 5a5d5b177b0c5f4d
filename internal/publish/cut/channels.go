package cut

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A master may keep each channel of one sound in a track of its own. Those are joined, since a viewer hears only one sound.

// speakers are the channels that can be mixed down, in ffmpeg's order.
var speakers = []string{"FL", "FR", "FC", "LFE", "BL", "BR", "FLC", "FRC", "BC", "SL", "SR"}

var (
	// someChannels is how ffprobe names a layout that is no whole one.
	someChannels = regexp.MustCompile(`^\d+ channels \((.+)\)$`)
	// asFront reads the two channels of a matrixed mix as left and right.
	asFront = strings.NewReplacer("DL", "FL", "DR", "FR")
)

// speakers gives those of a track that may be part of a sound. A centre alone is called mono.
func (s stream) speakers() (names []string, isPart bool) {
	if found := someChannels.FindStringSubmatch(s.Layout); found != nil && s.Channels <= 2 {
		return strings.Split(asFront.Replace(found[1]), "+"), true
	}
	return map[string][]string{"mono": {"FC"}, "stereo": {"FL", "FR"}}[s.Layout], false
}

// unlabelled gives the filter that makes plain mono or stereo of a track, which a file can hold.
func (s stream) unlabelled() string {
	if s.Channels == 1 {
		return "pan=mono|c0=c0"
	}
	return "pan=stereo|c0=c0|c1=c1"
}

// goesWith reports whether neither a language nor a role tells two tracks apart.
func (s stream) goesWith(other stream) bool {
	a, b := s.Disposition, other.Disposition
	return s.language() == other.language() && s.Codec == other.Codec && a.Commentary == b.Commentary && a.Described == b.Described
}

// splitSound is one sound in several tracks, with the speakers of each.
type splitSound struct {
	tracks   []stream
	speakers [][]string
}

// labelledSound gives the first of the tracks, with those after it that are labelled as the rest of its sound.
func labelledSound(tracks []stream) (sound splitSound, hasParts bool) {
	for _, s := range tracks {
		names, isPart := s.speakers()
		taken := slices.Concat(sound.speakers...)
		isTaken := slices.ContainsFunc(names, func(name string) bool { return slices.Contains(taken, name) })
		if names == nil || isTaken || !s.goesWith(tracks[0]) {
			break
		}
		sound.tracks, sound.speakers = append(sound.tracks, s), append(sound.speakers, names)
		hasParts = hasParts || isPart
	}
	return sound, hasParts
}

// doubtfulCentre finds a mono track that may as well be a sound of its own, such as a commentary: one at either end of
// a sound that has no LFE. It gives -1 if there is none.
func (s splitSound) doubtfulCentre() int {
	at := slices.IndexFunc(s.tracks, func(track stream) bool { return track.Layout == "mono" })
	isWithin := at > 0 && at < len(s.tracks)-1
	if isWithin || s.layout() == nil || slices.Contains(s.layout(), "LFE") {
		return -1
	}
	return at
}

func (s stream) title() string { return cmp.Or(s.Tags.Title, s.Tags.Name, s.Tags.Handler) }

// isNamedApart reports whether the other tracks all have one name, and this one has another.
func (s stream) isNamedApart(others []stream) bool {
	differs := func(s stream) bool { return s.title() != others[0].title() }
	return differs(s) && !slices.ContainsFunc(others, differs)
}

// layout gives its speakers in ffmpeg's order, or nil if they make no sound that can be mixed down.
func (s splitSound) layout() []string {
	own := slices.Concat(s.speakers...)
	known := slices.DeleteFunc(slices.Clone(speakers), func(name string) bool { return !slices.Contains(own, name) })
	if len(known) < len(own) || !slices.Contains(own, "FL") || !slices.Contains(own, "FR") {
		return nil
	}
	return known
}

// findSplitSounds notes the sounds that are in several tracks. It takes out and returns the tracks that may be
// channels of a sound, and don't say which.
func (r *recording) findSplitSounds() (loose []stream) {
	var unlabelled []stream
	for rest := r.sounds; len(rest) > 0; {
		sound, hasParts := labelledSound(rest)
		if at := sound.doubtfulCentre(); hasParts && at >= 0 {
			if !rest[at].isNamedApart(without(sound.tracks, rest[at:at+1])) {
				loose = append(loose, rest[at])
			}
			sound, hasParts = labelledSound(rest[:max(1, at)])
		}
		switch {
		case !hasParts:
			sound.tracks, unlabelled = rest[:1], append(unlabelled, rest[0])
		case sound.layout() != nil && len(sound.tracks) > 1:
			r.splitSounds = append(r.splitSounds, sound)
		case sound.layout() == nil && len(r.sounds) > 1:
			loose = append(loose, sound.tracks...)
		}
		rest = rest[len(sound.tracks):]
	}
	loose = append(loose, r.pairUnlabelled(without(unlabelled, loose))...)
	r.sounds = without(r.sounds, loose)
	r.dropChannelNames()
	return loose
}

// pairUnlabelled looks for mono tracks that nothing tells apart, and that are uncompressed or as many as surround has.
// Stereo tracks must be lossless and as many, and have one title. Of those it keeps the first, or in MXF the first two mono ones,
// which broadcasters use for left and right. It returns the rest.
func (r *recording) pairUnlabelled(tracks []stream) (loose []stream) {
	const surround = 5
	tracks = slices.DeleteFunc(tracks, func(s stream) bool { return s.Channels > 2 })
	for len(tracks) > 0 {
		first := tracks[0]
		alike := slices.DeleteFunc(slices.Clone(tracks), func(s stream) bool { return s.Channels != first.Channels || !s.goesWith(first) })
		tracks = without(tracks, alike)
		isMany, isPlain := len(alike)*first.Channels >= surround, strings.HasPrefix(first.Codec, "pcm_")
		isLossless := isPlain || slices.Contains([]string{"flac", "alac", "wavpack", "tta"}, first.Codec)
		switch {
		case first.Channels == 2 && (!isMany || !isLossless || first.title() != alike[1].title()):
		case first.Channels == 1 && len(alike) > 1 && r.format == "mxf":
			r.splitSounds = append(r.splitSounds, splitSound{alike[:2], [][]string{{"FL"}, {"FR"}}})
			loose = append(loose, alike[2:]...)
		case isMany || isPlain:
			loose = append(loose, alike[1:]...)
		}
	}
	return loose
}

// unlessSilent gives the tracks, or none if they hold nothing but dither, as the spare tracks of a master do.
func (r recording) unlessSilent(ctx context.Context, dir string, tracks []stream) ([]stream, error) {
	const ditherDecibels = -80
	if len(tracks) == 0 {
		return nil, nil
	}
	const key = "lavfi.astats.Overall.Peak_level"
	var outputs []string
	for i, s := range tracks {
		outputs = append(outputs, words("-map 0:%d -af astats=metadata=1:measure_perchannel=none:measure_overall=Peak_level,"+
			"ametadata=add:key=track:value=%d,ametadata=print:direct=1:file=%s -f null -", s.Index, i, toOutput)...)
	}
	peak, heard := math.Inf(-1), map[string]bool{}
	meter := ffmpeg(func(int64) {}, r.source(), outputs)
	meter.output = func(line string) {
		switch name, value, _ := strings.Cut(line, "="); name {
		case "track":
			heard[value] = true
		case key:
			peak = max(peak, numberOr(value, 0))
		}
	}
	meter.overruns = r.overruns()
	err := meter.run(ctx, dir)
	if err != nil && !Refused(err) {
		return nil, err
	}
	isSilent := err == nil && len(heard) == len(tracks) && peak <= ditherDecibels
	if isSilent {
		return nil, nil
	}
	return tracks, nil
}

func without(streams, others []stream) []stream {
	return slices.DeleteFunc(slices.Clone(streams), func(s stream) bool {
		return slices.ContainsFunc(others, func(other stream) bool { return other.Index == s.Index })
	})
}

func (r recording) isPartOfASound(track stream) bool {
	return slices.ContainsFunc(r.splitSounds, func(s splitSound) bool { return len(without([]stream{track}, s.tracks)) == 0 })
}

// join mixes the converted tracks down, into the file of the first.
func (s splitSound) join(ctx context.Context, dir string, seconds float64) error {
	const joined = "joined.mka"
	var inputs, routes []string
	var padding, padded string
	for i, track := range s.tracks {
		inputs = append(inputs, "-i", soundFile(track))
		padding += fmt.Sprintf("[%d]%s[track%[1]d];", i, padTo(seconds))
		padded += fmt.Sprintf("[track%d]", i)
		for channel, speaker := range s.speakers[i] {
			routes = append(routes, fmt.Sprintf("%d.%d-%s", i, channel, speaker))
		}
	}
	join := fmt.Sprintf("join=inputs=%d:channel_layout=%s:map=%s", len(s.tracks), strings.Join(s.layout(), "+"), strings.Join(routes, "|"))
	outputs := words("-filter_complex %s%s%s,%s %s %s", padding, padded, join, stereo, lossless, joined)
	if err := ffmpeg(func(int64) {}, words("-copyts"), inputs, outputs).run(ctx, dir); err != nil {
		return err
	}
	return os.Rename(filepath.Join(dir, joined), filepath.Join(dir, soundFile(s.tracks[0])))
}
