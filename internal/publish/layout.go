package publish

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/title"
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
	dir    folder
	tracks []*playlist
	shares map[string]float64

	sizes  map[string]int64
	claims map[string][]claim
	parts  map[string][]title.Part

	spare  playlist
	inline int64
}

// claim says that a chunk covers a stretch of a file.
type claim struct {
	segment
	part title.Part
}

func layOut(dir folder, entry string) (*layout, error) {
	l := &layout{
		dir: dir, spare: playlist{sideTrack: true},
		sizes: map[string]int64{}, claims: map[string][]claim{}, parts: map[string][]title.Part{},
	}
	playlists, err := l.readPlaylists(entry)
	if err != nil {
		return nil, err
	}
	for _, side := range []bool{false, true} { // I-frames mostly point into the other tracks' chunks
		for _, p := range playlists {
			if p.sideTrack == side {
				if err := l.add(p); err != nil {
					return nil, fmt.Errorf("%s: %w", p.path, err)
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(l.sizes)) {
		if l.parts[name], err = l.cover(name); err != nil {
			return nil, err
		}
	}
	for _, p := range playlists {
		l.parts[p.path] = []title.Part{{Inline: p.text}}
	}
	if len(l.spare.segments) > 0 {
		l.tracks = append(l.tracks, &l.spare)
	}
	return l, nil
}

func (l *layout) readPlaylists(entry string) ([]*playlist, error) {
	top, err := l.dir.playlist(entry)
	if err != nil {
		return nil, err
	}
	l.shares = defaultShares(top)
	playlists := []*playlist{top}
	for _, r := range top.renditions {
		if slices.ContainsFunc(playlists[1:], func(p *playlist) bool { return p.path == r.path }) {
			continue
		}
		p, err := l.dir.playlist(r.path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", entry, err)
		}
		if len(p.renditions) > 0 {
			return nil, fmt.Errorf("%s: %s lists playlists, where segments are expected", entry, r.path)
		}
		playlists = append(playlists, p)
	}
	return playlists, nil
}

// defaultShares guesses that views are spread evenly over the variants, and over the alternatives
// of each group that a variant uses.
func defaultShares(top *playlist) map[string]float64 {
	shares, members, variants := map[string]float64{top.path: 1}, map[string][]string{}, 0
	for _, r := range top.renditions {
		if r.variant {
			variants++
			continue
		}
		for _, group := range r.groups {
			members[group] = append(members[group], r.path)
		}
	}
	for _, r := range top.renditions {
		if !r.variant {
			continue
		}
		shares[r.path] += 1 / float64(variants)
		for _, group := range r.groups {
			for _, member := range members[group] {
				shares[member] += 1 / float64(variants*len(members[group]))
			}
		}
	}
	return shares
}

func (l *layout) size(name string) (size int64, err error) {
	size, known := l.sizes[name]
	if !known {
		size, err = l.dir.size(name)
		l.sizes[name] = size
	}
	if err == nil && size == 0 {
		err = fmt.Errorf("%s is empty", name)
	}
	return size, err
}

// add checks that a playlist's files are there, and makes a track of it if it has bytes of its own.
func (l *layout) add(p *playlist) error {
	for _, name := range p.files {
		if _, err := l.size(name); err != nil {
			return err
		}
	}
	for i := range p.segments {
		s := &p.segments[i]
		size, err := l.size(s.path)
		if err != nil {
			return err
		}
		if s.size == wholeFile {
			s.size = size
		}
		if s.offset+s.size > size {
			return fmt.Errorf("%s is cut short: it has %d bytes, and a segment ends at %d", s.path, size, s.offset+s.size)
		}
		if s.size == 0 || s.size > title.MaxChunkBytes {
			return fmt.Errorf("a segment in %s has %d bytes, and must have 1 to %d", s.path, s.size, title.MaxChunkBytes)
		}
	}
	if len(p.segments) == 0 || p.sideTrack && len(l.claims[p.segments[0].path]) > 0 {
		return nil
	}
	for i, s := range p.segments {
		l.claims[s.path] = append(l.claims[s.path], claim{s, title.Part{Track: int32(len(l.tracks)), Index: int32(i)}})
	}
	l.tracks = append(l.tracks, p)
	return nil
}

// cover lists the parts of a file. Where segments overlap, the first one wins.
func (l *layout) cover(name string) (parts []title.Part, err error) {
	claims := l.claims[name]
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.offset, b.offset) })
	var at int64
	for _, c := range claims {
		if c.offset < at {
			continue
		}
		if parts, err = l.appendGap(parts, name, at, c.offset); err != nil {
			return nil, err
		}
		parts, at = append(parts, c.part), c.offset+c.size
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
		parts = append(parts, title.Part{Track: int32(len(l.tracks)), Index: int32(len(l.spare.segments))})
		l.spare.segments = append(l.spare.segments, segment{path: name, offset: from, size: min(spareChunk, to-from), micros: spareMicros})
	}
	return parts, nil
}

// manifest gives the draft, without its hashes.
func (l *layout) manifest(name, entry string) *title.Manifest {
	m := &title.Manifest{Name: name, Entry: entry}
	for _, p := range l.tracks {
		t := title.Track{Playlist: p.path, Share: min(1, l.shares[p.path])}
		for _, s := range p.segments {
			t.Chunks = append(t.Chunks, title.Chunk{Size: int32(s.size), Micros: s.micros})
		}
		m.Tracks = append(m.Tracks, t)
	}
	for _, path := range slices.Sorted(maps.Keys(l.parts)) {
		m.Files = append(m.Files, title.File{Path: path, Parts: l.parts[path]})
	}
	return m
}
