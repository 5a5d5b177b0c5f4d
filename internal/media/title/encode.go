package title

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

const (
	manifestMagic = "RSTM"
	format        = 1
	headerBytes   = 5 // magic, then format
)

var decoder, _ = cbor.DecOptions{MaxArrayElements: MaxChunks, DupMapKey: cbor.DupMapKeyEnforcedAPF}.DecMode()

// deflaters take a megabyte each.
var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
	return w
}}

// Encode checks the manifest and gives its stored form: a header, then deflated CBOR. The Sum of
// those bytes is the manifest's digest, so keep them: another build may deflate differently.
func (m *Manifest) Encode() ([]byte, error) {
	if err := m.Validate(); err != nil {
		return nil, err
	}
	plain := marshal(m)
	if len(plain) > MaxManifestBytes-MaxManifestBytes/100 { // deflate can add a little
		return nil, fmt.Errorf("the manifest takes %d bytes, and the limit is %d", len(plain), MaxManifestBytes)
	}
	out := bytes.NewBuffer(appendHeader(nil, manifestMagic))
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(out)
	_, err := w.Write(plain)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

// inflaters take 40 kB each.
var inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// inflate stops just beyond the limit for a manifest.
func inflate(deflated []byte) ([]byte, error) {
	source := bytes.NewReader(deflated)
	r := inflaters.Get().(io.Reader)
	defer inflaters.Put(r)
	defer source.Reset(nil) // The pool must not keep the bytes.
	err := r.(flate.Resetter).Reset(source, nil)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, MaxManifestBytes+1))
}

// Decode reads and checks a manifest, and derives its tracks' IDs. It checks no signature.
func Decode(encoded []byte) (*Manifest, error) {
	b, err := cutHeader(encoded, manifestMagic, "manifest")
	if err != nil {
		return nil, err
	}
	plain, err := inflate(b)
	if err != nil {
		return nil, fmt.Errorf("damaged manifest: %w", err)
	}
	if len(plain) > MaxManifestBytes {
		return nil, fmt.Errorf("the manifest is larger than the limit of %d bytes", MaxManifestBytes)
	}
	m := new(Manifest)
	if err := decoder.Unmarshal(plain, m); err != nil {
		return nil, fmt.Errorf("damaged manifest: %w", err)
	}
	if err := m.Validate(); err != nil {
		return nil, err
	}
	m.SetVersion(m.Version)
	return m, nil
}

// MagicBytes is how much of a blob IsManifest needs.
const MagicBytes = len(manifestMagic)

// IsManifest reports whether a blob that begins with these bytes is a manifest.
func IsManifest(head []byte) bool { return bytes.HasPrefix(head, []byte(manifestMagic)) }

// Content hashes everything but the version, the lack, and the findings, which follow from the chunks. The origin
// compares it with the current version's, so that publishing the same package again changes nothing.
func (m *Manifest) Content() Hash {
	draft := *m
	draft.Version, draft.Findings, draft.Lack, draft.SetsFollowed = 0, nil, "", false
	return Sum(marshal(&draft))
}

func marshal(m *Manifest) []byte {
	plain, _ := cbor.Marshal(m) // these types always encode
	return plain
}

func appendHeader(b []byte, magic string) []byte { return append(append(b, magic...), format) }

func cutHeader(b []byte, magic, what string) ([]byte, error) {
	if len(b) < headerBytes || string(b[:len(magic)]) != magic {
		return nil, fmt.Errorf("not a %s", what)
	}
	if got := b[len(magic)]; got != format {
		return nil, fmt.Errorf("the %s has format %d, and this build reads only format %d", what, got, format)
	}
	return b[headerBytes:], nil
}
