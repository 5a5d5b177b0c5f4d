package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
)

const (
	segmentFile = "segment"
	// bufferSpent is how much of its buffer x264 has used up by the end of a segment, on top of its bit rate.
	bufferSpent = 0.15
)

// SmallerRungs names the rungs below the top one, largest first.
func SmallerRungs() (names []string) {
	for _, r := range ladder()[1:] {
		names = append(names, r.name)
	}
	return names
}

// Segment is a part of a package that a decoder can read by itself.
type Segment struct {
	// Bytes begin with its init section, if it has one.
	Bytes   []byte
	IsMP4   bool
	Seconds float64
	// PictureBytes and OtherBytes make up its size.
	PictureBytes, OtherBytes int
	// Fresh is set where the picture's coding may differ from the last segment's.
	Fresh bool
}

// input opens the segment, with every frame: an edit list would hide some.
func (s Segment) input() []string {
	if s.IsMP4 {
		return append(words("-f mp4 -ignore_editlist 1"), input(segmentFile)...)
	}
	return append(words("-f mpegts"), input(segmentFile)...)
}

// Shrinker encodes a package's picture for the smaller rungs, one segment after another. Each then has exactly
// that segment's frames, wherever the packager cut.
type Shrinker struct {
	// Dir is a folder for its files.
	Dir     string
	picture stream
}

// Shrink gives raw H.264 for each of SmallerRungs. Its frames are in the order that they are shown, so they can
// take the original's timestamps, and their coding is the original's in all but size.
func (s *Shrinker) Shrink(ctx context.Context, segment Segment) (pictures [][]byte, err error) {
	if err := os.WriteFile(filepath.Join(s.Dir, segmentFile), segment.Bytes, 0o600); err != nil {
		return nil, err
	}
	if segment.Fresh {
		if err := s.describe(ctx, segment); err != nil {
			return nil, err
		}
	}
	var jobs []job
	for _, r := range ladder()[1:] {
		jobs = append(jobs, ffmpeg(func(int64) {}, words("-y -noautorotate"), segment.input(), s.output(r, segment), words("-f h264 %s", r.name)))
	}
	if err := together(ctx, s.Dir, jobs); err != nil {
		return nil, err
	}
	for _, name := range SmallerRungs() {
		b, err := os.ReadFile(filepath.Join(s.Dir, name))
		if err != nil {
			return nil, err
		}
		pictures = append(pictures, b)
	}
	return pictures, nil
}

func (s *Shrinker) describe(ctx context.Context, segment Segment) error {
	d, err := describe(ctx, s.Dir, segment.input())
	if err != nil {
		return err
	}
	at := slices.IndexFunc(d.Streams, func(s stream) bool { return s.Kind == "video" && s.Width > 0 })
	if at < 0 {
		return errors.New("it has no picture that can be decoded")
	}
	s.picture = d.Streams[at]
	return nil
}

// x264Profiles has x264's names for the profiles that lack some of its usual tools.
var x264Profiles = map[string]string{"Constrained Baseline": "baseline", "Baseline": "baseline", "Main": "main"}

// These have ffmpeg's names for the colours that ffprobe calls otherwise.
var (
	matrixOptions   = map[string]string{"gbr": "rgb"}
	transferOptions = map[string]string{"bt470m": "gamma22", "bt470bg": "gamma28"}
)

func (s *Shrinker) output(r *rung, segment Segment) []string {
	p := s.picture
	fields := p.FieldOrder != "" && p.FieldOrder != "progressive" && p.FieldOrder != "unknown"
	scale := r.scale(2)
	arguments := append(x264("aud=1"), words("-map 0:v:0 -fps_mode passthrough -bf 0 -g 100000 -sc_threshold 0")...)
	if fields {
		scale = r.scale(4) + ":interl=1"
		arguments = append(arguments, "-flags", "+ildct")
	}
	for option, value := range map[string]string{
		"-profile:v": x264Profiles[p.Profile], "-color_range": p.Range, "-color_primaries": p.Primaries,
		"-colorspace": cmp.Or(matrixOptions[p.Matrix], p.Matrix), "-color_trc": cmp.Or(transferOptions[p.Transfer], p.Transfer),
	} {
		if value != "" && value != "unknown" && value != "reserved" {
			arguments = append(arguments, option, value)
		}
	}
	// The sound stays as it is, so the picture makes up for it, but keeps at least half its own share.
	whole := float64(segment.PictureBytes + segment.OtherBytes)
	wanted := max(whole*r.bytes-float64(segment.OtherBytes), float64(segment.PictureBytes)*r.bytes/2)
	buffered := segment.Seconds / 2
	const leastBitRate = 8e3 // x264 counts in thousands.
	bitRate := max(leastBitRate, 8*wanted/(segment.Seconds+bufferSpent*buffered))
	// The quality is better than those bytes allow for most pictures, so the cap decides the size.
	return append(arguments, "-vf", scale, "-crf", fmt.Sprint(bestQuality), "-maxrate", fmt.Sprint(int(bitRate)), "-bufsize", fmt.Sprint(int(math.Ceil(bitRate*buffered))))
}
