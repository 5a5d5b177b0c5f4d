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
func (part *reel) place(from float64, isLast bool) (needsDuration bool) {
	played, end := part.played(), part.stated.to
	if part.outpoint != nil {
		end = *part.outpoint
	}
	switch {
	case part.duration != nil && isLast:
		end = max(played.from+*part.duration, played.to)
	case part.duration != nil:
		end = played.from + *part.duration
	case part.capture && part.outpoint == nil && len(part.subtitles) == 0: // ffmpeg finds its end.
		end = played.to
	case math.Abs(end-played.to) > stepSlack:
		end, part.duration, needsDuration = played.to, new(played.to-played.from), true
	}
	part.shift = from - played.from
	part.stretch = span{played.from, end}.shifted(part.shift)
	return needsDuration
}

// played gives what the list takes of a reel, on the file's clock. A still lasts until its outpoint.
func (part *reel) played() span {
	played := span{part.stated.from, part.alone.origin + part.alone.film().to}
	if part.inpoint != nil {
		played.from = *part.inpoint
	}
	if part.outpoint != nil && (*part.outpoint < played.to || len(part.alone.source) == 1) {
		played.to = *part.outpoint
	}
	return played
}

// checkPoints refuses times that are not on the file's own clock, which need not begin at 0.
func (part *reel) checkPoints() error {
	played := part.played()
	isEmpty := played.isEmpty() || part.duration != nil && *part.duration <= 0
	own := fmt.Sprintf("whose own times run from %.1f to %.1f s", part.stated.from, part.alone.origin+part.alone.film().to)
	switch {
	case isEmpty:
		return fmt.Errorf("the list plays nothing of %s, %s", part.name, own)
	case played.from < part.stated.from-stepSlack:
		return fmt.Errorf("the list has an inpoint before the start of %s, %s", part.name, own)
	}
	return nil
}

// toList gives what moves a time of the reel's survey onto the clock of its list's.
func (part *reel) toList(list timeline) float64 { return part.alone.origin + part.shift - list.origin }

// listedEnd gives the time to which a list holds its last picture, or 0.
func (r recording) listedEnd() float64 {
	if len(r.reels) == 0 {
		return 0
	}
	last := r.reels[len(r.reels)-1]
	if last.duration == nil && last.outpoint == nil {
		return 0
	}
	return last.stretch.to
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
