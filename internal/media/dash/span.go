package dash

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

// leadSlack is the seconds of an encoder's lead-in that segments may have before the film.
const leadSlack = 0.5

// ErrEndsEarly is the fault of a stream that lacks its end, as that of a stopped recording does.
var ErrEndsEarly = errors.New("is it only half copied? If that stream does end early, give --capture")

// A span is a stretch of a stream's own clock, in seconds.
type span struct{ from, until float64 }

func (s span) seconds() float64 { return s.until - s.from }

func (s Segments) spanOf(slots []slot) span {
	first, last := slots[0], slots[len(slots)-1]
	return span{float64(first.time) / s.scale(), float64(last.time)/s.scale() + last.seconds}
}

// checkNotClipped refuses a stream that holds more than the manifest presents, since a title plays whole segments.
func (r Representation) checkNotClipped(held span, film float64) error {
	const advice = "and a title would play the rest too: package only what is to be shown"
	isPicture := !r.IsSound() && !r.IsText()
	switch {
	case r.offset()-held.from > leadSlack:
		return fmt.Errorf("its presentationTimeOffset skips up to %.1f s of its segments, %s", r.offset()-held.from, advice)
	case isPicture && film > 0 && held.seconds() > film+hls.RoundingSlack:
		return fmt.Errorf("it has %.1f s, the manifest's duration is %.1f s, %s", held.seconds(), film, advice)
	}
	return nil
}

// checkSpan holds a picture or sound to the manifest, by the times in its own segments:
// those that are listed have all of the film, and no more.
func (s *stream) checkSpan(files Files, film float64) error {
	err := s.checkPresent(files)
	if err != nil {
		return err
	}
	first, err := s.readSpan(files, s.segments[0].Range)
	if err != nil {
		return err
	}
	last, err := s.readSpan(files, s.segments[len(s.segments)-1].Range)
	if err != nil {
		return err
	}
	held := span{first.from, last.until}
	end, slack := min(held.seconds(), s.seconds()), hls.PictureSlack
	if s.IsSound() {
		end, slack = s.delay(held)+end, hls.SoundSlack
	}
	err = s.checkNoneUnlisted(files, held, film)
	if err != nil {
		return err
	}
	if end < film-slack && held.seconds() >= film-slack {
		return fmt.Errorf("its segments hold %.1f s, and the manifest lists them as %.1f s: "+
			"package the film with a SegmentTimeline, or with a key frame at each segment's nominal start", held.seconds(), s.seconds())
	}
	if end < film-slack {
		return fmt.Errorf("it ends after %.1f s of the film's %.1f: %w", end, film, ErrEndsEarly)
	}
	return s.checkNotClipped(held, film)
}

// checkNoneUnlisted passes a file with the next number only if it is left from an earlier packaging:
// the listed ones have the whole film, and it doesn't go on from their end, or only for a moment.
func (s *stream) checkNoneUnlisted(files Files, held span, film float64) error {
	if !s.isNumbered() {
		return nil
	}
	unlisted := s.locate(s.fill(s.Template.Media, len(s.segments), 0), "")
	if !exists(files, unlisted.Path) {
		return nil
	}
	next, err := s.readSpan(files, unlisted)
	goesOn := err == nil && math.Abs(next.from-held.until) < clockSlack && next.seconds() > container.StepSlack
	if goesOn || held.seconds() < film-clockSlack {
		return Unlisted(unlisted.Path)
	}
	return nil
}

// delay gives how long after the film a stream begins. If an edit list delays it, only its timeline shows that.
func (s *stream) delay(held span) float64 {
	begins, listed := held.from, s.addressing()
	if len(listed.Timeline) > 0 {
		begins = number(listed.Timeline[0].Time) / listed.scale()
	}
	return max(begins-s.offset(), 0)
}

// Unlisted is the fault of a numbered segment that lies in the folder, after the last that its template counts.
func Unlisted(name string) error {
	return fmt.Errorf("the segment %s would be left out, since the template's duration counts fewer: "+
		"package the film with a SegmentTimeline, or delete that file if it is no part of it", name)
}

// Lacking is the fault of a stream whose segment is missing, and not at its end.
type Lacking struct{ error }

func (s *stream) checkPresent(files Files) error {
	isThere := func(listed segment) bool { return exists(files, listed.Path) }
	for i, listed := range s.segments {
		_, err := files.Size(listed.Path)
		switch {
		case err == nil:
		case i == 0 || slices.ContainsFunc(s.segments[i:], isThere):
			return Lacking{err}
		default:
			return fmt.Errorf("%w: %w", err, ErrEndsEarly)
		}
	}
	return nil
}

func (s *stream) readSpan(files Files, at hls.Range) (span, error) {
	b, err := files.Read(at)
	if err != nil {
		return span{}, err
	}
	if len(b) == 0 {
		return span{}, fmt.Errorf("the segment %s is empty", at.Path)
	}
	facts, err := container.Inspect(b, s.setup)
	if err != nil {
		return span{}, fmt.Errorf("the segment %s is damaged: %w", at.Path, err)
	}
	if !facts.HasStart {
		return span{}, OtherForm{fmt.Errorf("the segment %s has no time (tfdt box), and so is not CMAF", at.Path)}
	}
	return span{facts.Start, facts.Start + facts.Seconds}, nil
}
