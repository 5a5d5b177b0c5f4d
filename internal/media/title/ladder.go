package title

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
)

// Ladder is video renditions, largest first, of which a player may be given any for any chunk. The
// planner places a ladder's rungs together, and a tablet offers them as one variant.
type Ladder []Rung

// Rung is one video rendition.
type Rung struct {
	// Track is a position in Manifest.Tracks.
	Track    int    `json:"-"`
	Playlist string `json:"playlist"`
	Bytes    int64  `json:"bytes"`
	// Resolution is as the package declares it, and may be empty.
	Resolution string `json:"resolution,omitempty"`
	// Obstacle is that of its Finding.
	Obstacle string `json:"obstacle,omitempty"`
	// LastResort is set only for the last rung of a ladder.
	LastResort bool `json:"last_resort,omitempty"`
}

// Finding is what reading all of a rendition's chunks has shown. Package mix makes them.
type Finding struct {
	// Track and Lead are positions in Manifest.Tracks. Lead is the largest rung of its ladder, or NoPicture.
	Track int `cbor:"1,keyasint"`
	Lead  int `cbor:"2,keyasint"`
	// Obstacle says, for an operator, why it is not mixed with the title's largest rendition, or with any.
	Obstacle string `cbor:"3,keyasint,omitempty"`
	// NoCaptions is set if every chunk was searched for closed captions, and none has any.
	NoCaptions bool `cbor:"4,keyasint,omitempty"`
	// Languages are those that its chunks of MPEG-TS name, and are only for comparing. They are left out where they
	// can't be read, in a title with one ladder, and by earlier releases.
	Languages string `cbor:"5,keyasint,omitempty"`
	// Sounds has the tracks of each separate sound that is alike in several groups, largest first. Only the
	// first finding has any, and none of an earlier release.
	Sounds [][]int `cbor:"6,keyasint,omitempty"`
	// ProtectedLead takes the place of Lead in a ladder under common encryption. Lead is then the rendition itself,
	// since a release that doesn't know this field would spoil such chunks by mixing them.
	ProtectedLead *int `cbor:"7,keyasint,omitempty"`
	// AV1 marks a rendition whose sequence headers were compared. Earlier releases mixed only those of one size.
	AV1 bool `cbor:"8,keyasint,omitempty"`
	// SpoiltLastResort is set if its last resort may have been made from chunks that don't decode by themselves. That is not played.
	SpoiltLastResort bool `cbor:"9,keyasint,omitempty"`
}

// Largest gives the largest rung of the rendition's ladder, or NoPicture.
func (f Finding) Largest() int {
	if f.ProtectedLead != nil {
		return *f.ProtectedLead
	}
	return f.Lead
}

// NoPicture is the Lead of a variant that has turned out to be sound alone.
const NoPicture = -1

// Ladders sorts the title's video renditions into ladders, of which the first has the largest
// rendition. One that has not been found to mix with another is a ladder of one rung. It parses
// playlists: keep the result.
func (m *Manifest) Ladders() (ladders []Ladder) {
	top := m.Playlist(m.Entry)
	if top == nil {
		return nil
	}
	findings := m.Findings
	if len(findings) == 0 {
		for _, r := range m.Renditions() {
			findings = append(findings, Finding{Track: r.Track, Lead: r.Track})
		}
	}
	for _, f := range findings {
		t := &m.Tracks[f.Track]
		rung := Rung{Track: f.Track, Playlist: t.Playlist, Bytes: t.Bytes(), Obstacle: f.Obstacle}
		listed := slices.IndexFunc(top.Renditions, func(r hls.Rendition) bool { return r.Role == hls.Variant && r.Path == t.Playlist })
		if listed >= 0 {
			rung.Resolution = top.Renditions[listed].Resolution
		}
		at := slices.IndexFunc(ladders, func(l Ladder) bool { return l[0].Track == f.Largest() })
		if at >= 0 {
			ladders[at] = append(ladders[at], rung)
		} else if f.Largest() != NoPicture {
			ladders = append(ladders, Ladder{rung})
		}
	}
	for i := range ladders {
		ladders[i] = m.WithLastResort(ladders[i])
	}
	return ladders
}

// WithLastResort ends a ladder with its last resort, if it has one.
func (m *Manifest) WithLastResort(l Ladder) Ladder {
	if slices.ContainsFunc(m.Findings, func(f Finding) bool { return f.Track == l[0].Track && f.SpoiltLastResort }) {
		return l
	}
	for i := range m.Tracks {
		if t := &m.Tracks[i]; t.LastResortOf != nil && *t.LastResortOf == l[0].Track {
			return append(l, Rung{Track: i, Playlist: t.Playlist, Bytes: t.Bytes(), LastResort: true})
		}
	}
	return l
}

// Rendition is a variant that may have a picture, as far as the playlists tell.
type Rendition struct {
	// Track is a position in Manifest.Tracks.
	Track int
	// Listing is its first entry in the entry playlist.
	Listing hls.Rendition
	Media   *hls.Playlist
}

// Renditions lists the entry playlist's variants that may have a picture, largest first.
func (m *Manifest) Renditions() (found []Rendition) {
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
		repeated := slices.ContainsFunc(found, func(r Rendition) bool { return r.Track == track })
		if v.Role != hls.Variant || track < 0 || repeated || m.Tracks[track].LastResortOf != nil {
			continue
		}
		media := m.Playlist(v.Path)
		if media == nil || len(media.Segments) != len(m.Tracks[track].Chunks) || isSoundAlone(top, v, media) {
			continue
		}
		found = append(found, Rendition{track, v, media})
	}
	slices.SortStableFunc(found, func(a, b Rendition) int { return cmp.Compare(m.Tracks[b.Track].Bytes(), m.Tracks[a.Track].Bytes()) })
	return found
}

// Playlist parses one of the package's playlists. It gives nil for one that can't be read.
func (m *Manifest) Playlist(name string) *hls.Playlist {
	text, inline := m.Inline(hls.Range{Ref: hls.Ref{Path: name}, Size: hls.WholeFile})
	var top *hls.Playlist
	if name != m.Entry && bytes.Contains(text, []byte("IMPORT=")) {
		top = m.Playlist(m.Entry)
	}
	p, err := hls.ParseUnder(top, name, text)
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
