package cut

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// Every rung is BT.709 in the limited range, and says so. Tablets show that alike, while a player guesses
// an untagged picture's colours from its size, and so would guess differently for each rung.
const bt709Tags = "-color_range tv -colorspace bt709 -color_primaries bt709 -color_trc bt709"

// asBT709 says so of frames whose tags a filter or a pipe may have dropped. From release 7, ffmpeg would convert them again.
const asBT709 = "setparams=range=tv:colorspace=bt709:color_primaries=bt709:color_trc=bt709"

const (
	// whiteNits is the light of HDR's ordinary white (ITU-R BT.2408).
	whiteNits = 203
	// peakNits is what most HDR is graded for. Anything brighter is white.
	peakNits = 1000
	// untouchedShare is the share of white up to which light stays as it is. Highlights are squeezed into the rest.
	untouchedShare = 0.5
)

// colour says what a frame's numbers mean, in ffmpeg's names.
type colour struct {
	fullRange                   bool
	matrix, primaries, transfer string
}

var (
	// scaleMatrices are those that the scale filter knows, with its names for them.
	scaleMatrices = map[string]string{
		"bt709": "bt709", "bt470bg": "bt601", "smpte170m": "bt601", "fcc": "fcc", "smpte240m": "smpte240m", "bt2020nc": "bt2020",
	}
	rareMatrices = []string{"ycgco", "bt2020c", "ictcp"}
	// Players convert only these primaries and transfers, and show the rest as if they were BT.709's.
	widePrimaries = []string{"bt2020", "smpte431", "smpte432"}
	hdrTransfers  = []string{"smpte2084", "arib-std-b67"}
)

// alphaDecoders keep the transparency that ffmpeg's own decoders drop.
var alphaDecoders = map[string]string{"vp8": "libvpx", "vp9": "libvpx-vp9"}

// blendable gives the filter that a picture needs before the scale filter can put it on black, if any.
func (s stream) blendable() []string {
	if strings.HasPrefix(s.PixelFormat, "yuva") && strings.Contains(s.PixelFormat, "p12") {
		return []string{"format=yuva444p10le"}
	}
	return nil
}

// declaredColour reads the container's word alone. A decoder puts the picture's own in its place, even if that is "unknown".
func declaredColour(ctx context.Context, dir string, r recording) (colour, error) {
	if !slices.Contains([]string{mp4Format, matroskaFormat, "mxf"}, r.format) {
		return colour{}, nil
	}
	d, err := describe(ctx, dir, append(words("-nofind_stream_info"), r.source()...))
	if err != nil || r.picture.Index >= len(d.Streams) {
		return colour{}, err
	}
	s := d.Streams[r.picture.Index]
	return colour{matrix: s.Matrix, primaries: s.Primaries, transfer: s.Transfer}, nil
}

func isUnsaid(name string) bool { return name == "" || name == "unknown" || name == "reserved" }

// or fills in what a frame leaves unsaid with what its container says.
func (c colour) or(declared colour) colour {
	either := func(own, other string) string {
		if isUnsaid(own) {
			return other
		}
		return own
	}
	return colour{c.fullRange, either(c.matrix, declared.matrix), either(c.primaries, declared.primaries), either(c.transfer, declared.transfer)}
}

// asShown fills in what a file leaves unsaid, as desktop players do, and drops what they ignore.
func (c colour) asShown(s shape) colour {
	const hdWidth, sdHeight = 1280, 576
	if !c.isHDR() && c.transfer != "linear" {
		c.transfer = "bt709"
	}
	switch {
	case scaleMatrices[c.matrix] != "" || slices.Contains(rareMatrices, c.matrix):
	case c.isHDR():
		c.matrix = "bt2020nc"
	case s.width >= hdWidth || s.height > sdHeight || c.matrix == "gbr":
		c.matrix = "bt709"
	default:
		c.matrix = "smpte170m"
	}
	switch {
	case slices.Contains(widePrimaries, c.primaries):
	case isUnsaid(c.primaries) && strings.HasPrefix(c.matrix, "bt2020"):
		c.primaries = "bt2020"
	default:
		c.primaries = "bt709"
	}
	return c
}

func (c colour) isHDR() bool { return slices.Contains(hdrTransfers, c.transfer) }

// isPlain reports a colour that the scale filter alone can convert.
func (c colour) isPlain() bool {
	return scaleMatrices[c.matrix] != "" && c.primaries == "bt709" && c.transfer == "bt709"
}

// filters put frames of this colour on a canvas, given its fit and its bars, in BT.709.
func (c colour) filters(fit, bars string) string {
	inRange := "tv"
	if c.fullRange {
		inRange = "pc"
	}
	scale := "scale=" + fit + ":flags=bicubic+accurate_rnd+full_chroma_int:alphablend=uniform_color:in_range=" + inRange + ":out_range=tv"
	matrix := scaleMatrices[c.matrix]
	if c.isPlain() {
		return scale + ":in_color_matrix=" + matrix + ":out_color_matrix=bt709,format=yuv420p," + asBT709 + "," + bars
	}
	if matrix != "" {
		scale += ":in_color_matrix=" + matrix + ":out_color_matrix=" + matrix
	}
	filters := []string{
		scale, "format=yuv420p10le", bars,
		fmt.Sprintf("setparams=range=tv:colorspace=%s:color_primaries=%s:color_trc=%s", c.matrix, c.primaries, c.transfer),
		fmt.Sprintf("zscale=transfer=linear:npl=%d,format=gbrpf32le,zscale=primaries=bt709", whiteNits),
	}
	if c.isHDR() {
		filters = append(filters, fmt.Sprintf("tonemap=mobius:param=%g:peak=%f:desat=0", untouchedShare, float64(peakNits)/whiteNits))
	}
	return strings.Join(append(filters, "zscale=transfer=bt709:matrix=bt709:range=tv,format=yuv420p", asBT709), ",")
}

// colourFilters put all the frames on the canvas, in BT.709. A filter's options can't change on the way, so
// each of several colours has a branch, which is laid over the first one's for the times that it has.
func colourFilters(frames []frame, fit, bars string) string {
	var colours []*colour
	times := map[*colour][]string{}
	for i, f := range frames {
		if i > 0 && f.colour == frames[i-1].colour {
			continue
		}
		if times[f.colour] == nil {
			colours = append(colours, f.colour)
		}
		times[f.colour] = append(times[f.colour], fmt.Sprintf("+gte(t,%f)", f.at-timeMargin))
		if i > 0 {
			ended := frames[i-1].colour
			times[ended] = append(times[ended], fmt.Sprintf("-gte(t,%f)", f.at-timeMargin))
		}
	}
	graph := colours[0].filters(fit, bars)
	for i, c := range colours[1:] {
		graph = fmt.Sprintf("split[in%d][other%[1]d];[in%[1]d]%s[under%[1]d];[other%[1]d]%[3]s[over%[1]d];[under%[1]d][over%[1]d]overlay=enable='%[4]s'",
			i, graph, c.filters(fit, bars), strings.Join(times[c], ""))
	}
	return graph
}
