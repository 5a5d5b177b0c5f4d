package publish

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// checkPlaylist checks that the segments of a media playlist make one stream.
func checkPlaylist(p *hls.Playlist, facts []container.Facts) error {
	if err := checkFormats(p, facts); err != nil {
		return err
	}
	if !slices.ContainsFunc(facts, known) {
		return checkUnknown(p, facts)
	}
	if !p.HasTargetDuration {
		return errors.New("it has no #EXT-X-TARGETDURATION, which players require")
	}
	if err := checkStreams(p, facts); err != nil {
		return err
	}
	if has := streamsOf(facts); !has.Picture && !has.Sound { // subtitles come when they come
		return nil
	}
	for i := range facts {
		if err := checkTimes(p.Segments[i:], facts[i:]); err != nil {
			return err
		}
	}
	return nil
}

func checkFormats(p *hls.Playlist, facts []container.Facts) error {
	model := slices.IndexFunc(facts, known)
	if model < 0 {
		return nil
	}
	for i, f := range facts {
		if known(f) && p.Segments[i].Break {
			model = i
		}
		if f.Format != "" && f.Format != facts[model].Format {
			return fmt.Errorf("the segment %s is damaged or out of place: it is %s, and the one %s is %s",
				where(p.Segments[i].Range), f.Format, where(p.Segments[model].Range), facts[model].Format)
		}
	}
	return nil
}

// streamsOf says whether any of the segments has picture, and whether any has sound.
func streamsOf(facts []container.Facts) (has container.Facts) {
	for _, f := range facts {
		has.Picture = has.Picture || f.Picture
		has.Sound = has.Sound || f.Sound
	}
	return has
}

// checkStreams refuses a segment without the sound or the picture that others have: browsers play
// only where they have both. In the last segment, either may end first.
func checkStreams(p *hls.Playlist, facts []container.Facts) error {
	has := streamsOf(facts)
	for i, f := range facts {
		s := p.Segments[i]
		ending := i == len(facts)-1 && (f.Picture || f.Sound)
		switch {
		case !known(f) || ending || seconds(s) <= hls.RoundingSlack:
		case has.Sound && !f.Sound:
			return fmt.Errorf("the segment %s has no sound, and others do, so players stall there: pad the sound with silence, or publish the video file itself", where(s.Range))
		case has.Picture && !f.Picture:
			return fmt.Errorf("the segment %s has no picture, and others do, so players stall there: encode at a steady frame rate, or publish the video file itself", where(s.Range))
		}
	}
	return nil
}

func seconds(s hls.Segment) float64 { return float64(s.Micros) / 1e6 }

// after gives the seconds from one segment's first timestamp to another's.
func after(a, b container.Facts) float64 {
	if a.Format == container.TS {
		return math.Remainder(b.Start-a.Start, container.TSWrap)
	}
	return b.Start - a.Start
}

// checkTimes checks that the first of the segments lasts until the second, and that the second
// begins there. Players get over a wrong duration in the playlist if the timestamps run on.
func checkTimes(segments []hls.Segment, facts []container.Facts) error {
	s, f := segments[0], facts[0]
	due := seconds(s)
	if len(segments) > 1 && !segments[1].Break && f.HasStart && facts[1].HasStart {
		step := after(f, facts[1])
		slack := min(hls.RoundingSlack, max(due, seconds(segments[1]))*0.9) // below one segment, however short
		asListed := math.Abs(step-due) <= slack
		asPlayed := f.Seconds > 0 && math.Abs(step-f.Seconds) <= slack
		if !asListed && !asPlayed {
			return fmt.Errorf("the segment %s begins %.1f s after the one %s, which lasts %.1f s: a segment is left out, repeated, out of order "+
				"or from another film. If the jump is meant, put #EXT-X-DISCONTINUITY between them", where(segments[1].Range), step, where(s.Range), due)
		}
		if f.RunsInto(facts[1]) { // a picture that stands still needs no packets
			return nil
		}
		due = min(due, step)
	}
	if f.Seconds > 0 && f.Seconds < due-hls.RoundingSlack {
		return fmt.Errorf("the segment %s is cut short, or doesn't go with its init section: it holds %.1f s of %.1f", where(s.Range), f.Seconds, due)
	}
	return nil
}

// checkRenditions checks that each rendition is what the top playlist says, and all are one film.
func (n *inspection) checkRenditions(top *hls.Playlist) error {
	var model *hls.Playlist // the longest variant
	for _, r := range top.Renditions {
		p := n.byPath[r.Path]
		if r.Role == hls.Variant && (model == nil || p.Duration > model.Duration) {
			model = p
		}
		if err := n.checkRole(top, r); err != nil {
			return err
		}
	}
	for _, r := range top.Renditions {
		var err error
		switch r.Role {
		case hls.Variant, hls.Video:
			err = n.checkSameFilm(n.byPath[r.Path], model, hls.PictureSlack)
		case hls.Audio:
			err = n.checkSoundFits(n.byPath[r.Path], model)
		}
		if err != nil {
			return err
		}
	}
	return n.checkInitsDiffer(top)
}

func (n *inspection) checkInStep() error {
	var inits []container.Init
	for _, p := range n.playlists {
		has := streamsOf(n.facts[p])
		if !p.SideTrack && (has.Picture || has.Sound) {
			inits = append(inits, n.inits[p.Segments[0].Init])
		}
	}
	apart := container.EditedApart(inits)
	if apart <= container.StepSlack {
		return nil
	}
	return unplayable{fmt.Errorf("only an edit list says that its picture or a sound begins %.1f s late, so browsers would play them out of step: "+
		"publish the video file itself, or package it as MPEG-TS", apart)}
}

func (n *inspection) checkRole(top *hls.Playlist, r hls.Rendition) error {
	p := n.byPath[r.Path]
	facts := n.facts[p]
	has, format := streamsOf(facts), facts[0].Format
	isMedia := has.Picture || has.Sound
	isText := !isMedia && (format == container.WebVTT || format == container.MP4)
	switch {
	case r.Role == hls.Preview || format == "":
	case r.Role == hls.Subtitles:
		if !isText {
			return fmt.Errorf("%s is listed as subtitles, and %s is not WebVTT (UTF-8 text that begins with WEBVTT) or IMSC in MP4", r.Path, p.Segments[0].Path)
		}
	case isText || format == container.Image:
		return fmt.Errorf("%s is listed as picture or sound, and %s has neither", r.Path, p.Segments[0].Path)
	case !isMedia:
	case r.Role == hls.Audio && !has.Sound:
		return fmt.Errorf("%s is listed as sound, and has none", r.Path)
	case !has.Picture && (r.Role == hls.Video || r.NamesPicture()):
		return fmt.Errorf("%s is listed with a picture, and has none", r.Path)
	case !has.Sound && r.NamesSound() && !top.HasSeparateSound(r):
		return fmt.Errorf("%s is listed with sound (CODECS=%q), and has none, nor an AUDIO group that does", r.Path, r.Codecs)
	}
	return nil
}

func (n *inspection) checkSoundFits(sound, model *hls.Playlist) error {
	err := n.checkSameFilm(sound, model, hls.SoundSlack)
	if err != nil {
		return unplayable{err}
	}
	return nil
}

// checkSameFilm holds a rendition's length, start and end to those of the model, however long the film is.
func (n *inspection) checkSameFilm(p, model *hls.Playlist, slack float64) error {
	length, modelLength := playingTime(p, n.facts[p]), playingTime(model, n.facts[model])
	rounding := n.roundingOf(p) + n.roundingOf(model)
	if math.Abs(length-modelLength) > slack+rounding {
		return fmt.Errorf("%s lasts %.1f s and %s lasts %.1f s, so players stall where one ends: a part is left out, or is from another film",
			p.Path, length, model.Path, modelLength)
	}
	first, modelFirst := n.facts[p][0], n.facts[model][0]
	if !first.HasStart || !modelFirst.HasStart || first.Format != modelFirst.Format {
		return nil
	}
	late := after(modelFirst, first) - (p.Segments[0].Start - model.Segments[0].Start).Seconds()
	if math.Abs(late) > slack {
		return fmt.Errorf("the timestamps of %s begin %.1f s from those of %s, so players can't play them together", p.Path, late, model.Path)
	}
	if overhang := late + length - modelLength; math.Abs(overhang) > slack+rounding {
		return fmt.Errorf("the timestamps of %s end %.1f s from those of %s, so players stall where one ends", p.Path, overhang, model.Path)
	}
	return nil
}

// roundingOf gives the most seconds by which playingTime may be off, since only the playlist speaks for segments that can't be read.
func (n *inspection) roundingOf(p *hls.Playlist) (seconds float64) {
	const fewestDecimals = 2
	for _, f := range n.facts[p] {
		if f.Seconds == 0 && !f.HasStart {
			seconds += math.Pow10(-max(p.Decimals, fewestDecimals)) / 2
		}
	}
	return seconds
}

// playingTime gives a rendition's seconds by its segments' own timestamps, since a playlist's rounding adds up. The
// playlist speaks only for its gaps, and for segments that can't be read.
func playingTime(p *hls.Playlist, facts []container.Facts) float64 {
	total := p.Duration.Seconds()
	for i, f := range facts {
		listed := seconds(p.Segments[i])
		isCounted := f.Seconds > 0 && !f.Picture && f.Format != container.TS // Its samples are, so a gap adds nothing.
		runsOn := i+1 < len(facts) && !p.Segments[i+1].Break && f.HasStart && facts[i+1].HasStart
		switch {
		case runsOn && !isCounted:
			total += after(f, facts[i+1]) - listed
		case f.Seconds > 0 && f.Seconds < listed+hls.RoundingSlack: // A pause inflates the estimate for MPEG-TS.
			total += f.Seconds - listed
		}
	}
	return total
}

// checkInitsDiffer catches an init section that one run of a packager wrote over another's.
func (n *inspection) checkInitsDiffer(top *hls.Playlist) error {
	users := map[string]hls.Rendition{}
	for _, r := range top.Renditions {
		first := n.byPath[r.Path].Segments[0]
		setup := n.inits[first.Init].PictureSetup
		if r.Role != hls.Variant || r.Resolution == "" || setup == "" {
			continue
		}
		other, shared := users[setup]
		if shared && other.Path != r.Path && !strings.EqualFold(other.Resolution, r.Resolution) {
			return fmt.Errorf("%s (%s) and %s (%s) have the same init section, %s, which fits only one size of picture",
				other.Path, other.Resolution, r.Path, r.Resolution, where(first.Init.Range))
		}
		users[setup] = r
	}
	return nil
}
