// Package display says what a player can show: the size of its screen, and the codecs that it decodes well.
package display

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Size is that of a picture or a screen, in pixels. The zero Size is unknown, and as a screen's it limits nothing.
type Size struct {
	Width  int `cbor:"1,keyasint"`
	Height int `cbor:"2,keyasint"`
}

// ParseSize reads the form 1280x720. Its error says what a size is.
func ParseSize(text string) (Size, error) {
	const longestSide = 1 << 15
	side := func(text string) int {
		n, err := strconv.ParseUint(text, 10, 16)
		if err != nil || n > longestSide {
			return 0
		}
		return int(n)
	}
	width, height, _ := strings.Cut(text, "x")
	s := Size{side(width), side(height)}
	if s.Area() == 0 {
		return Size{}, errors.New("a width and a height in pixels, such as 1280x720")
	}
	return s, nil
}

// SizeOf reads a playlist's RESOLUTION, which may be missing.
func SizeOf(resolution string) Size {
	s, _ := ParseSize(resolution) // It is then unknown.
	return s
}

// Area is 0 for an unknown size.
func (s Size) Area() int { return s.Width * s.Height }

// Long gives the longer side.
func (s Size) Long() int { return max(s.Width, s.Height) }

func (s Size) short() int { return min(s.Width, s.Height) }

// Within gives the part of a screen that another has too, however each is turned.
func (s Size) Within(limit Size) Size {
	switch {
	case limit.Area() == 0:
		return s
	case s.Area() == 0:
		return limit
	}
	return Size{min(s.Long(), limit.Long()), min(s.short(), limit.short())}
}

// Around gives the least screen that has room for both.
func (s Size) Around(other Size) Size {
	return Size{max(s.Long(), other.Long()), max(s.short(), other.short())}
}

// stretch is how much a picture may be enlarged and still count as filling a screen. So 1280x720 fills 1366x768, where
// the next rung would take twice the bytes for a seventh more pixels.
const stretch = 1.125

// Fills reports a picture that has all the detail that a screen can show of it. That holds however the screen is turned, so
// neither turning it nor going to full screen calls for chunks other than those that have been read ahead.
func (s Size) Fills(screen Size) bool {
	reaches := func(own, screens int) bool { return stretch*float64(own) >= float64(screens) }
	return screen.Area() > 0 && (reaches(s.Long(), screen.Long()) || reaches(s.short(), screen.short()))
}

// Exceeds reports a picture that looks no better on a screen than a smaller one among the others.
func (s Size) Exceeds(screen Size, others []Size) bool {
	return slices.ContainsFunc(others, func(other Size) bool { return other.Area() < s.Area() && other.Fills(screen) })
}

// A Codec is a kind of decoder. It is empty for a picture that no player can vouch for by such a name.
type Codec string

// Codecs lists them. All have 4:2:0, and 8 bits unless they say 10.
var Codecs = []Codec{"h264", "hevc", "hevc-10", "vp9", "vp9-10", "av1", "av1-10"}

// spellings are those that browsers take (RFC 6381, ISO 14496-15 annex E, and the bindings of VP9 and AV1). They pass over any other.
var spellings = map[Codec]*regexp.Regexp{
	"h264":    regexp.MustCompile(`^avc[13]\.((42|4[dD]|64)[[:xdigit:]]{4}|(66|77)\.\d+)$`),
	"hevc":    hevcSpelling("1"),
	"hevc-10": hevcSpelling("2"),
	"vp9":     vp9Spelling("00", "08"),
	"vp9-10":  vp9Spelling("02", "10"),
	"av1":     av1Spelling("08"),
	"av1-10":  av1Spelling("10"),
}

func hevcSpelling(profile string) *regexp.Regexp {
	return regexp.MustCompile(`^(hvc1|hev1)\.` + profile + `\.[[:xdigit:]]{1,8}\.[LH]\d{1,3}(\.[[:xdigit:]]{1,2}){0,6}$`)
}

func vp9Spelling(profile, depth string) *regexp.Regexp {
	return regexp.MustCompile(`^vp09\.` + profile + `\.[1-6][0-2]\.` + depth + `(\.\d\d){0,5}$`)
}

func av1Spelling(depth string) *regexp.Regexp {
	return regexp.MustCompile(`^av01\.0\.(0[0-7]M|(0[89]|1\d|2[0-3])[MH])\.` + depth + `(\.[01]\.11[0-2](\.\d\d){3}\.[01])?$`)
}

// CodecOf reads a playlist's CODECS (RFC 6381).
func CodecOf(declared string) Codec {
	for name := range strings.SplitSeq(strings.ToLower(declared), ",") {
		parts := append(strings.Split(strings.TrimSpace(name), "."), "", "", "")
		switch kind, profile, depth := parts[0], parts[1], parts[3]; kind {
		case "avc1", "avc3":
			return map[string]Codec{"42": "h264", "4d": "h264", "64": "h264", "66": "h264", "77": "h264"}[profile[:min(len(profile), 2)]]
		case "hvc1", "hev1":
			return map[string]Codec{"1": "hevc", "2": "hevc-10"}[profile]
		case "vp09":
			return map[string]Codec{"00.08": "vp9", "02.10": "vp9-10"}[profile+"."+depth]
		case "av01":
			return map[string]Codec{"0.08": "av1", "0.10": "av1-10"}[profile+"."+depth]
		}
	}
	return ""
}

// IsMisspelt reports CODECS that name a Codec in a way that browsers don't take.
func IsMisspelt(declared string) bool {
	spelling, known := spellings[CodecOf(declared)]
	return known && !slices.ContainsFunc(strings.Split(declared, ","), func(name string) bool { return spelling.MatchString(strings.TrimSpace(name)) })
}

// Family is the same for codecs between which a player may change in mid-film.
func (c Codec) Family() string { return strings.TrimSuffix(string(c), "-10") }

// A Player is what one has said of itself. The zero Player has said nothing.
type Player struct {
	// Screen is its whole screen, in the device's own pixels.
	Screen Size `cbor:"1,keyasint"`
	// Codecs are those that it decodes well at that size.
	Codecs []Codec `cbor:"2,keyasint,omitempty"`
}

// ParsePlayer takes a size and a list with commas, either of which may be empty. It passes over a codec that it doesn't know.
func ParsePlayer(screen, codecs string) (p Player, err error) {
	if screen != "" {
		p.Screen, err = ParseSize(screen)
	}
	if err != nil {
		return p, fmt.Errorf("a screen is %w, not %.40q", err, screen)
	}
	named := strings.Split(codecs, ",")
	for _, c := range Codecs {
		if slices.Contains(named, string(c)) {
			p.Codecs = append(p.Codecs, c)
		}
	}
	return p, nil
}
