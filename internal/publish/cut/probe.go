package cut

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"strings"
)

// recording is a video file, and the streams of it that are kept.
type recording struct {
	path      string
	picture   stream
	aperture  aperture
	sounds    []stream
	subtitles []stream
	// capture is set if the file doesn't record its length, so it may begin and end anywhere.
	capture bool
	// length is the seconds that the file records for what is kept, or 0.
	length float64
	format string
	// keepsTime is set for a broadcast with pauses that ffmpeg would take for jumps of its clock.
	keepsTime bool
	// longest is the most seconds that a broadcast of several parts can last, or 0.
	longest float64
	// isReel is set for a file of a list.
	isReel bool
	// reelFrames has the frames of a list's files, if they all record their lengths. Its clock then
	// goes back only for the frames that lead up to the start of a trimmed one.
	reelFrames frameSet
	// leadIn is how many seconds of those frames the first file has.
	leadIn float64
	// overruns is set for DASH that ffmpeg reads until it meets a segment that isn't there.
	overruns bool
}

func (r recording) isBroadcast() bool { return r.format == "mpegts" || r.format == "mpeg" }

// timed gives the picture, and then the sounds.
func (r recording) timed() []stream { return append([]stream{r.picture}, r.sounds...) }

// stream is a stream as ffprobe describes it.
type stream struct {
	Index       int    `json:"index"`
	Kind        string `json:"codec_type"`
	Codec       string `json:"codec_name"`
	Tag         string `json:"codec_tag_string"`
	Width       int    `json:"width"`
	Height      int    `json:"height"`
	PixelFormat string `json:"pix_fmt"`
	Profile     string `json:"profile"`
	FieldOrder  string `json:"field_order"`
	Range       string `json:"color_range"`
	Matrix      string `json:"color_space"`
	Primaries   string `json:"color_primaries"`
	Transfer    string `json:"color_transfer"`
	Level       int    `json:"level"`
	Channels    int    `json:"channels"`
	SampleRate  string `json:"sample_rate"`
	TimeBase    string `json:"time_base"`
	StartTime   string `json:"start_time"`
	Duration    string `json:"duration"`
	Frames      string `json:"nb_frames"`
	BaseRate    string `json:"r_frame_rate"`
	MeanRate    string `json:"avg_frame_rate"`
	Captions    int    `json:"closed_captions"`
	SideData    []struct {
		Matrix             string `json:"displaymatrix"`
		DolbyVisionProfile int    `json:"dv_profile"`
		// Cropped is set by an ffmpeg that crops as the container says.
		Cropped *int `json:"crop_top"`
	} `json:"side_data_list"`
	Disposition struct {
		Default    int `json:"default"`
		Forced     int `json:"forced"`
		Cover      int `json:"attached_pic"`
		Thumbnails int `json:"timed_thumbnails"`
		Commentary int `json:"comment"`
		Described  int `json:"visual_impaired"`
	} `json:"disposition"`
	Tags struct {
		Language string `json:"language"`
		Title    string `json:"title"`
		Name     string `json:"name"`
	} `json:"tags"`
	// codebooks is a checksum of those of a Vorbis sound in a list.
	codebooks string
}

// completed gives a container's aperture without what ffmpeg does by itself, and with the turn that it has read.
func (s stream) completed(a aperture) aperture {
	for _, data := range s.SideData {
		if data.Cropped != nil {
			a = aperture{turn: a.turn}
		}
		if data.Matrix != "" {
			a.turn = readOrientation(data.Matrix)
		}
	}
	return a
}

// needsDolbyVision reports a picture that is purple and green without Dolby's own processing. The other
// profiles hold ordinary HDR.
func (s stream) needsDolbyVision() bool {
	for _, data := range s.SideData {
		if data.DolbyVisionProfile == 5 {
			return true
		}
	}
	return false
}

// illustration is 1 for cover art and the thumbnails of chapters, and otherwise 0.
func (s stream) illustration() int { return max(s.Disposition.Cover, s.Disposition.Thumbnails) }

// comparePreference orders streams of one kind as a player chooses among them.
func comparePreference(a, b stream) int {
	return cmp.Or(a.illustration()-b.illustration(), b.Disposition.Default-a.Disposition.Default,
		a.Disposition.Commentary-b.Disposition.Commentary, a.Disposition.Described-b.Disposition.Described)
}

// program is one channel of a broadcast.
type program struct {
	Streams []stream `json:"streams"`
}

func (p program) has(s stream) bool {
	return slices.ContainsFunc(p.Streams, func(own stream) bool { return own.Index == s.Index })
}

type description struct {
	Programs []program `json:"programs"`
	Streams  []stream  `json:"streams"`
	Format   struct {
		Name      string `json:"format_name"`
		Duration  string `json:"duration"`
		StartTime string `json:"start_time"`
	} `json:"format"`
}

// seconds gives the length that a file records for the streams that are kept, or 0.
func (d description) seconds(r recording) float64 {
	switch {
	case r.capture || r.picture.Disposition.Cover != 0:
		return 0
	case d.Format.Name == "avi" && fraction(r.picture.MeanRate) > 0: // ffprobe cuts the duration down to the file's size.
		return fraction(r.picture.Frames) / fraction(r.picture.MeanRate)
	case d.Format.Name == "dash": // Its other pictures are the same film.
		return fraction(d.Format.Duration)
	case r.picture.Duration != "":
		return fraction(r.picture.Duration) - max(0, fraction(r.picture.StartTime)) // Some formats give the time of the end.
	case len(d.Streams) == 1+len(r.sounds): // Any other may outlast them.
		return fraction(d.Format.Duration) - max(0, fraction(d.Format.StartTime))
	}
	return 0
}

// input opens a file. A broadcast describes each stream only once it begins, which may be minutes in.
// ffmpeg keeps what it reads meanwhile in memory.
func input(path string) []string {
	return append(words("-protocol_whitelist file -analyzeduration 300M -probesize 200M -i"), "file:"+path)
}

// input opens the recording, and keeps ffmpeg from turning a picture that we turn ourselves, or mending a clock that is right.
func (r recording) input() (arguments []string) {
	if r.aperture.turn != (orientation{}) {
		arguments = words("-noautorotate")
	}
	if r.keepsTime {
		arguments = append(arguments, words("-copyts -start_at_zero")...)
	}
	return append(arguments, input(r.path)...)
}

func describe(ctx context.Context, dir string, input []string) (d description, err error) {
	var text strings.Builder
	err = job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-of json -show_streams -show_programs -show_format"), input),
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
	// unreadSubtitles are the tags of those in MP4 that ffprobe takes for data.
	unreadSubtitles = []string{"stpp", "dfxp", "wvtt"}
)

func probe(ctx context.Context, dir, path string) (recording, error) {
	r, err := chooseStreams(ctx, dir, path)
	if err != nil {
		return r, err
	}
	airings, err := twice(func() (map[int]airing, error) { return readAirings(ctx, dir, r) })
	if err != nil {
		return r, err
	}
	if err := checkSeams(r, airings); err != nil {
		return r, err
	}
	switch {
	case r.isBroadcast():
		r.keepsTime = keepsTime(r, airings)
		r.longest = longestInTurn(r, airings)
		return r, checkNoHandover(r, airings)
	case r.format == "concat":
		r.reelFrames, err = checkReels(ctx, dir, r)
		return r, err
	case r.format == "dash":
		names, err := checkDASH(path)
		r.overruns = len(names.beyond) > 0
		return r, err
	case r.format == "asf":
		return r, checkASFSize(path)
	case r.format == "ogg":
		return r, checkOggPages(r)
	}
	return r, nil
}

func chooseStreams(ctx context.Context, dir, path string) (recording, error) {
	d, err := twice(func() (description, error) { return describe(ctx, dir, input(path)) })
	if err != nil {
		return recording{}, err
	}
	r := recording{path: path, capture: d.Format.Duration == "" && d.Format.Name != "concat" || slices.Contains(captureFormats, d.Format.Name)}
	r.format = d.Format.Name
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
		case s.Kind == "audio" || s.Kind == "subtitle" || slices.Contains(unreadSubtitles, s.Tag):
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
	r.picture = slices.MinFunc(pictures, comparePreference)
	if r.picture.needsDolbyVision() {
		return r, fmt.Errorf("%s is Dolby Vision of profile 5, whose colours can't be converted: publish a copy in HDR10 or SDR", path)
	}
	for _, s := range pictures {
		if s.Index != r.picture.Index && s.illustration() == 0 {
			slog.Warn("leaving out a second picture", "file", path, "stream", s.Index, "kept", r.picture.Index)
		}
	}
	place := slices.IndexFunc(pictures, func(s stream) bool { return s.Index == r.picture.Index })
	a, err := twice(func() (aperture, error) { return readAperture(path, d.Format.Name, r.picture, place) })
	if err != nil {
		return r, err
	}
	r.aperture = r.picture.completed(a)
	channel := slices.IndexFunc(d.Programs, func(p program) bool { return p.has(r.picture) })
	ofAnotherChannel := func(s stream) bool { return len(d.Programs) > 1 && channel >= 0 && !d.Programs[channel].has(s) }
	r.sounds = slices.DeleteFunc(r.sounds, ofAnotherChannel)
	r.subtitles = slices.DeleteFunc(r.subtitles, ofAnotherChannel)
	slices.SortStableFunc(r.sounds, comparePreference)
	r.length = d.seconds(r)
	if start := fraction(d.Format.StartTime); r.format == "concat" && start < -soundOverhang {
		r.leadIn = -start
	}
	return r, nil
}

// maps selects the picture and the sounds. ffmpeg's clock starts with the earliest stream in use,
// so every run on a recording uses them all.
func (r recording) maps() (arguments []string) {
	for _, s := range r.timed() {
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
	return toFloat(exact)
}

func toFloat(exact *big.Rat) float64 {
	value, _ := exact.Float64()
	return value
}
