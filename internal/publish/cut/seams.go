package cut

import (
	"context"
	"fmt"
	"math"
	"slices"
)

// Each reel has a stretch of its list's clock, and nothing of it is published outside that.

// place gives a reel its stretch, from a time on. It reports whether ffmpeg has to be told the length. By itself,
// that goes by the file's header, which may give the time of the end, or of the last cue's.
func (part *reel) place(from float64) (needsDuration bool) {
	in := part.stated.from
	if part.inpoint != nil {
		in = *part.inpoint
	}
	ownEnd, end := part.alone.origin+part.alone.film().to, part.stated.to
	if part.outpoint != nil {
		ownEnd, end = min(ownEnd, *part.outpoint), *part.outpoint
	}
	switch {
	case part.duration != nil:
		end = in + *part.duration
	case part.capture && len(part.subtitles) == 0: // ffmpeg finds its end.
		end = ownEnd
	case math.Abs(end-ownEnd) > stepSlack:
		end, part.duration, needsDuration = ownEnd, new(max(0, ownEnd-in)), true
	}
	part.shift = from - in
	part.stretch = span{in, max(in, end)}.shifted(part.shift)
	return needsDuration
}

// toList gives what moves a time of the reel's survey onto the clock of its list's.
func (part *reel) toList(list timeline) float64 { return part.alone.origin + part.shift - list.origin }

// listedEnd gives the time to which a list holds its last picture, or 0.
func (r recording) listedEnd() float64 {
	if len(r.reels) == 0 || r.reels[len(r.reels)-1].duration == nil {
		return 0
	}
	return r.reels[len(r.reels)-1].stretch.to
}

// readReelSubtitles reads those of each file by itself, with its own styles and edits.
func readReelSubtitles(ctx context.Context, dir string, list recording, t timeline) (texts []text, err error) {
	cues := map[int][]cue{}
	for _, part := range list.reels {
		own, err := readSubtitles(ctx, dir, part.recording, part.alone)
		if err != nil {
			return nil, err
		}
		for _, subtitles := range own {
			for _, c := range subtitles.cues {
				shown := c.shifted(part.alone.start + part.toList(t)).within(part.stretch.shifted(-t.origin))
				if !shown.isEmpty() {
					cues[subtitles.Index] = append(cues[subtitles.Index], cue{shown.shifted(-t.start), c.lines})
				}
			}
		}
	}
	for _, s := range list.subtitles {
		texts = append(texts, text{s, cues[s.Index]})
	}
	return texts, nil
}

// decoded gives the frames of the picture or a sound.
func (t timeline) decoded(s stream) (frames []span) {
	if !s.isPicture() {
		return t.heard[s.Index]
	}
	for _, f := range t.source {
		frames = append(frames, span{f.at, f.at})
	}
	return frames
}

// checkInpoints refuses a list that would play what it cuts out. ffmpeg begins a reel at the key frame before its
// inpoint, and that much is dropped only where an earlier reel has filled the time.
func checkInpoints(list recording, t timeline) error {
	for _, s := range list.timed() {
		meant := coverageOf(list.meantFrames(s, t))
		played := t.start
		for _, frame := range t.decoded(s) {
			isStray := frame.from > played && !meant.isNear(frame.from)
			played = max(played, frame.from)
			if !isStray {
				continue
			}
			next := slices.IndexFunc(list.reels, func(part reel) bool { return part.inpoint != nil && frame.from < part.stretch.from-t.origin })
			if next >= 0 {
				return fmt.Errorf("%s would play %s of %s from before its inpoint, at %.1f s: put that on a key frame, or trim the file itself",
					list.path, s, list.reels[next].name, frame.from-t.start)
			}
		}
	}
	return nil
}

// meantFrames gives a stream's frames that are within their reels' stretches.
func (r recording) meantFrames(s stream, t timeline) (meant []span) {
	for _, part := range r.reels {
		for _, frame := range part.alone.decoded(s) {
			frame = frame.shifted(part.toList(t))
			if part.stretch.has(frame.from + t.origin) {
				meant = append(meant, frame)
			}
		}
	}
	return meant
}
