package cut

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math/big"
	"slices"
	"strings"
)

// recording is a video file, and the streams of it that are kept.
type recording struct {
	path      string
	picture   stream
	sounds    []stream
	subtitles []stream
	// capture is set if the file doesn't record its length, so it may begin and end anywhere.
	capture bool
}

// stream is a stream as ffprobe describes it.
type stream struct {
	Index       int    `json:"index"`
	Kind        string `json:"codec_type"`
	Codec       string `json:"codec_name"`
	Width       int    `json:"width"`
	Height      int    `json:"height"`
	Level       int    `json:"level"`
	Channels    int    `json:"channels"`
	StartTime   string `json:"start_time"`
	BaseRate    string `json:"r_frame_rate"`
	MeanRate    string `json:"avg_frame_rate"`
	Disposition struct {
		Default int `json:"default"`
		Forced  int `json:"forced"`
		Cover   int `json:"attached_pic"`
	} `json:"disposition"`
	Tags struct {
		Language string `json:"language"`
		Title    string `json:"title"`
		Name     string `json:"name"`
	} `json:"tags"`
}

type description struct {
	Streams []stream `json:"streams"`
	Format  struct {
		Name     string `json:"format_name"`
		Duration string `json:"duration"`
	} `json:"format"`
}

// input opens a file. A broadcast describes each stream only once it begins, which may be minutes in.
// ffmpeg keeps what it reads meanwhile in memory.
func input(path string) []string {
	return append(words("-protocol_whitelist file -analyzeduration 300M -probesize 200M -i"), "file:"+path)
}

func describe(ctx context.Context, dir, path string) (d description, err error) {
	var text strings.Builder
	err = job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-of json -show_streams -show_format"), input(path)),
		output:    func(line string) { text.WriteString(line) },
	}.run(ctx, dir)
	if err != nil {
		return d, err
	}
	return d, json.Unmarshal([]byte(text.String()), &d)
}

var (
	// captureFormats have no index or length: ffprobe's duration for them is an estimate.
	captureFormats = []string{"mpegts", "mpeg", "mpegvideo", "h264", "hevc"}
	// textFormats are those that ffmpeg would draw as a picture of a terminal.
	textFormats   = []string{"tty", "bin", "xbin", "adf", "idf"}
	textSubtitles = []string{"subrip", "ass", "ssa", "mov_text", "webvtt", "text"}
)

func probe(ctx context.Context, dir, path string) (recording, error) {
	d, err := describe(ctx, dir, path)
	if err != nil {
		return recording{}, err
	}
	r := recording{path: path, capture: d.Format.Duration == "" || slices.Contains(captureFormats, d.Format.Name)}
	var pictures []stream
	var unknownSound bool
	for _, s := range d.Streams {
		switch {
		case s.Kind == "video" && s.Width > 0:
			pictures = append(pictures, s)
		case s.Kind == "audio" && s.Codec != "" && s.Channels > 0:
			r.sounds = append(r.sounds, s)
		case s.Kind == "subtitle" && slices.Contains(textSubtitles, s.Codec):
			r.subtitles = append(r.subtitles, s)
		case s.Kind == "audio" || s.Kind == "subtitle":
			unknownSound = unknownSound || s.Kind == "audio" && s.Codec == ""
			slog.Warn("leaving out a stream that is empty or can't be converted", "file", path, "stream", s.Index, "kind", s.Kind, "codec", s.Codec)
		}
	}
	switch {
	case len(pictures) == 0 || slices.Contains(textFormats, d.Format.Name):
		return r, damage{errors.New("it has no picture")}
	case unknownSound && len(r.sounds) == 0:
		return r, damage{errors.New("ffmpeg doesn't know how its sound is coded")}
	}
	// Cover art is the picture only if there is no other.
	r.picture = slices.MinFunc(pictures, func(a, b stream) int { return a.Disposition.Cover - b.Disposition.Cover })
	slices.SortStableFunc(r.sounds, func(a, b stream) int { return b.Disposition.Default - a.Disposition.Default })
	return r, nil
}

// maps selects the picture and the sounds. ffmpeg's clock starts with the earliest stream in use,
// so every run on a recording uses them all.
func (r recording) maps() []string {
	arguments := words("-map 0:%d", r.picture.Index)
	for _, s := range r.sounds {
		arguments = append(arguments, words("-map 0:%d", s.Index)...)
	}
	return arguments
}

// fraction reads a number such as 30000/1001, or gives 0.
func fraction(text string) float64 {
	exact, ok := new(big.Rat).SetString(text)
	if !ok {
		return 0
	}
	value, _ := exact.Float64()
	return value
}
