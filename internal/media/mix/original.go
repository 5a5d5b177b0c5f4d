package mix

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// An Original is a track from which smaller rungs can be made, since the manifest has all that it takes to read its chunks.
type Original struct{ rung *rung }

// OpenOriginal takes the position of a track that has a media playlist. Its error says what can't be decrypted.
func OpenOriginal(m *title.Manifest, track int) (Original, error) {
	media := m.Playlist(m.Tracks[track].Playlist)
	if media == nil || len(media.Segments) != len(m.Tracks[track].Chunks) {
		return Original{}, fmt.Errorf("%s doesn't list its chunks", m.Tracks[track].Playlist)
	}
	r := readRung(m, track, media)
	return Original{r}, r.checkClear()
}

func (r *rung) checkClear() error {
	if slices.ContainsFunc(r.media.Segments, func(s hls.Segment) bool { return isKept(s.Key) }) || len(r.keyIDs()) > 0 {
		return errors.New("it is encrypted, and not by AES-128 or AES-256 with a key in the package")
	}
	return r.sealed
}

// Media gives its playlist.
func (o Original) Media() *hls.Playlist { return o.rung.media }

// Init gives a segment's init section, both read and as decrypted bytes. Those are nil if it has none.
func (o Original) Init(s hls.Segment) (container.Init, []byte) {
	section := o.rung.inits[s.Init]
	return section.Init, section.bytes
}

// Decrypt leaves b as it is.
func (o Original) Decrypt(s hls.Segment, b []byte) ([]byte, error) {
	return o.rung.decrypt(b, s.Key, s.Sequence)
}

// Encrypt encrypts another rung's segment as this one is.
func (o Original) Encrypt(s hls.Segment, b []byte) []byte {
	if !s.Key.IsChained() {
		return b
	}
	return hls.Encrypt(b, o.rung.keys[s.Key.Path], s.Key.IVFor(s.Sequence))
}

// EncryptInit is Encrypt for an init section whose tag goes right before the segment, under its key.
func (o Original) EncryptInit(s hls.Segment, b []byte) []byte {
	if section := o.rung.inits[s.Init]; bytes.Equal(section.bytes, section.published) {
		return b
	}
	return o.Encrypt(s, b)
}
