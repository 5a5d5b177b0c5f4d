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
	// Look is that of its picture, or of an earlier segment's that is coded alike.
	Look Look
}

// Look is how a picture is coded. The zero Look stands for no picture.
type Look struct{ picture stream }

// IsHEVC is false for H.264.
func (l Look) IsHEVC() bool { return l.picture.Codec == "hevc" }

// input opens the segment, with every frame: an edit list would hide some.
func (s Segment) input() []string {
	if s.IsMP4 {
		return append(words("-f mp4 -ignore_editlist 1"), input(segmentFile)...)
	}
	return append(words("-f mpegts"), input(segmentFile)...)
}

func (s Segment) write(dir string) error {
	return os.WriteFile(filepath.Join(dir, segmentFile), s.Bytes, 0o600)
}

// LookAt describes a segment's picture. Like all that take a segment, it needs the folder dir to itself.
func LookAt(ctx context.Context, dir string, segment Segment) (Look, error) {
	if err := segment.write(dir); err != nil {
		return Look{}, err
	}
	d, err := describe(ctx, dir, segment.input())
	if err != nil {
		return Look{}, err
	}
	at := slices.IndexFunc(d.Streams, func(s stream) bool { return s.Kind == "video" && s.Width > 0 })
	if at < 0 {
		return Look{}, errors.New("it has no picture that can be decoded")
	}
	return Look{d.Streams[at]}, nil
}

// Shrink gives a raw picture for each of SmallerRungs. Each has exactly the segment's frames, wherever the packager cut. They are in the
// order that they are shown, so they can take the original's timestamps, and their coding is the original's in all but size.
func Shrink(ctx context.Context, dir string, segment Segment) (pictures [][]byte, err error) {
	if err := segment.write(dir); err != nil {
		return nil, err
	}
	var jobs []job
	for _, r := range ladder()[1:] {
		// The sound stays as it is, so the picture makes up for it, but keeps at least half its own share.
		whole := float64(segment.PictureBytes + segment.OtherBytes)
		wanted := max(whole*r.bytes-float64(segment.OtherBytes), float64(segment.PictureBytes)*r.bytes/2)
		jobs = append(jobs, ffmpeg(func(int64) {}, words("-y -noautorotate"), segment.input(), segment.output(r.scale, wanted, usualPreset), []string{r.name}))
	}
	if err := together(ctx, dir, jobs); err != nil {
		return nil, err
	}
	return readEach(dir, SmallerRungs())
}

func readEach(dir string, names []string) (files [][]byte, err error) {
	for _, name := range names {
		b, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		files = append(files, b)
	}
	return files, nil
}

// x264Profiles has x264's names for the profiles that lack some of its usual tools.
var x264Profiles = map[string]string{"Constrained Baseline": "baseline", "Baseline": "baseline", "Main": "main"}

// These have ffmpeg's names for the colours that ffprobe calls otherwise.
var (
	matrixOptions   = map[string]string{"gbr": "rgb"}
	transferOptions = map[string]string{"bt470m": "gamma22", "bt470bg": "gamma28"}
)

// x265 has what x264 has by default or is told: the same bytes at each run, closed groups, and parameter sets in the stream.
const x265 = "-c:v libx265 -f hevc -x265-params aud=1:bframes=0:keyint=-1:scenecut=0:open-gop=0:repeat-headers=1:info=0:pools=none:frame-threads=1:log-level=none"

// output encodes the picture in about so many bytes. Its filter comes of scaleTo, given the multiple of lines that it needs.
func (s Segment) output(scaleTo func(lines int) string, wanted float64, preset string) []string {
	p := s.Look.picture
	fields := p.FieldOrder != "" && p.FieldOrder != "progressive" && p.FieldOrder != "unknown"
	scale := scaleTo(2)
	arguments, profile := append(x264(preset, "aud=1"), words("-f h264 -bf 0 -g 100000 -sc_threshold 0")...), x264Profiles[p.Profile]
	if s.Look.IsHEVC() {
		arguments, profile = words("%s -preset %s", x265, usualPreset), ""
	}
	arguments = append(arguments, words("-map 0:v:0 -fps_mode passthrough")...)
	if fields {
		scale = scaleTo(4) + ":interl=1"
		arguments = append(arguments, "-flags", "+ildct")
	}
	for option, value := range map[string]string{
		"-profile:v": profile, "-color_range": p.Range, "-color_primaries": p.Primaries,
		"-colorspace": cmp.Or(matrixOptions[p.Matrix], p.Matrix), "-color_trc": cmp.Or(transferOptions[p.Transfer], p.Transfer),
	} {
		if value != "" && value != "unknown" && value != "reserved" {
			arguments = append(arguments, option, value)
		}
	}
	buffered := s.Seconds / 2
	const leastBitRate = 8e3 // x264 counts in thousands.
	bitRate := max(leastBitRate, 8*wanted/(s.Seconds+bufferSpent*buffered))
	// The quality is better than those bytes allow for most pictures, so the cap decides the size.
	return append(arguments, "-vf", scale, "-crf", fmt.Sprint(bestQuality), "-maxrate", fmt.Sprint(int(bitRate)), "-bufsize", fmt.Sprint(int(math.Ceil(bitRate*buffered))))
}
