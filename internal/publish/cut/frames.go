package cut

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// frame is a frame as the decoder gives it. A header describes only the first, and a recording may change at any.
type frame struct {
	at float64
	// order is the field that comes first, or empty for a frame that has no fields.
	order  fieldOrder
	shape  shape
	colour *colour
	// sum is the checksum of its pixels, if that was asked for.
	sum         int64
	hasCaptions bool
}

// probedFrame is a frame as ffprobe describes it.
type probedFrame struct {
	stream
	Pixel      string `json:"sample_aspect_ratio"`
	Interlaced int    `json:"interlaced_frame"`
	TopFirst   int    `json:"top_field_first"`
}

const frameEntries = "frame=width,height,pix_fmt,sample_aspect_ratio,interlaced_frame,top_field_first,color_range,color_space,color_primaries,color_transfer:" +
	"frame_side_data=side_data_type,displaymatrix"

// probeFrames gives the picture's frames without their times, since ffprobe is not on ffmpeg's clock. ffmpeg itself tells
// the rest only in its log, and from release 6 gives later frames the first one's shape of pixel.
func probeFrames(ctx context.Context, dir string, r recording, threads int) (frames []frame, err error) {
	colours := map[colour]*colour{} // The frames of a long film share a few values.
	var badText error
	read := func(text io.Reader) {
		list := json.NewDecoder(text)
		for range len(`{"[`) {
			_, badText = list.Token()
		}
		for badText == nil && list.More() {
			var probed probedFrame
			badText = list.Decode(&probed)
			f, c := probed.frame(r)
			f.colour = cmp.Or(colours[c], &c)
			frames, colours[c] = append(frames, f), f.colour
		}
	}
	arguments := slices.Concat(words("-threads %d -of json=c=1 -select_streams %d -show_entries %s", threads, r.picture.Index, frameEntries), r.source())
	err = job{program: "ffprobe", arguments: arguments, bytes: read, overruns: r.overruns()}.run(ctx, dir)
	if err == nil && badText != nil && !errors.Is(badText, io.EOF) {
		err = fmt.Errorf("ffprobe's list of frames can't be read: %w", badText)
	}
	return frames, err
}

// frame gives it as it is within the recording's aperture, and its colour.
func (p probedFrame) frame(r recording) (f frame, c colour) {
	f.shape = shape{p.Width, p.Height, fraction(strings.Replace(p.Pixel, ":", "/", 1))}
	for _, data := range p.SideData {
		f.hasCaptions = f.hasCaptions || strings.Contains(data.Kind, "Closed Captions")
		if r.aperture.turn == (orientation{}) && readOrientation(data.Matrix).transposed { // ffmpeg follows a frame's own word.
			f.shape = f.shape.transposed()
		}
	}
	f.shape = r.aperture.crop(f.shape, p.PixelFormat)
	if p.Interlaced != 0 {
		f.order = map[int]fieldOrder{0: bottomFirst, 1: topFirst}[p.TopFirst]
	}
	c = colour{p.Range == "pc" || strings.HasPrefix(p.PixelFormat, "yuvj"), p.Matrix, p.Primaries, p.Transfer}
	return f, c.or(r.declared).asShown(f.shape)
}

// frameMark is a key that every frame is given, since only a frame that has some key is printed.
const frameMark = "roadside.frame"

// The places to which ffmpeg's filters print.
const toOutput, toLog = `-`, `'pipe\:2'`

// markFrames gives the filters that print two lines for each frame, each in one write: its number and time, and frameMark.
func markFrames(to string) string {
	return fmt.Sprintf("metadata=mode=add:key=%s:value=1,metadata=mode=print:key=%[1]s:direct=1:file=%s", frameMark, to)
}

// readMark gives the time in the first of those lines, in the frames' own ticks. Cover art has none, and gives 0.
func readMark(line string) (ticks int64, isMark bool) {
	var number int64
	read, _ := fmt.Sscanf(line, "frame:%d pts:%d", &number, &ticks)
	return ticks, read > 0
}
