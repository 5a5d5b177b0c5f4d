package cut

import (
	"regexp"
	"strconv"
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
	sum string
}

// frameLog gathers what ffmpeg's showinfo filter logs.
type frameLog struct {
	frames []frame
	// format is the last frame's pixel format.
	format string
	// colours lets the frames of a long film share a few values.
	colours  map[colour]*colour
	declared colour
	// captionBytes counts those of the closed captions in all frames.
	captionBytes int
}

// showFrames gives the filter that a frameLog listens to.
func showFrames(withSums bool) string {
	return "settb=AVTB,showinfo=checksum=" + strconv.FormatBool(withSums)
}

var (
	fieldOrders = map[string]fieldOrder{"T": topFirst, "B": bottomFirst}
	frameLine   = regexp.MustCompile(`^n: *\d+ pts: *(\S+) .* fmt:(\S+) .*sar:(\S+) s:(\d+)x(\d+) i:(\w)(?:.* checksum:(\w+))?`)
	captionLine = regexp.MustCompile(`(?i)side data - .*closed captions\D*(\d+) bytes`)
	colourLine  = regexp.MustCompile(`^color_range:(\S+) color_space:(\S+) color_primaries:(\S+) color_trc:(\S+)`)
)

func (l *frameLog) hear(_, message string) {
	if parts := frameLine.FindStringSubmatch(message); parts != nil {
		micros, _ := strconv.ParseFloat(parts[1], 64) // cover art has no time
		width, _ := strconv.Atoi(parts[4])
		height, _ := strconv.Atoi(parts[5])
		l.format = parts[2]
		l.frames = append(l.frames, frame{at: micros / 1e6, order: fieldOrders[parts[6]], shape: shape{width, height, fraction(parts[3])}, sum: strings.Clone(parts[7])})
		l.setColour(colour{})
	}
	if parts := captionLine.FindStringSubmatch(message); parts != nil {
		size, _ := strconv.Atoi(parts[1])
		l.captionBytes += size
	}
	if parts := colourLine.FindStringSubmatch(message); parts != nil && len(l.frames) > 0 {
		l.setColour(colour{fullRange: parts[1] == "pc", matrix: parts[2], primaries: parts[3], transfer: parts[4]})
	}
}

func (l *frameLog) setColour(tagged colour) {
	last := &l.frames[len(l.frames)-1]
	tagged.fullRange = tagged.fullRange || strings.HasPrefix(l.format, "yuvj")
	c := tagged.or(l.declared).asShown(last.shape)
	if l.colours[c] == nil {
		l.colours[c] = &c
	}
	last.colour = l.colours[c]
}
