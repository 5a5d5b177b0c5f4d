package mix

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/container"
	"velmora.example/roadside.git/internal/hls"
	"velmora.example/roadside.git/internal/title"
)

// rung is a rendition, with the keys and init sections of its chunks.
type rung struct {
	title.Rung
	media *hls.Playlist
	keys  map[string]cipher.Block
	inits map[hls.Init]container.Init
	// sealed is set if the package doesn't have all that it takes to read its chunks.
	sealed bool
}

func readRung(m *title.Manifest, of title.Rung) *rung {
	r := &rung{Rung: of, media: m.Playlist(of.Playlist), keys: map[string]cipher.Block{}, inits: map[hls.Init]container.Init{}}
	for _, s := range r.media.Segments {
		if !r.loadKey(m, s.Key) || !r.loadKey(m, s.Init.Key) || !r.loadInit(m, s) {
			r.sealed = true
			break
		}
	}
	return r
}

func (r *rung) loadKey(m *title.Manifest, key hls.Key) bool {
	if key.Method != hls.WholeSegments {
		return key.Method == ""
	}
	if r.keys[key.Path] != nil {
		return true
	}
	secret, _ := m.Inline(hls.Range{Ref: key.Ref, Size: hls.WholeFile})
	block, err := aes.NewCipher(secret)
	r.keys[key.Path] = block
	return err == nil
}

func (r *rung) loadInit(m *title.Manifest, s hls.Segment) bool {
	_, known := r.inits[s.Init]
	if known || s.Init.Path == "" {
		return true
	}
	b, inline := m.Inline(s.Init.Range)
	var err error
	if container.Sniff(b) != container.MP4 { // Packagers differ on whether a key before it applies to it.
		b, err = r.decrypt(b, s.Init.Key, s.Sequence)
	}
	if !inline || err != nil {
		return false
	}
	r.inits[s.Init], err = container.ReadInit(b)
	return err == nil
}

func (r *rung) decrypt(b []byte, key hls.Key, sequence uint64) ([]byte, error) {
	if key.Method == "" {
		return b, nil
	}
	plain, ok := hls.Decrypt(b, r.keys[key.Path], key.IVFor(sequence))
	if !ok {
		return nil, fmt.Errorf("%s is not the key of a chunk of %s", key.Path, r.Playlist)
	}
	return plain, nil
}

// fitsUnder reports whether the rung's chunks can be turned into ones for another's playlist.
func (r *rung) fitsUnder(lead *rung) bool {
	if r.sealed || lead.sealed || r.Coding != lead.Coding {
		return false
	}
	return slices.EqualFunc(r.media.Segments, lead.media.Segments, func(a, b hls.Segment) bool {
		return a.Init.Path == "" && b.Init.Path == "" || r.inits[a.Init].Interchangeable(lead.inits[b.Init])
	})
}
