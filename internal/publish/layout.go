package publish

import (
	"cmp"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// Bytes that no segment covers (init segments, keys, indexes) travel in the manifest while they
// are small, since a view can't start without it. The rest become chunks of a spare track, which
// has no share of views and so is not worth placing.
const (
	maxInlinePart  = 64 << 10
	maxInlineBytes = 512 << 10
	spareChunk     = 3 << 20
	spareMicros    = 4e6
)

// layout accounts for every byte of every file that a package's playlists refer to.
type layout struct {
	*contents
	tracks []*hls.Playlist

	claims map[string][]claim
	parts  map[string][]title.Part

	spare  hls.Playlist
	inline int64
}

// claim says that a chunk covers a stretch of a file.
type claim struct {
	hls.Range
	part title.Part
}

func layOut(c *contents) (l *layout, err error) {
	l = &layout{contents: c, spare: hls.Playlist{SideTrack: true}, claims: map[string][]claim{}, parts: map[string][]title.Part{}}
	for _, side := range []bool{false, true} { // I-frames mostly point into the other tracks' chunks
		for _, p := range c.playlists {
			if p.SideTrack == side {
				l.add(p)
			}
		}
	}
	for _, p := range c.playlists {
		l.parts[p.Path] = []title.Part{{Inline: p.Text}}
	}
	for _, name := range slices.Sorted(maps.Keys(c.sizes)) {
		if l.parts[name] != nil {
			continue
		}
		l.parts[name], err = l.cover(name)
		if err != nil {
			return nil, err
		}
	}
	if len(l.spare.Segments) > 0 {
		l.tracks = append(l.tracks, &l.spare)
	}
	return l, nil
}

// defaultShares guesses that views are spread evenly over the variants, and over the alternatives
// of each group that a variant uses.
func defaultShares(top *hls.Playlist) map[string]float64 {
	shares := map[string]float64{top.Path: 1}
	members := map[hls.Group][]string{}
	variants := 0
	for _, r := range top.Renditions {
		if r.Role == hls.Variant {
			variants++
			continue
		}
		for _, group := range r.Groups {
			members[group] = append(members[group], r.Path)
		}
	}
	for _, r := range top.Renditions {
		if r.Role != hls.Variant {
			continue
		}
		shares[r.Path] += 1 / float64(variants)
		for _, group := range r.Groups {
			for _, member := range members[group] {
				shares[member] += 1 / float64(variants*len(members[group]))
			}
		}
	}
	return shares
}

// shares takes every view to play the interstitials too.
func (l *layout) shares() map[string]float64 {
	shares := map[string]float64{}
	for _, top := range l.tops {
		for name, share := range defaultShares(top) {
			shares[name] += share
		}
	}
	return shares
}

// add makes a track of a playlist, if it has bytes of its own.
func (l *layout) add(p *hls.Playlist) {
	if len(p.Segments) == 0 || p.SideTrack && len(l.claims[p.Segments[0].Path]) > 0 {
		return
	}
	for i, s := range p.Segments {
		l.claims[s.Path] = append(l.claims[s.Path], claim{s.Range, title.Part{Track: int32(len(l.tracks)), Index: int32(i)}})
	}
	l.tracks = append(l.tracks, p)
}

// cover lists the parts of a file. Where segments overlap, the first one wins.
func (l *layout) cover(name string) (parts []title.Part, err error) {
	claims := l.claims[name]
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.Offset, b.Offset) })
	var at int64
	for _, c := range claims {
		if c.Offset < at {
			continue
		}
		if parts, err = l.appendGap(parts, name, at, c.Offset); err != nil {
			return nil, err
		}
		parts, at = append(parts, c.part), c.Offset+c.Size
	}
	return l.appendGap(parts, name, at, l.sizes[name])
}

func (l *layout) appendGap(parts []title.Part, name string, from, to int64) ([]title.Part, error) {
	if n := to - from; n > 0 && n <= maxInlinePart && l.inline+n <= maxInlineBytes {
		l.inline += n
		b := make([]byte, n)
		return append(parts, title.Part{Inline: b}), l.dir.readAt(name, from, b)
	}
	for ; from < to; from += spareChunk {
		parts = append(parts, title.Part{Track: int32(len(l.tracks)), Index: int32(len(l.spare.Segments))})
		stretch := hls.Range{Ref: hls.Ref{Path: name}, Offset: from, Size: min(spareChunk, to-from)}
		l.spare.Segments = append(l.spare.Segments, hls.Segment{Range: stretch, Micros: spareMicros})
	}
	return parts, nil
}

// manifest gives the draft, without its hashes.
func (l *layout) manifest(name, entry string) *title.Manifest {
	m := &title.Manifest{Name: name, Entry: entry}
	shares := l.shares()
	for _, p := range l.tracks {
		t := title.Track{Playlist: p.Path, Share: min(1, shares[p.Path])}
		for _, s := range p.Segments {
			t.Chunks = append(t.Chunks, title.Chunk{Size: int32(s.Size), Micros: s.Micros})
		}
		m.Tracks = append(m.Tracks, t)
	}
	for _, path := range slices.Sorted(maps.Keys(l.parts)) {
		m.Files = append(m.Files, title.File{Path: path, Parts: l.parts[path]})
	}
	return m
}
