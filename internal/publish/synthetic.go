package publish

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/title"
)

// SyntheticMedia is the file, beside the playlist, that has all of a synthetic title's chunks.
const SyntheticMedia = "chunks.ts"

// Synthetic makes a one-track title of pseudo-random chunks, for drills and tests. The bytes
// depend on the name and the seed, and are made again whenever they are read.
func Synthetic(name string, seed uint64, chunks, chunkBytes int, chunkSeconds float64) (*Package, error) {
	const entry = "index.m3u8"
	if chunks > title.MaxChunks || chunkBytes > title.MaxChunkBytes {
		return nil, fmt.Errorf("a title may have %d chunks of %d bytes at most", title.MaxChunks, title.MaxChunkBytes)
	}
	track := title.Track{Playlist: entry, Share: 1}
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-PLAYLIST-TYPE:VOD\n", math.Ceil(chunkSeconds))
	var parts []title.Part
	for i := range chunks {
		track.Chunks = append(track.Chunks, title.Chunk{Size: int32(chunkBytes), Micros: uint32(math.Round(chunkSeconds * 1e6))})
		parts = append(parts, title.Part{Index: int32(i)})
		text = fmt.Appendf(text, "#EXTINF:%g,\n#EXT-X-BYTERANGE:%d", chunkSeconds, chunkBytes)
		if i == 0 {
			text = append(text, "@0"...)
		}
		text = append(text, "\n"+SyntheticMedia+"\n"...)
	}
	p := &Package{
		Manifest: &title.Manifest{Name: name, Entry: entry, Tracks: []title.Track{track}, Files: []title.File{
			{Path: SyntheticMedia, Parts: parts},
			{Path: entry, Parts: []title.Part{{Inline: append(text, "#EXT-X-ENDLIST\n"...)}}},
		}},
		read: func(_, index int, into []byte) error {
			_, err := rand.NewChaCha8(title.Sum(fmt.Appendf(nil, "%q %d %d", name, seed, index))).Read(into)
			return err
		},
	}
	if err := p.Manifest.Validate(); err != nil {
		return nil, err
	}
	return p, p.hash(context.Background(), nil, func(int, int, []byte) error { return nil })
}
