// Package hls reads HLS playlists (RFC 8216) for what they refer to. It does no I/O. It changes
// a playlist's text only to respell what ExoPlayer would refuse, and to keep players from other servers.
package hls

import (
	"encoding/binary"
	"regexp"
	"slices"
	"time"
)

// Playlist is a multivariant playlist, which has Renditions, or a media playlist, which has Segments.
type Playlist struct {
	Path string
	Text []byte

	Segments   []Segment // without the gaps
	Renditions []Rendition
	Resources  []Resource
	// Alternatives are all that #EXT-X-MEDIA declares, also those that are inside a variant's own segments.
	Alternatives []Alternative

	// SideTrack marks I-frames or thumbnails, which ordinary playback doesn't fetch.
	SideTrack bool
	// Windowed marks a playlist that doesn't promise to begin at the stream's first segment.
	Windowed          bool
	HasTargetDuration bool
	// Duration includes the gaps.
	Duration time.Duration
	// Decimals is the most places to which a segment's duration is written.
	Decimals int

	// Flaw is the first fault that left the rest readable. A publisher refuses such a playlist,
	// and a reader of one that is already published makes the best of it.
	Flaw error

	variables map[string]string
}

// Ref is where a URI leads.
type Ref struct {
	URI   string // as written
	Path  string // from the package's root
	Query string
}

// Range is a stretch of a file.
type Range struct {
	Ref
	Offset int64
	Size   int64 // or WholeFile
}

// WholeFile is the Size of a Range that takes in all of its file.
const WholeFile = -1

// Segment is one entry of a media playlist.
type Segment struct {
	Range
	Start    time.Duration // the sum of the durations before it
	Micros   uint32
	Sequence uint64
	// Break is set if its timestamps need not follow on: it comes after a discontinuity or a gap.
	Break bool
	Key   Key
	Init  Init
}

// Init is the init section that a segment needs. Its Path is empty if there is none.
type Init struct {
	Range
	Key Key
}

// Key says how a segment is encrypted. The zero Key means that it isn't.
type Key struct {
	Method string
	// Ref has a Path only if the key itself is a file of the package.
	Ref
	// IV is 16 bytes, or empty where the segment's sequence number stands in.
	IV string
}

// IVFor gives the IV of the segment with the given sequence number (RFC 8216, 5.2).
func (k Key) IVFor(sequence uint64) []byte {
	if k.IV != "" {
		return []byte(k.IV)
	}
	return binary.BigEndian.AppendUint64(make([]byte, 8), sequence)
}

// Role is what a multivariant playlist uses a media playlist for.
type Role string

// The roles. Those of alternatives are spelled as in the TYPE attribute.
const (
	Variant   Role = "variant"
	Audio     Role = "AUDIO"
	Video     Role = "VIDEO"
	Subtitles Role = "SUBTITLES"
	Preview   Role = "preview" // I-frames or thumbnails
)

// Group names a set of alternatives, of which a player takes one.
type Group struct {
	Role Role
	ID   string
}

// Alternative is one member of a Group.
type Alternative struct {
	Group
	Language, Name string
	// Characteristics mark a spoken description of the picture, for one.
	Characteristics string
	IsDefault       bool
	// Path is empty for one that is inside a variant's own segments.
	Path string
}

// Rendition is a multivariant playlist's reference to a media playlist.
type Rendition struct {
	Ref
	Role Role
	// Groups are those that a variant uses, or the one that an alternative belongs to.
	Groups     []Group
	Bandwidth  string
	Codecs     string
	Resolution string
	VideoRange string
}

// HasSeparateSound reports whether a variant uses sound from another playlist.
func (p *Playlist) HasSeparateSound(variant Rendition) bool {
	return slices.ContainsFunc(p.Renditions, func(r Rendition) bool {
		return r.Role == Audio && slices.Contains(variant.Groups, r.Groups[0])
	})
}

// Use is what a player does with a Resource.
type Use int

// The uses.
const (
	Other     Use = iota
	KeyFile       // the key itself
	JSON          // session data, or a steering manifest
	Asset         // an interstitial
	AssetList     // JSON that lists interstitials
)

// Resource is a file of the package that a tag names, other than a rendition or an init section.
type Resource struct {
	Ref
	Use Use
	// Method is set for a KeyFile.
	Method string
}

var (
	pictureCodec = regexp.MustCompile(`(^|,)\s*(avc[13]|hvc1|hev1|dvh[1e]|dva[1v]|av01|vp0?[89]|vvc1|mp4v)`)
	soundCodec   = regexp.MustCompile(`(?i)(^|,)\s*(mp4a|[ae]c-[34]|opus|flac|alac|mp3|dts|mh[am]1)`)
)

// NamesPicture reports whether a variant's CODECS has a video codec.
func (r Rendition) NamesPicture() bool { return pictureCodec.MatchString(r.Codecs) }

// NamesSound reports whether a variant's CODECS has an audio codec.
func (r Rendition) NamesSound() bool { return soundCodec.MatchString(r.Codecs) }
