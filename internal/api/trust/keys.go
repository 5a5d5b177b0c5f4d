package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
)

// Step counts the steps of rotation that a cluster's keys have been through. A rotation has three, and
// holders that are one step apart accept each other.
type Step int

// Stage says what a Step has done.
type Stage int

// The stages, by a Step's remainder.
const (
	// Settled has one generation of keys. Any before it are refused.
	Settled Stage = iota
	// Announced accepts the next generation too.
	Announced
	// Switched uses that generation, and still accepts the one before.
	Switched
	stages
)

// Stage gives the step's place in its rotation.
func (s Step) Stage() Stage { return Stage(s) % stages }

// Generation gives the number of the keys that are in use, from 1.
func (s Step) Generation() int { return 1 + int(s+1)/int(stages) }

// OldestAccepted gives the number of the oldest keys that are not retired.
func (s Step) OldestAccepted() int { return 1 + int(s)/int(stages) }

// Outlived reports whether, by a later step, the certificates that there were at this one are refused everywhere.
// Those may be from a node that was a step ahead, and a device may be a step behind. It also waits for the next
// switch of keys, so that a backup can be restored across a whole rotation with nothing forgotten.
func (s Step) Outlived(now Step) bool { return now.Generation() > (s+1).Generation()+1 }

// String implements fmt.Stringer.
func (s Step) String() string {
	switch s.Stage() {
	case Announced:
		return fmt.Sprintf("generation %d, with %d announced", s.Generation(), s.Generation()+1)
	case Switched:
		return fmt.Sprintf("generation %d, with %d still accepted", s.Generation(), s.Generation()-1)
	}
	return fmt.Sprintf("generation %d alone", s.Generation())
}

// StepOf gives the step at which a certificate says that it was issued.
func StepOf(cert *x509.Certificate) Step {
	step, _ := strconv.ParseUint(cert.Subject.SerialNumber, 10, 16) // It is empty at step 0.
	return Step(step)
}

// generation is the public half of one set of the origin's keys.
type generation struct {
	root      *x509.Certificate
	verifying ed25519.PublicKey
}

// rotationScheme marks the URI in which a root names its rotation key.
const rotationScheme = "roadside-rotation-key"

func rotationURI(key ed25519.PublicKey) *url.URL {
	return &url.URL{Scheme: rotationScheme, Opaque: hex.EncodeToString(key)}
}

// rotationKey checks the steps that follow this generation's announcement. A cluster's first root may
// be from before there were such keys, and then its signing key serves.
func (g generation) rotationKey() ed25519.PublicKey {
	for _, uri := range g.root.URIs {
		key, _ := hex.DecodeString(uri.Opaque)
		if uri.Scheme == rotationScheme && len(key) == ed25519.PublicKeySize {
			return key
		}
	}
	return g.verifying
}

func parseGeneration(root, verifying []byte) (generation, error) {
	cert, err := x509.ParseCertificate(root)
	if err != nil || !cert.IsCA {
		return generation{}, errors.New("the authority's certificate is missing or damaged")
	}
	if len(verifying) != ed25519.PublicKeySize {
		return generation{}, fmt.Errorf("its %s block is missing or damaged", blockVerifyingKey)
	}
	return generation{root: cert, verifying: verifying}, nil
}

// stepRecord is what a rotation key signs.
type stepRecord struct {
	// After is the checksum of all that came before, so a step fits in one place of one history.
	After []byte
	// Root and Verifying are the generation that an announcement brings.
	Root, Verifying []byte `json:",omitempty"`
}

// keys is a cluster's public keys at one step. It never changes.
type keys struct {
	generations []generation
	steps       []Signed
	// accepted are the generations that are not retired, and pool has their roots.
	accepted []generation
	pool     *x509.CertPool
}

func newKeys(generations []generation, steps []Signed) *keys {
	k := &keys{generations: generations, steps: steps, pool: x509.NewCertPool()}
	k.accepted = generations[k.step().OldestAccepted()-1:]
	for _, g := range k.accepted {
		k.pool.AddCert(g.root)
	}
	return k
}

func (k *keys) step() Step { return Step(len(k.steps)) }

func (k *keys) inUse() generation { return k.generations[k.step().Generation()-1] }

func (k *keys) newest() generation { return k.generations[len(k.generations)-1] }

// checksum guards what no signature in a file does. A damaged key would make every signed record look forged.
func (k *keys) checksum() []byte { return k.checksumAt(k.step()) }

func (k *keys) checksumAt(at Step) []byte {
	all := slices.Concat(k.generations[0].root.Raw, k.generations[0].verifying)
	for _, step := range k.steps[:at] {
		all = append(all, step.Payload...)
	}
	sum := sha256.Sum256(all)
	return sum[:]
}

// after gives the keys that further steps lead to, if each was signed by the rotation key of its time.
func (k *keys) after(steps ...Signed) (*keys, error) {
	for _, step := range steps {
		var record stepRecord
		signed := ed25519.Verify(k.newest().rotationKey(), message(domainStep, step.Payload), step.Signature)
		if !signed || json.Unmarshal(step.Payload, &record) != nil || !slices.Equal(record.After, k.checksum()) {
			return nil, fmt.Errorf("step %d of the keys' rotation is damaged, forged or another cluster's", k.step()+1)
		}
		generations := k.generations
		if k.step().Stage() == Settled {
			announced, err := parseGeneration(record.Root, record.Verifying)
			if err != nil {
				return nil, err
			}
			generations = append(slices.Clip(generations), announced)
		}
		k = newKeys(generations, append(slices.Clip(k.steps), step))
	}
	return k, nil
}

func issuedBy(cert *x509.Certificate, generations ...generation) bool {
	return slices.ContainsFunc(generations, func(g generation) bool { return cert.CheckSignatureFrom(g.root) == nil })
}
