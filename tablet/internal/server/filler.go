package server

import (
	"bytes"
	"crypto/aes"
	"encoding/binary"
	"path"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

// Shaka gives a request up if 10 s pass without 16 kB of its body, or 5 s without 16 kB more. The second
// time, it ends the film. So a browser that asks again for a chunk that it has timed out on is sent filler
// while it waits: bytes that the container's format defines as nothing.
const (
	FillAfter, fillEvery = 7 * time.Second, 3 * time.Second
	packetBytes          = 188
	// NullHeader begins a packet of MPEG-TS that carries nothing.
	NullHeader = "\x47\x1f\xff\x10"
	// FillerBytes is whole packets of MPEG-TS, and whole blocks of AES.
	FillerBytes = 88 * packetBytes
)

var cmafEndings = []string{".cmfv", ".cmfa"}

// formatOf goes by the init section where that can be read, since MPEG-TS and WebVTT may have one too.
func formatOf(m *title.Manifest, segment hls.Segment) container.Format {
	hasInit := segment.Init.Path != ""
	if hasInit {
		init, _ := m.Inline(segment.Init.Range)
		format := container.Sniff(init)
		if format != container.Unknown {
			return format
		}
	}
	kind := contentTypeOf(segment.Path)
	switch {
	case kind == typeTransportStream:
		return container.TS
	case hasInit && (strings.HasSuffix(kind, "/mp4") || slices.Contains(cmafEndings, strings.ToLower(path.Ext(segment.Path)))):
		return container.MP4
	}
	return container.Unknown
}

// Filler gives what may go before a chunk, any number of times, or nil if nothing may.
func Filler(m *title.Manifest, media *hls.Playlist, index int32) []byte {
	if media == nil || int(index) >= len(media.Segments) {
		return nil
	}
	segment := media.Segments[index]
	var b []byte
	switch formatOf(m, segment) {
	case container.MP4:
		b = binary.BigEndian.AppendUint32(nil, FillerBytes)
		b = append(b, "free"...)
		b = append(b, make([]byte, FillerBytes-len(b))...)
	case container.TS:
		packet := slices.Concat([]byte(NullHeader), bytes.Repeat([]byte{0xff}, packetBytes-len(NullHeader)))
		b = bytes.Repeat(packet, FillerBytes/packetBytes)
	default:
	}
	if b == nil || !segment.Key.IsWhole() {
		return b
	}
	if !segment.Key.IsChained() { // Under a counter, whatever came first would shift the rest.
		return nil
	}
	secret, _ := m.Inline(hls.Range{Ref: segment.Key.Ref, Size: hls.WholeFile})
	key, err := aes.NewCipher(secret)
	if err != nil { // The key is not in the package.
		return nil
	}
	// With the IV as its last block, whatever follows decrypts as if it came first. That block turns into
	// noise, in a place that nothing reads.
	iv := segment.Key.IVFor(segment.Sequence)
	return append(hls.Encrypt(b, key, iv)[:FillerBytes-len(iv)], iv...)
}
