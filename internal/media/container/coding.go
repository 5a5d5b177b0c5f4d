package container

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// How far two renditions may differ and still follow each other unnoticed.
const (
	// pictureSlack is about one frame, in seconds. Beyond it a player shows a frame twice, or waits.
	pictureSlack = 0.045
	// soundSlack is the largest hole that hls.js plays through. Packagers cut sound a few frames apart.
	soundSlack = 0.1
	// rateSlack lets rounded timestamps pass, and tells 24 frames a second from 25.
	rateSlack = 0.02
	// shapeSlack lets a size that is rounded to whole blocks pass, and tells PAL's pixels from square ones.
	shapeSlack = 0.02
)

// Coding is all that a decoder or a display takes from a segment, and may keep for the next.
type Coding struct {
	// Picture and Sound say what the segment holds, also where it can't be described.
	Picture, Sound bool
	// NoCaptions is set if it surely has no closed captions. Only fMP4 is searched for them.
	NoCaptions bool
	// Languages is what a segment of MPEG-TS says of its streams' languages, and is only for comparing. It is empty for any other.
	Languages string

	format Format
	// layout has the streams' IDs, order and codecs.
	layout  string
	streams []stream
}

// stream is a segment's picture, or one of its sounds.
type stream struct {
	picture bool
	// traits must be the same in two renditions. Streams of one codec list the same names.
	traits []trait
	// first and last are the earliest and the latest of its samples' presentation times, in seconds.
	// A stream without samples has no traits either.
	first, last float64
	samples     int

	width, height int
	// pixel is a pixel's width over its height.
	pixel float64
	// fresh is set if the first picture is a key frame, and no later one refers to anything before it.
	fresh bool
	legacy
}

type trait struct{ name, value string }

func (s *stream) add(name string, values ...any) {
	s.traits = append(s.traits, trait{name, fmt.Sprintln(values...)})
}

func (s *stream) noteSample(seconds float64) {
	if s.samples == 0 {
		s.first, s.last = seconds, seconds
	}
	s.first, s.last = min(s.first, seconds), max(s.last, seconds)
	s.samples++
}

// Describe reads the coding of a segment, which is not encrypted as a whole. Its error says, in
// words that can follow "the chunk", why the segment can't be compared with any other.
func Describe(b []byte, init Init) (Coding, error) {
	switch format := Sniff(b); {
	case format == MP4:
		return describeFragments(b, init)
	case format == TS && init.Format == "":
		return describePackets(b)
	case format == TS:
		return Coding{}, errors.New("is MPEG-TS with an init section")
	default:
		return Coding{Sound: format == PackedAudio}, fmt.Errorf("is %s", format)
	}
}

// StartsFresh reports whether a decoder can begin with the segment, whatever it had before.
func (c Coding) StartsFresh() bool {
	return !slices.ContainsFunc(c.streams, func(s stream) bool { return s.picture && s.samples > 0 && !s.fresh })
}

// Difference names the first thing that keeps the segment from taking the place of another
// rendition's, for which the player was set up. It gives "" if there is none. In the last segment,
// a stream may have ended already in one of the two.
func (c Coding) Difference(lead Coding, last bool) string {
	switch {
	case c.format != lead.format:
		return "container"
	case c.layout != lead.layout:
		return "codecs, or the IDs or order of streams"
	}
	for i, s := range c.streams {
		other := lead.streams[i]
		ended := s.samples == 0 || other.samples == 0
		if ended && !last && s.samples != other.samples {
			return "where picture or sound pauses"
		}
		if ended {
			continue
		}
		difference := s.difference(other, c.format)
		if difference != "" {
			return difference
		}
	}
	return ""
}

func (s stream) difference(lead stream, format Format) string {
	for i, t := range s.traits {
		if i >= len(lead.traits) || t != lead.traits[i] {
			return t.name
		}
	}
	apart := s.first - lead.first
	if format == TS {
		apart = math.Remainder(apart, TSWrap)
	}
	switch {
	case !s.picture && math.Abs(apart) > soundSlack:
		return "the sound's timestamps"
	case !s.picture:
		return ""
	case s.samples > 1 && lead.samples > 1 && !near(s.frameSeconds(), lead.frameSeconds(), rateSlack):
		return "frame rate"
	case math.Abs(apart) > pictureSlack:
		return "the picture's timestamps"
	}
	return s.shapeDifference(lead)
}

func (s stream) frameSeconds() float64 {
	return (s.last - s.first) / float64(s.samples-1)
}

func (s stream) shapeDifference(lead stream) string {
	if s.width == 0 || s.height == 0 { // Its codec's set-up is the lead's, byte for byte.
		return ""
	}
	const rounding = 2.0 // Sizes are even.
	slack := shapeSlack + rounding/float64(min(s.width, s.height))
	switch {
	case !near(s.pixel, lead.pixel, slack):
		return "pixel shape"
	case !near(s.aspect(), lead.aspect(), slack):
		return "aspect ratio"
	case s.width > lead.width || s.height > lead.height:
		return "picture size, which is larger for fewer bytes"
	}
	return ""
}

func (s stream) aspect() float64 { return s.pixel * float64(s.width) / float64(s.height) }

func near(a, b, share float64) bool { return math.Abs(a-b) <= share*max(a, b) }
