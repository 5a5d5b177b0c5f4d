package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	pictureFile = "picture.mp4"
	// decoderThreads bounds how far the decoder is ahead of the frames that have come out of it.
	decoderThreads = 8
	// filterThreads is the same on every machine, since the colour filters' output depends on how a frame is sliced.
	filterThreads = 8
	// edgeFrames is how near its ends a recording may be ragged: the decoder's lead, and as many
	// frames as may be out of order.
	edgeFrames = decoderThreads + 16
	// tailFrames is that at its end, which ffmpeg's reader meets sooner still: from release 7, there are queues before and after the decoder.
	tailFrames = edgeFrames + 16
	// fineClock keeps frames' own times, which ffmpeg would round to the rate in the header.
	fineClock, fineTicks = "1:90000", 90000
	// stereo mixes any channels down as loud as players do, and limits the peaks that would then clip. Scaling
	// the mix so that none can, as ffmpeg would, leaves a film in 5.1 about 8 dB quieter than one in stereo.
	stereo = onItsClock + ",aformat=sample_fmts=dbl:channel_layouts=stereo,alimiter=attack=1:level=0"
	// onItsClock adds silence or drops samples where a sound strays from its timestamps.
	onItsClock  = "aresample=48000:async=1"
	lossless    = "-c:a flac -sample_fmt s16"
	usualPreset = "veryfast"
	bare        = "-map_metadata -1 -map_chapters -1"
)

// x264 gives the same bytes at each run, on any processor, so that publishing again mends a lost chunk. With several
// threads, its cap on the bit rate goes by how far each of them has got.
func x264(preset string, params ...string) []string {
	return words("-c:v libx264 -preset %s -threads 1 -x264-params %s", preset, strings.Join(append(params, "cpu-independent=1"), ":"))
}

// h264 is the coding that every HLS player has, with a key frame at each cut and nowhere else.
func h264(quality, maxBitRate, bufferBits float64) []string {
	return append(x264(usualPreset), words("-pix_fmt yuv420p -crf %.1f -maxrate %.0f -bufsize %.0f "+
		"-force_key_frames expr:gte(t,n_forced*%d) -g 1000 -sc_threshold 0 %s", quality, maxBitRate, bufferBits, chunkSeconds, bt709Tags)...)
}

func soundFile(s stream) string { return fmt.Sprintf("sound-%d.mka", s.Index) }

// convert decodes the recording into a file for the picture and each sound, all on a clock that starts at
// 0. The picture is then the top rung's, at a steady rate to the very end.
// The sound is lossless, and is padded later: ffmpeg learns that a stream has ended only at the end
// of its file, by when it has written the chunks that needed the silence.
// It gives the times, on that clock, from the first of the recording's frames to the last.
func convert(ctx context.Context, dir string, r recording, t timeline, advance func(int64)) (span, error) {
	arguments := slices.Concat(
		words("-threads %d -filter_threads %d", decoderThreads, filterThreads), r.input(),
		words("-map 0:%d %s -disposition 0 -vf %s", r.picture.Index, bare, pictureFilters(r, t)),
		words("-fps_mode passthrough -enc_time_base %s -c:v rawvideo -f nut pipe:1", fineClock))
	for _, s := range r.sounds {
		// These filters keep no state, since they start again whenever a broadcast changes its channels.
		mix := stereo
		if r.isPartOfASound(s) {
			mix = onItsClock + "," + s.unlabelled()
		}
		filters := fmt.Sprintf("atrim=start=%f,asetpts=PTS-%[1]f/TB,%s", t.start, mix)
		arguments = append(arguments, words("%s %s -af %s %s %s", r.mapOf(s), bare, filters, lossless, soundFile(s))...)
	}
	if t.captionedFrames() > 0 {
		arguments = append(arguments, r.carryCaptions()...)
	}
	var j judge
	encoded := noSpan
	decodeErr, encodeErr := job{program: "ffmpeg", arguments: arguments, log: j.hear, marked: func() { j.frames++ }, overruns: r.overruns()}.into(ctx, dir, encode(r, t, &encoded, advance))
	for _, err := range []error{encodeErr, decodeErr} {
		if err != nil && !Refused(err) {
			return encoded, err
		}
	}
	err := cmp.Or(j.verdict(r, r.capture || t.ragged), decodeErr, encodeErr)
	if err == nil && j.frames != len(t.source) {
		return encoded, errReadingsDiffer
	}
	return encoded, err
}

// pictureFilters make each frame as a player shows it, on one canvas. They keep no state, since they start
// again whenever the frames change their size.
func pictureFilters(r recording, t timeline) string {
	filters := []string{markFrames(toLog)}
	if r.picture.Disposition.Cover != 0 { // it has no time
		filters = append(filters, "setpts=0")
	}
	turn := r.aperture.turn
	on := turn.turn(canvasFor(t.source, t.start+t.seconds()))
	return strings.Join(slices.Concat(filters, t.whole(), r.aperture.filters(), turn.filters(), r.picture.blendable(), []string{colourFilters(t.source, on.fit(shownAspect(t.source, turn)), on.bars())}), ",")
}

// encode gives the job that makes the top rung of those frames. It is a program of its own, so that its
// filters, which keep the time, never start again. It widens given by the time of each frame that it gets.
func encode(r recording, t timeline, given *span, advance func(int64)) job {
	clock := fmt.Sprintf("setpts=PTS-%f/TB", t.start)
	if r.picture.Disposition.Cover != 0 { // it has no duration
		clock = "loop=-1:1,setpts=N/TB"
	}
	encoder := ffmpeg(advance, words("-copyts -f nut -i pipe:0 -vf %s,%s,%s,%s -frames:v %d", asBT709, clock, markFrames(toOutput), t.steady(), t.frames),
		h264(topQuality, topBitRate, topBitRate), words(pictureFile))
	encoder.output = func(line string) {
		if ticks, isMark := readMark(line); isMark {
			at := float64(ticks) / fineTicks
			*given = given.with(span{at, at})
		}
	}
	return encoder
}

// judge tells damage from the ragged ends of a recording.
type judge struct {
	frames int
	// early is the first complaint within edgeFrames of the start, and later the first after that.
	early, later complaint
}

type complaint struct {
	message string
	frame   int
}

var (
	corruption = regexp.MustCompile(`(?i)corrupt`)
	// harmless errors are about side data, or follow an edit, and leave the picture whole.
	harmless = regexp.MustCompile(`unable to decode APP fields|^overread \d|^SEI type \d+|mmco: unref short failure|co located POCs unavailable|` +
		`number of reference frames .* exceeds max|Referenced QT chapter track not found`)
)

func (j *judge) hear(level, message string) {
	complains := isError(level) || level == "warning" && corruption.MatchString(message)
	if !complains || harmless.MatchString(message) {
		return
	}
	first := &j.later
	if j.frames <= edgeFrames {
		first = &j.early
	}
	if first.message == "" {
		*first = complaint{message, j.frames}
	}
}

func (j *judge) verdict(r recording, raggedStart bool) error {
	isAtTheEnd := func(c complaint) bool {
		return (r.capture || r.open) && c.message != "" && c.frame >= j.frames-tailFrames
	}
	if !raggedStart && j.frames > 0 && isAtTheEnd(j.early) { // In so short a film, the ends can't be told apart.
		j.early, j.later = complaint{}, j.early
	}
	stopsShort := isAtTheEnd(j.later)
	switch {
	case j.early.message != "" && (!raggedStart || j.frames == 0):
		return failure{j.early.message}
	case stopsShort && !r.Capture:
		return cutShort("its last frames can't be decoded (" + j.later.message + ")")
	case j.later.message != "" && !stopsShort && r.clock.isMended():
		return failure{j.later.message + ". Its clock jumps: if it is several videos joined end to end, publish them as an .ffconcat list"}
	case j.later.message != "" && !stopsShort:
		return failure{fmt.Sprintf("%s (near frame %d)", j.later.message, j.later.frame)}
	case j.frames == 0:
		return damage{errors.New("no frame of it can be decoded")}
	}
	return nil
}
