package publish

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/title"
)

// SyntheticMedia is the file, beside the playlist, that has all of a synthetic title's chunks.
const SyntheticMedia = "chunks.ts"

// Synthetic makes a one-track title of pseudo-random chunks, for drills and tests. The bytes
// depend on the name and the seed, and are made again whenever they are read.
func Synthetic(name string, seed uint64, chunks, chunkBytes int, chunkSeconds float64) (*Package, error) {
	return SyntheticLadder(name, seed, chunks, []int{chunkBytes}, chunkSeconds)
}

// SyntheticLadder is Synthetic with a track for each size of chunk, largest first.
func SyntheticLadder(name string, seed uint64, chunks int, chunkBytes []int, chunkSeconds float64) (*Package, error) {
	return SyntheticFilm(name, seed, chunks, chunkBytes, chunkSeconds, nil)
}

// A Reel is one rung of a film in fMP4.
type Reel struct {
	Init   []byte
	Chunks [][]byte
}

// fill begins a synthetic chunk with the reel's, and makes its other bytes a box that players skip.
func (r *Reel) fill(index int, into []byte) error {
	const boxHead = 8
	head := r.Chunks[index]
	if len(into) < len(head)+boxHead {
		return fmt.Errorf("a chunk of %d bytes is too small to be played: it needs %d", len(into), len(head)+boxHead)
	}
	rest := into[copy(into, head):]
	binary.BigEndian.PutUint32(rest, uint32(len(rest)))
	copy(rest[4:], "free")
	return nil
}

// SyntheticFilm is SyntheticLadder for a title that a real player can play, unless film is nil.
func SyntheticFilm(name string, seed uint64, chunks int, chunkBytes []int, chunkSeconds float64, film []Reel) (*Package, error) {
	if chunks > title.MaxChunks || slices.Max(chunkBytes) > title.MaxChunkBytes {
		return nil, fmt.Errorf("a title may have %d chunks of %d bytes at most", title.MaxChunks, title.MaxChunkBytes)
	}
	m := &title.Manifest{Name: name}
	top := []byte("#EXTM3U\n")
	for rung, size := range chunkBytes {
		var init []byte
		if film != nil {
			init = film[rung].Init
		}
		playlist := addSyntheticTrack(m, chunks, size, chunkSeconds, 1/float64(len(chunkBytes)), init)
		top = fmt.Appendf(top, "#EXT-X-STREAM-INF:BANDWIDTH=%.0f\n%s\n", math.Ceil(8*float64(size)/chunkSeconds), playlist)
	}
	m.Entry = m.Tracks[0].Playlist
	if len(chunkBytes) > 1 {
		m.Entry = "top.m3u8"
		m.Files = append(m.Files, title.File{Path: m.Entry, Parts: []title.Part{{Inline: top}}})
	}
	slices.SortFunc(m.Files, func(a, b title.File) int { return strings.Compare(a.Path, b.Path) })
	DeclareLadder(m)
	err := m.Validate()
	if err != nil {
		return nil, err
	}
	p := &Package{Manifest: m, read: func(track, index int, into []byte) error {
		_, err := rand.NewChaCha8(title.Sum(fmt.Appendf(nil, "%q %d %d", name, seed, track*chunks+index))).Read(into)
		if err != nil || film == nil {
			return err
		}
		return film[track].fill(index, into)
	}}
	return p, p.hash(context.Background(), nil, func(int, int, []byte) error { return nil })
}

// DeclareLadder makes one ladder of a title's renditions, unexamined. It is for stand-ins, whose
// bytes no player decodes, or which were made alike.
func DeclareLadder(m *title.Manifest) {
	renditions := m.Renditions()
	if len(renditions) < 2 {
		return
	}
	m.Findings = nil
	for _, r := range renditions {
		m.Findings = append(m.Findings, title.Finding{Track: r.Track, Lead: renditions[0].Track})
	}
}

// EndWithLastResort makes the smallest rung of a synthetic ladder its last resort.
func (p *Package) EndWithLastResort() {
	m, last := p.Manifest, len(p.Manifest.Tracks)-1
	for i := range last {
		m.Tracks[i].Share = 1 / float64(last)
	}
	m.Tracks[last].LastResortOf, m.Tracks[last].Share, m.Findings = new(0), 0, m.Findings[:last]
}

// addSyntheticTrack gives the path of the track's playlist. Each track but the first has a folder.
func addSyntheticTrack(m *title.Manifest, chunks, chunkBytes int, chunkSeconds, share float64, init []byte) string {
	position, folder := len(m.Tracks), ""
	if position > 0 {
		folder = fmt.Sprintf("%d/", position)
	}
	track := title.Track{Playlist: folder + "index.m3u8", Share: share}
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-PLAYLIST-TYPE:VOD\n", math.Ceil(chunkSeconds))
	if init != nil {
		text = append(text, "#EXT-X-MAP:URI=\"init.mp4\"\n"...)
		m.Files = append(m.Files, title.File{Path: folder + "init.mp4", Parts: []title.Part{{Inline: init}}})
	}
	var parts []title.Part
	for i := range chunks {
		track.Chunks = append(track.Chunks, title.Chunk{Size: int32(chunkBytes), Micros: uint32(math.Round(chunkSeconds * 1e6))})
		parts = append(parts, title.Part{Track: int32(position), Index: int32(i)})
		text = fmt.Appendf(text, "#EXTINF:%g,\n#EXT-X-BYTERANGE:%d", chunkSeconds, chunkBytes)
		if i == 0 {
			text = append(text, "@0"...)
		}
		text = append(text, "\n"+SyntheticMedia+"\n"...)
	}
	m.Tracks = append(m.Tracks, track)
	m.Files = append(m.Files,
		title.File{Path: folder + SyntheticMedia, Parts: parts},
		title.File{Path: track.Playlist, Parts: []title.Part{{Inline: append(text, "#EXT-X-ENDLIST\n"...)}}},
	)
	return track.Playlist
}
