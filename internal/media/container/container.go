// Package container looks inside the segments of an HLS package: MPEG-TS, fragmented MP4, packed
// audio, WebVTT and thumbnails. It reads framing and timestamps, and decodes no picture or sound.
package container

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
)

// Format names a container, in words for a message.
type Format string

// The formats.
const (
	Unknown     Format = "in no known format"
	TS          Format = "MPEG-TS"
	MP4         Format = "MP4"
	PackedAudio Format = "packed audio"
	WebVTT      Format = "WebVTT"
	Image       Format = "an image"
)

// Facts is what a segment shows of itself.
type Facts struct {
	Format         Format
	Picture, Sound bool
	// MayBeSound is set if it is in no known format, and begins as MP3 or AC-3 does without a tag.
	MayBeSound bool

	// Start is the first timestamp in seconds, if HasStart.
	Start    float64
	HasStart bool
	// Seconds is how long the longest stream plays, or 0 if that can't be told.
	Seconds float64

	// HasOtherKey is set if a fragment names a key that its init section does not.
	HasOtherKey bool

	// firstCount and lastCount are the continuity counters of each MPEG-TS stream.
	firstCount, lastCount map[uint16]byte
}

// Inspect checks a segment, which is not encrypted as a whole, against its init section.
// It passes a container that it doesn't know.
func Inspect(b []byte, init Init) (Facts, error) {
	format := Sniff(b)
	if err := CheckNotPlaceholder(b); err != nil {
		return Facts{}, err
	}
	switch {
	case format == MP4:
		return inspectFragments(b, init)
	case init.Format == MP4:
		return Facts{}, errors.New("it is " + string(format) + ", and its init section is MP4")
	case format == TS:
		return inspectPackets(b)
	case format == PackedAudio:
		facts, err := inspectPackedAudio(b)
		if err == nil && soundHasHole(afterTags(b)) {
			err = errHole
		}
		return facts, err
	case format == WebVTT || init.Format == WebVTT:
		return Facts{Format: WebVTT}, checkCues(b)
	}
	return Facts{Format: format, MayBeSound: format == Unknown && hasSoundSync(b)}, nil
}

// Sniff tells the container from the first bytes.
func Sniff(b []byte) Format {
	switch {
	case looksLikePackets(b):
		return TS
	case len(b) >= boxHead && slices.Contains(leadingBoxes, string(b[4:boxHead])):
		return MP4
	case looksLikePackedAudio(b):
		return PackedAudio
	case webVTTHeader.Match(head(b)):
		return WebVTT
	case bytes.HasPrefix(b, jpegStart) || bytes.HasPrefix(b, pngStart):
		return Image
	}
	return Unknown
}

// OfExtension gives the format that a file's extension, such as ".ts", stands for.
func OfExtension(extension string) Format {
	switch strings.ToLower(extension) {
	case ".ts", ".tsv", ".tsa", ".mts", ".m2ts", ".mpegts":
		return TS
	case ".mp4", ".m4s", ".m4v", ".m4a", ".m4f", ".mp4v", ".mp4a", ".fmp4", ".cmfv", ".cmfa", ".cmft":
		return MP4
	case ".aac", ".mp3", ".ac3", ".ec3", ".eac3":
		return PackedAudio
	}
	return Unknown
}

// Wrapping names what a transfer has left a segment packed in, or gives "".
func Wrapping(b []byte) string {
	const decoded = 4 * tsPacket // enough for Sniff
	if bytes.HasPrefix(b, []byte("\x1f\x8b\x08")) {
		return "gzip"
	}
	inner, _ := io.ReadAll(io.LimitReader(base64.NewDecoder(base64.StdEncoding, bytes.NewReader(b)), decoded))
	if Sniff(b) == Unknown && Sniff(inner) != Unknown {
		return "base64"
	}
	return ""
}

// HeadBytes is as much of a file as a signature in text needs.
const HeadBytes = 256

func head(b []byte) []byte { return b[:min(len(b), HeadBytes)] }

var placeholders = []struct {
	start *regexp.Regexp
	cause string
}{
	{regexp.MustCompile(`(?i)^\x{feff}?\s*(<(!doctype|!--|html|head|body|title|script|h1|\?xml|error)|HTTP/[12])`), "it is a web page, such as a failed download leaves"},
	{regexp.MustCompile(`^\x{feff}?\s*\{\s*"[\w-]+"\s*:`), "it is JSON, such as a failed download leaves"},
	{regexp.MustCompile(`^version https://git-lfs`), "it is a Git LFS pointer, and not the file itself"},
	{regexp.MustCompile(`^#EXTM3U`), "it is a playlist"},
}

// CheckNotPlaceholder catches what a failed copy or download leaves in place of media.
func CheckNotPlaceholder(b []byte) error {
	if allZeros(b) {
		return errors.New("it is all zeros")
	}
	for _, p := range placeholders {
		if p.start.Match(head(b)) {
			return errors.New(p.cause)
		}
	}
	return nil
}

func allZeros(b []byte) bool {
	return !slices.ContainsFunc(b, func(c byte) bool { return c != 0 })
}

var (
	jpegStart = []byte("\xff\xd8\xff")
	jpegEnd   = []byte("\xff\xd9")
	pngStart  = []byte("\x89PNG\r\n")
	pngEnd    = []byte("IEND")
)

// InspectPreview checks an I-frame or a thumbnail. An I-frame's range may end anywhere, so only
// its beginning counts.
func InspectPreview(b []byte) (Facts, error) {
	facts := Facts{Format: Sniff(b)}
	if len(b)%tsPacket == 0 && checkSync(b) == nil { // too few packets for Sniff
		facts.Format = TS
	}
	jpegIsShort := bytes.HasPrefix(b, jpegStart) && !bytes.Contains(b, jpegEnd)
	pngIsShort := bytes.HasPrefix(b, pngStart) && !bytes.Contains(b, pngEnd)
	if jpegIsShort || pngIsShort {
		return facts, errors.New("the image is cut short")
	}
	return facts, CheckNotPlaceholder(b)
}
