package title

import (
	"cmp"
	"encoding/binary"
	"path"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/hls"
)

// alignSlack covers durations that packagers round differently, and is about one frame.
const alignSlack = 45 * time.Millisecond

// Ladder is video renditions with the same chunk times, largest first: chunk i of each rung is the
// same stretch of the film.
type Ladder []Rung

// Rung is one video rendition.
type Rung struct {
	// Track is a position in Manifest.Tracks.
	Track    int    `json:"-"`
	Playlist string `json:"playlist"`
	Bytes    int64  `json:"bytes"`
	// Resolution is as the package declares it, and may be empty.
	Resolution string `json:"resolution,omitempty"`
	// Mix is the position in the ladder of the first rung that this one can be mixed with. Under
	// one rung's playlist, a player may be given any chunk from any rung with the same Mix.
	Mix int `json:"mix"`
	// Coding is the position of the first rung that has the same kinds of picture and sound in its chunks.
	Coding int `json:"-"`
	// Obstacle says why Mix is not 0.
	Obstacle Obstacle `json:"obstacle,omitempty"`
}

// Obstacle is what two rungs differ in, so that their chunks can't be mixed in one stream.
type Obstacle string

// The obstacles. A rung that has several shows the first.
const (
	OtherCodecs     Obstacle = "codecs"     // or dynamic range, or whether the sound is in the chunks
	OtherEncryption Obstacle = "encryption" // method, key or IV
	OtherInit       Obstacle = "init section"
)

// Ladders sorts the title's video renditions by their chunk times. There are several ladders only
// if the renditions are not aligned, and the first has the largest rendition. A title with one
// rendition has one ladder of one rung. It parses the title's playlists: keep the result.
func (m *Manifest) Ladders() []Ladder {
	var aligned [][]rendition
	for _, r := range m.videoRenditions() {
		at := slices.IndexFunc(aligned, func(set []rendition) bool { return sameTimes(set[0].media, r.media) })
		if at < 0 {
			at = len(aligned)
			aligned = append(aligned, nil)
		}
		aligned[at] = append(aligned[at], r)
	}
	ladders := make([]Ladder, len(aligned))
	for i, set := range aligned {
		for _, r := range set {
			r.Mix = slices.IndexFunc(set, func(other rendition) bool { return other.decoding == r.decoding })
			r.Coding = slices.IndexFunc(set, func(other rendition) bool { return r.decoding.obstacle(other.decoding) != OtherCodecs })
			r.Obstacle = r.decoding.obstacle(set[0].decoding)
			ladders[i] = append(ladders[i], r.Rung)
		}
	}
	return ladders
}

type rendition struct {
	Rung
	media    *hls.Playlist
	decoding decoding
}

// decoding is all that a player takes from a playlist to make sense of its chunks.
type decoding struct {
	codecs        string
	separateSound bool
	keys, inits   Hash
}

func (d decoding) obstacle(other decoding) Obstacle {
	switch {
	case d.codecs != other.codecs || d.separateSound != other.separateSound:
		return OtherCodecs
	case d.keys != other.keys:
		return OtherEncryption
	case d.inits != other.inits:
		return OtherInit
	}
	return ""
}

// videoRenditions lists the entry playlist's variants that have a picture, largest first.
func (m *Manifest) videoRenditions() (found []rendition) {
	top := m.Playlist(m.Entry)
	if top == nil {
		return nil
	}
	variants := top.Renditions
	if len(variants) == 0 {
		variants = []hls.Rendition{{Ref: hls.Ref{Path: m.Entry}, Role: hls.Variant}}
	}
	for _, v := range variants {
		track := slices.IndexFunc(m.Tracks, func(t Track) bool { return t.Playlist == v.Path })
		repeated := slices.ContainsFunc(found, func(r rendition) bool { return r.Track == track })
		if v.Role != hls.Variant || track < 0 || repeated {
			continue
		}
		media := m.Playlist(v.Path)
		if media == nil || len(media.Segments) != len(m.Tracks[track].Chunks) || isSoundAlone(top, v, media) {
			continue
		}
		d := decoding{codecs: codecFamilies(v), separateSound: top.HasSeparateSound(v)}
		d.keys, d.inits = m.keysAndInits(media)
		found = append(found, rendition{Rung{Track: track, Playlist: v.Path, Bytes: m.Tracks[track].Bytes(), Resolution: v.Resolution}, media, d})
	}
	slices.SortStableFunc(found, func(a, b rendition) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return found
}

// Playlist parses one of the package's playlists. It gives nil for one that can't be read.
func (m *Manifest) Playlist(name string) *hls.Playlist {
	text, inline := m.Inline(hls.Range{Ref: hls.Ref{Path: name}, Size: hls.WholeFile})
	p, err := hls.Parse(name, text)
	if !inline || err != nil {
		return nil
	}
	return p
}

var soundExtensions = []string{".aac", ".ac3", ".ec3", ".m4a", ".mp3"}

func isSoundAlone(top *hls.Playlist, v hls.Rendition, media *hls.Playlist) bool {
	if v.NamesPicture() || v.Resolution != "" {
		return false
	}
	alsoAnAlternative := slices.ContainsFunc(top.Renditions, func(r hls.Rendition) bool { return r.Role == hls.Audio && r.Path == v.Path })
	return v.NamesSound() || alsoAnAlternative || slices.Contains(soundExtensions, strings.ToLower(path.Ext(media.Segments[0].Path)))
}

// codecFamilies drops the profiles and levels of H.264, since a stream restates them at each key
// frame, and HEVC's levels. Sound is compared whole.
func codecFamilies(v hls.Rendition) string {
	var families []string
	for codec := range strings.SplitSeq(strings.ToLower(v.Codecs), ",") {
		parts := strings.Split(strings.TrimSpace(codec), ".")
		switch parts[0] {
		case "avc1", "avc3":
			parts = parts[:1]
		case "hvc1", "hev1":
			parts = parts[:min(2, len(parts))]
		}
		families = append(families, strings.Join(parts, "."))
	}
	slices.Sort(families)
	return strings.Join(families, ",") + " " + cmp.Or(v.VideoRange, "SDR")
}

func sameTimes(a, b *hls.Playlist) bool {
	// The last chunk may end a few frames sooner in one rendition.
	const endSlack = 10 * alignSlack
	return (a.Duration-b.Duration).Abs() <= endSlack && slices.EqualFunc(a.Segments, b.Segments, func(x, y hls.Segment) bool {
		return (x.Start-y.Start).Abs() <= alignSlack && x.Break == y.Break
	})
}

// keysAndInits hashes how each chunk is encrypted, and the init section of each.
func (m *Manifest) keysAndInits(media *hls.Playlist) (keys, inits Hash) {
	known := map[hls.Range]Hash{}
	appendIdentity := func(b []byte, r hls.Range) []byte {
		sum, seen := known[r]
		if !seen {
			sum = m.identity(r)
			known[r] = sum
		}
		return append(b, sum[:]...)
	}
	appendKey := func(b []byte, key hls.Key, sequence uint64) []byte {
		if key.Method == "" {
			return append(b, 0)
		}
		b = append(b, key.Method...)
		b = append(b, key.IVFor(sequence)...)
		return appendIdentity(b, hls.Range{Ref: key.Ref, Size: hls.WholeFile})
	}
	var keyList, initList []byte
	for _, s := range media.Segments {
		keyList = appendKey(keyList, s.Key, s.Sequence)
		initList = appendKey(initList, s.Init.Key, 0)
		initList = appendIdentity(initList, s.Init.Range)
	}
	return Sum(keyList), Sum(initList)
}

// identity hashes a stretch of a file if the manifest holds its bytes, and otherwise where it is.
func (m *Manifest) identity(r hls.Range) Hash {
	if b, inline := m.Inline(r); inline {
		return Sum(b)
	}
	where := binary.BigEndian.AppendUint64([]byte(cmp.Or(r.Path, r.URI)), uint64(r.Offset))
	return Sum(binary.BigEndian.AppendUint64(where, uint64(r.Size)))
}

// Inline gives a stretch of a file, if one inline part holds all of it.
func (m *Manifest) Inline(r hls.Range) (b []byte, inline bool) {
	file := m.File(r.Path)
	if file == nil || r.Size == hls.WholeFile && len(file.Parts) != 1 {
		return nil, false
	}
	offset := r.Offset
	for _, part := range file.Parts {
		size := m.PartSize(part)
		if offset >= size {
			offset -= size
			continue
		}
		if r.Size == hls.WholeFile {
			r.Size = size
		}
		if offset+r.Size > int64(len(part.Inline)) {
			break
		}
		return part.Inline[offset:][:r.Size], true
	}
	return nil, false
}
