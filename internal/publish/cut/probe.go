package cut

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
)

// recording is a video file, and the streams of it that are kept.
type recording struct {
	Options
	path      string
	picture   stream
	aperture  aperture
	sounds    []stream
	subtitles []stream
	// splitSounds says which of the sounds are channels of one.
	splitSounds []splitSound
	// airings has the packets of every stream, by index.
	airings map[int]airing
	// declared is what the container says of the picture's colours.
	declared colour
	// edits has an MP4's edit lists, by index, and editing the option by which ffmpeg reads them, if any.
	edits   map[int]editList
	editing string
	// capture is set if the file doesn't record its length, so it may begin and end anywhere.
	capture bool
	// open is set if nothing but that length says where it ends.
	open bool
	// length is the seconds that the file records for what is kept, or 0.
	length float64
	// stated runs from the start that its header gives, for the duration that it gives.
	stated span
	format string
	// stop is the byte at which ffmpeg must stop reading, or 0.
	stop        int64
	endsInZeros bool
	// transport is set for MPEG-TS, clock for that and MPEG-PS, and dash for DASH.
	transport container.Transport
	clock     *clock
	dash      dashManifest
	// parts is set for MPEG-TS with marked splices.
	parts splices
	// isReel is set for a file of a list.
	isReel bool
	// reelFrames has the frames of a list's files, if they all record their lengths.
	reelFrames frameSet
	// reels has the entries of a list. needsExactList is set if ffmpeg would misplace them.
	reels          []reel
	needsExactList bool
	// statesDurations is set for a list that places its files itself, so that they may overlap.
	statesDurations bool
	// leadIn is how many seconds lead up to the start of a list's first file, or of an MP4 that ffmpeg doesn't trim itself.
	leadIn float64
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
	Layout      string `json:"channel_layout"`
	SampleRate  string `json:"sample_rate"`
	TimeBase    string `json:"time_base"`
	StartTime   string `json:"start_time"`
	Duration    string `json:"duration"`
	Frames      string `json:"nb_frames"`
	BaseRate    string `json:"r_frame_rate"`
	MeanRate    string `json:"avg_frame_rate"`
	Delay       int    `json:"has_b_frames"`
	SideData    []struct {
		Kind               string `json:"side_data_type"`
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
		Handler  string `json:"handler_name"`
		ID       string `json:"id"`
		Alpha    string `json:"alpha_mode"`
	} `json:"tags"`
	// Header is a checksum of what a decoder is set up with.
	Header string `json:"extradata_hash"`
	// trackName is an MP4's name for it. It only labels a rendition, so that the file is cut to the same chunks as without it.
	trackName string
}

// completed gives a container's aperture with the turn that ffprobe has read.
func (s stream) completed(a aperture) aperture {
	for _, data := range s.SideData {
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

// program is one channel of a broadcast.
type program struct {
	Streams []stream `json:"streams"`
}

func (p program) has(index int) bool {
	return slices.ContainsFunc(p.Streams, func(own stream) bool { return own.Index == index })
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
	case r.format == mp4Format && r.open && r.Capture: // ffprobe counts all of a fragment that has begun.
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

// inputOptions come before each input. A broadcast describes each stream only once it begins, which may be minutes in.
// ffmpeg keeps what it reads meanwhile in memory.
const inputOptions = "-protocol_whitelist file,subfile -analyzeduration 300M -probesize 200M -i"

func input(path string) []string { return append(words(inputOptions), "file:"+path) }

// source opens the recording's container, and nothing after it.
func (r recording) source() (arguments []string) {
	if r.needsExactList {
		return input(exactList)
	}
	switch r.format {
	case "mpegts": // ffmpeg takes a tiny one for MPEG-PS.
		arguments = words("-f mpegts")
	case "dash":
		arguments = words("-allowed_extensions %s", dashExtensions)
	case mp4Format:
		arguments = strings.Fields(r.editing)
	}
	if r.stop == 0 {
		return append(arguments, input(r.path)...)
	}
	return append(slices.Concat(arguments, words(inputOptions)), fmt.Sprintf("subfile,,start,0,end,%d,,:file:%s", r.stop, r.path))
}

// input also keeps ffmpeg from turning or cropping a picture, which we do ourselves, or mending a clock that is right.
func (r recording) input() (arguments []string) {
	if r.aperture.turn != (orientation{}) {
		arguments = words("-noautorotate")
	}
	for _, data := range r.picture.SideData {
		if data.Cropped != nil {
			arguments = append(arguments, words("-apply_cropping codec")...)
		}
	}
	if r.format == "dash" { // ffmpeg 9 reads the last segment twice if it has come to that while it measured the frame rate.
		arguments = append(arguments, words("-fpsprobesize 0")...)
	}
	if decoder := alphaDecoders[r.picture.Codec]; decoder != "" && r.picture.Tags.Alpha == "1" {
		arguments = append(arguments, words("-c:%d %s", r.picture.Index, decoder)...)
	}
	return r.forEachStream(slices.Concat(arguments, r.clock.arguments(), r.source()))
}

// forEachStream repeats an input as mapOf needs it.
func (r recording) forEachStream(input []string) []string {
	if r.format == "dash" {
		return slices.Repeat(input, len(r.kept()))
	}
	return input
}

// mapOf selects a stream that is kept. ffmpeg ends all streams of DASH with the first that ends, so each has its own input.
func (r recording) mapOf(s stream) string {
	var input int
	if r.format == "dash" {
		input = slices.IndexFunc(r.kept(), func(own stream) bool { return own.Index == s.Index })
	}
	return fmt.Sprintf("-map %d:%d", input, s.Index)
}

// readings gives ffprobe's input for each run that it takes to read all packets: for DASH, one for each stream.
func (r recording) readings() (inputs [][]string) {
	for i := range r.dash.Streams() {
		inputs = append(inputs, append(words("-select_streams %d", i), r.source()...))
	}
	if inputs == nil {
		return [][]string{r.source()}
	}
	return inputs
}

// overruns reports DASH that ffmpeg reads until it meets a segment that isn't there.
func (r recording) overruns() bool { return len(r.dash.Beyond()) > 0 }

func describe(ctx context.Context, dir string, input []string) (d description, err error) {
	var text strings.Builder
	err = job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-of json -show_data_hash sha256 -show_streams -show_programs -show_format"), input),
		output:    func(line string) { text.WriteString(line) },
	}.run(ctx, dir)
	if err != nil {
		return d, err
	}
	return d, json.Unmarshal([]byte(text.String()), &d)
}

// captureFormats have no index or length: ffprobe's duration for them is an estimate.
var captureFormats = []string{"mpegts", "mpeg", "mpegvideo", "h264", "hevc"}

// mostTextBytes has room for a list of a day's segments.
const mostTextBytes = 16 << 20

// sniff finds the formats that ffmpeg must be told about.
func sniff(path string, options Options) (r recording, isText bool, err error) {
	const sniffed = 1200 // five packets of MPEG-TS, and most of a sixth
	r = recording{Options: options, path: path}
	file, closeFile, err := openWhole(path)
	if err != nil {
		return r, false, err
	}
	defer closeFile()
	head, err := io.ReadAll(io.LimitReader(file, sniffed))
	if err != nil {
		return r, false, err
	}
	// A grey picture of raw video, after its line of words, is printable too.
	isText = strings.HasPrefix(http.DetectContentType(head), "text/") && !strings.HasPrefix(string(head), "YUV4MPEG2")
	if container.BeginsAsTS(head) {
		r.format = "mpegts"
	}
	if isText && file.Size() > mostTextBytes {
		return r, true, fmt.Errorf("%s is text of %d bytes, and no list of files or DASH manifest that is cut may have over %d", path, file.Size(), mostTextBytes)
	}
	if isText && bytes.HasPrefix(head, []byte("ffconcat")) {
		_, err = readList(path)
	} else if isText {
		r.dash, err = readDASH(path)
	}
	if len(r.dash.Periods) > 0 {
		r.format = "dash"
	}
	return r, isText, err
}

// read describes the recording's streams, and lists their packets.
func (r *recording) read(ctx context.Context, dir string) (description, map[int]airing, error) {
	d, err := twice(func() (description, error) { return describe(ctx, dir, r.source()) })
	if err != nil {
		return d, nil, err
	}
	r.format = d.Format.Name
	r.stated = span{0, fraction(d.Format.Duration)}.shifted(fraction(d.Format.StartTime))
	r.dash.markRoles(d.Streams)
	r.capture = d.Format.Duration == "" && r.format != "concat" || slices.Contains(captureFormats, r.format)
	airings, err := twice(func() (map[int]airing, error) { return readAirings(ctx, dir, *r) })
	for _, a := range airings {
		if a.encrypted {
			return d, nil, encryptedError(r.path)
		}
	}
	return d, airings, err
}

func encryptedError(path string) error {
	return fmt.Errorf("%s is encrypted with DRM, so it can't be cut: publish a clear copy, or an HLS package of it", path)
}

func probe(ctx context.Context, dir, path string, options Options) (recording, error) {
	r, isText, err := sniff(path, options)
	if err != nil {
		return r, err
	}
	d, airings, err := r.read(ctx, dir)
	if err == nil && !isText {
		r.stop, err = checkExtent(&r, airings)
	}
	if err == nil {
		err = checkTailIsUsed(ctx, dir, r)
	}
	if err == nil && r.format == "concat" {
		err = r.readReels(ctx, dir)
	}
	if r.stop > 0 || err == nil && r.needsExactList {
		d, airings, err = r.read(ctx, dir)
	}
	if err == nil && r.format == mp4Format {
		err = d.nameTracks(path)
	}
	if err == nil {
		r.airings = airings
		err = r.chooseStreams(ctx, dir, d, airings)
	}
	if err == nil && r.format == mp4Format {
		err = r.followEdits(ctx, dir, d)
	}
	if err == nil {
		err = checkLag(r)
	}
	if err == nil {
		r.declared, err = declaredColour(ctx, dir, r)
	}
	if err != nil {
		return r, err
	}
	if r.picture.needsDolbyVision() {
		return r, fmt.Errorf("%s is Dolby Vision of profile 5, whose colours can't be converted: publish a copy in HDR10 or SDR", path)
	}
	earlier := slices.DeleteFunc(slices.Clone(d.Streams[:r.picture.Index]), func(s stream) bool { return !s.isPicture() })
	a, err := twice(func() (aperture, error) { return readAperture(path, r.format, r.picture, len(earlier)) })
	if err != nil {
		return r, err
	}
	r.aperture, r.length = r.picture.completed(a), d.seconds(r)
	if r.format == "concat" {
		if start := fraction(d.Format.StartTime); start < -soundOverhang {
			r.leadIn = -start
		}
		err = r.checkReelsAlike()
	}
	if !r.isBroadcast() {
		return r, err
	}
	c, err := readClock(r, airings)
	r.clock, r.parts = &c, splicedParts(r, airings, c)
	return r, cmp.Or(checkLastFrames(r, airings[r.picture.Index]), err)
}

// maps selects the picture and the sounds. ffmpeg's clock starts with the earliest stream in use,
// so every run on a recording uses them all.
func (r recording) maps() (arguments []string) {
	for _, s := range r.timed() {
		arguments = append(arguments, strings.Fields(r.mapOf(s))...)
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
