package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/durable"
)

// Bundle is the public part of a cluster's trust. A tablet's also has the credential that it shows.
// Both move on when the keys are rotated: see Follower. It is safe for concurrent use.
type Bundle struct {
	ring *ring
	// shown is the certificate that its connections present, or nil. It is never saved with the bundle.
	shown *pair
}

// pair is a holder's key, with the latest certificate for it.
type pair = atomic.Pointer[tls.Certificate]

// ring is what a bundle shares with the credentials that are made from it.
type ring struct {
	keys atomic.Pointer[keys]
	// heard is a later step that a server's certificate has claimed. It is only a reason to ask.
	heard atomic.Int64

	// mu guards news, and is held to change the keys or a certificate.
	mu sync.Mutex
	// news is closed and replaced when any of those changes.
	news chan struct{}
}

func newBundle(k *keys) *Bundle {
	b := &Bundle{ring: &ring{news: make(chan struct{})}}
	b.ring.keys.Store(k)
	return b
}

func (b *Bundle) keys() *keys { return b.ring.keys.Load() }

// LoadBundle reads a bundle from any kind of file.
func LoadBundle(path string) (*Bundle, error) {
	return load(path, "a trust bundle", maxFileBytes, parseBundle)
}

func parseBundle(b blocks) (*Bundle, error) {
	root, rotated := b.last(blockFirstRoot), true
	if root == nil {
		root, rotated = b.last(blockCertificate), false
	}
	first, err := parseGeneration(root, b.last(blockVerifyingKey))
	if err != nil {
		return nil, err
	}
	var steps []Signed
	for _, step := range b[blockStep] {
		end := min(len(step), ed25519.SignatureSize)
		steps = append(steps, Signed{Signature: step[:end], Payload: step[end:]})
	}
	k, err := newKeys([]generation{first}, nil).after(steps...)
	if err != nil {
		return nil, err
	}
	sum := b.last(blockChecksum) // An older file has none.
	if (sum != nil || rotated) && !slices.Equal(sum, k.checksum()) {
		return nil, errors.New("the authority's certificate or verifying key is damaged")
	}
	return newBundle(k), nil
}

// PEM gives the contents of the bundle's file.
func (b *Bundle) PEM() []byte {
	k := b.keys()
	text, format := k.rootPEM(), byte(formatFirst)
	if k.step() > 0 { // A retired root must not be in a block that curl would trust.
		text, format = append(text, encodeBlock(blockFirstRoot, k.generations[0].root.Raw)...), formatRotated
	}
	for _, step := range k.steps {
		text = append(text, encodeBlock(blockStep, slices.Concat(step.Signature, step.Payload))...)
	}
	return slices.Concat(text,
		encodeBlock(blockVerifyingKey, k.generations[0].verifying),
		encodeBlock(blockChecksum, k.checksum()),
		encodeBlock(blockFormat, []byte{format}))
}

// RootPEM gives the accepted authorities' certificates alone, for programs that take no other PEM blocks.
func (b *Bundle) RootPEM() []byte { return b.keys().rootPEM() }

func (k *keys) rootPEM() (text []byte) {
	for _, g := range k.accepted {
		text = append(text, encodeBlock(blockCertificate, g.root.Raw)...)
	}
	return text
}

// Save writes the bundle, readable by all.
func (b *Bundle) Save(path string) error { return durable.WriteFile(path, b.PEM(), 0o644) }

// Fingerprint names the cluster that the bundle belongs to. No rotation changes it.
func (b *Bundle) Fingerprint() string {
	sum := sha256.Sum256(b.keys().generations[0].root.Raw)
	return hex.EncodeToString(sum[:8])
}

// IsTrial reports keys from InitTrial. No rotation changes it.
func (b *Bundle) IsTrial() bool {
	return b.keys().generations[0].root.Subject.CommonName == trialRootName
}

// KeysID names the cluster's keys together with every step that they have been through.
func (b *Bundle) KeysID() string { return b.KeysIDAt(b.Step()) }

// KeysIDAt gives the KeysID that the bundle had at a step, which must not be beyond its own.
func (b *Bundle) KeysIDAt(step Step) string { return hex.EncodeToString(b.keys().checksumAt(step)[:8]) }

// Step says how far the bundle has followed the keys' rotations.
func (b *Bundle) Step() Step { return b.keys().step() }

// Steps gives the signed steps, by which any earlier bundle can catch up. Do not change them.
func (b *Bundle) Steps() []Signed { return b.keys().steps }

// WithRetired gives a bundle for checking one's own disk, which takes the signatures of retired keys too.
func (b *Bundle) WithRetired() *Bundle {
	k := *b.keys()
	k.accepted = k.generations
	return newBundle(&k)
}
