package mix

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// rung is a rendition, with the keys and init sections of its chunks.
type rung struct {
	track int
	media *hls.Playlist
	keys  map[string]key
	inits map[hls.Init]initSection
	// sealed says what the manifest lacks to read its chunks, if anything.
	sealed error
	// finding is empty for a title that has not been examined.
	finding title.Finding
}

type key struct {
	cipher.Block
	secret string
}

type initSection struct {
	container.Init
	// bytes are the published ones, decrypted.
	bytes, published []byte
	sum              title.Hash
	languages        string
}

func readRung(m *title.Manifest, track int, media *hls.Playlist) *rung {
	r := &rung{track: track, media: media, keys: map[string]key{}, inits: map[hls.Init]initSection{}}
	at := slices.IndexFunc(m.Findings, func(f title.Finding) bool { return f.Track == track })
	if at >= 0 {
		r.finding = m.Findings[at]
	}
	for _, s := range media.Segments {
		r.sealed = cmp.Or(r.loadKey(m, s.Key), r.loadKey(m, s.Init.Key), r.loadInit(m, s))
		if r.sealed != nil {
			break
		}
	}
	return r
}

// isKept reports encryption that is never undone: that of samples, which leaves framing and headers clear, and
// the methods that must not encrypt another rung's chunk under the same IV.
func isKept(k hls.Key) bool { return k.Method != "" && !k.IsChained() }

func (r *rung) loadKey(m *title.Manifest, k hls.Key) error {
	_, known := r.keys[k.Path]
	if known || k.Method == "" {
		return nil
	}
	secret, _ := m.Inline(hls.Range{Ref: k.Ref, Size: hls.WholeFile})
	block, err := aes.NewCipher(secret)
	switch {
	case err == nil:
		r.keys[k.Path] = key{block, string(secret)}
	case !isKept(k):
		return errors.New("its chunks are encrypted with a key that is not in the manifest")
	}
	return nil
}

func (r *rung) loadInit(m *title.Manifest, s hls.Segment) error {
	_, known := r.inits[s.Init]
	if known || s.Init.Path == "" {
		return nil
	}
	published, inline := m.Inline(s.Init.Range)
	if !inline {
		return errors.New("its init section is too large for the manifest")
	}
	var err error
	b := published
	if container.Sniff(b) != container.MP4 { // Packagers differ on whether a key before it applies to it.
		b, err = r.decrypt(b, s.Init.Key, s.Sequence)
	}
	if err != nil {
		return err
	}
	init, err := container.ReadInit(b)
	r.inits[s.Init] = initSection{init, b, published, title.Sum(b), init.Languages()}
	return err
}

// decrypt undoes the encryption of a whole segment, if it has that.
func (r *rung) decrypt(b []byte, k hls.Key, sequence uint64) ([]byte, error) {
	if !k.IsChained() {
		return b, nil
	}
	own, known := r.keys[k.Path]
	if known {
		b, known = hls.Decrypt(b, own, k.IVFor(sequence))
	}
	if !known {
		return nil, fmt.Errorf("%s is not the key of a chunk of %s", k.URI, r.media.Path)
	}
	return b, nil
}

// A seal is how a chunk is encrypted. A key that the manifest doesn't have goes by its address.
type seal struct{ method, key, iv string }

func (r *rung) sealOf(s hls.Segment) seal {
	if s.Key.Method == "" {
		return seal{}
	}
	return seal{s.Key.Method, cmp.Or(r.keys[s.Key.Path].secret, s.Key.Path, s.Key.URI), string(s.Key.IVFor(s.Sequence))}
}
