package trust

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/base/durable"
)

// Folder is where Init put a cluster's keys. Its RotationFile is the master, and is written first. The
// other files follow from it, so a step that is cut short can be finished.
type Folder struct {
	Authority *Authority
	dir       string
	// rotation signs the next step. It never goes to an origin node, so whoever takes one can't rotate.
	rotation ed25519.PrivateKey
	// announced are the secrets of a generation that is not in use yet.
	announced *secrets
}

// OpenFolder reads a cluster's keys for a rotation.
func OpenFolder(dir string) (*Folder, error) {
	master, nodes := filepath.Join(dir, RotationFile), filepath.Join(dir, AuthorityFile)
	f, err := load(master, "the rotation file", maxAuthorityBytes, parseFolder)
	given, givenErr := LoadAuthority(nodes)
	switch {
	case err == nil && givenErr == nil && !f.Authority.Bundle.follows(given.Bundle):
		return nil, fmt.Errorf("%s is older than %s, or another cluster's: rotate with the latest copy", master, nodes)
	case err == nil:
		f.dir = dir
		return f, nil
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case givenErr != nil:
		return nil, givenErr
	case !given.Bundle.keys().newest().rotationKey().Equal(given.signing.Public()):
		return nil, fmt.Errorf("rotating needs %s, which roadside init or the last rotation wrote: %w", master, fs.ErrNotExist)
	}
	return &Folder{Authority: given, dir: dir, rotation: given.signing}, nil
}

// follows reports whether b is earlier, with any further steps.
func (b *Bundle) follows(earlier *Bundle) bool {
	caughtUp := earlier.Public()
	_ = caughtUp.takeSteps(b.Steps()) // If it fails, the two differ.
	return caughtUp.KeysID() == b.KeysID()
}

func parseFolder(b blocks) (*Folder, error) {
	authority, err := parseAuthority(b)
	if err != nil {
		return nil, err
	}
	f, k := &Folder{Authority: authority}, authority.Bundle.keys()
	f.rotation, err = privateKey[ed25519.PrivateKey](b, blockRotationKey)
	if err != nil {
		return nil, err
	}
	if !k.newest().rotationKey().Equal(f.rotation.Public()) {
		return nil, errors.New("its rotation key does not belong to its public keys")
	}
	if k.step().Stage() == Announced {
		f.announced, err = parseSecrets(b, announcedBlocks, k.newest())
	}
	return f, err
}

func (f *Folder) save() error {
	text := append(f.Authority.pem(), encodeKey(blockRotationKey, f.rotation)...)
	if f.announced != nil {
		text = append(text, f.announced.pem(announcedBlocks)...)
	}
	return durable.WriteFile(filepath.Join(f.dir, RotationFile), text, 0o600)
}

// Unfinished reports whether the nodes' file is from before the last step, or damaged. Finish is then due.
// A file that is missing has been moved to a node, since Advance never takes a step without it.
func (f *Folder) Unfinished() bool {
	given, err := LoadAuthority(filepath.Join(f.dir, AuthorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	return err != nil || !bytes.Equal(given.pem(), f.Authority.pem())
}

// Complete writes the nodes' file again if it is missing, with all that comes before it.
func (f *Folder) Complete() error {
	_, err := os.Stat(filepath.Join(f.dir, AuthorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = f.Finish()
	}
	return err
}

// CheckTabletKnown fails if a first rotation would never renew the tablets' credential from Init. An earlier release's Init
// kept no record of it.
func (f *Folder) CheckTabletKnown() error {
	subject := firstCredentials[TabletFile].Subject()
	if f.Authority.Bundle.Step() > 0 || len(f.Authority.Known(subject)) > 0 {
		return nil
	}
	credentials, err := f.credentials()
	for _, credential := range credentials {
		if credential.Subject() == subject {
			return nil
		}
	}
	return cmp.Or(err, fmt.Errorf("%s lacks the %s that init wrote, so the rotation would shut out every tablet that has it: "+
		"put a copy back, or give --force if none has", f.dir, TabletFile))
}

// Advance takes the next step, and rewrites the folder's files. It gives the names of the credentials among them.
func (f *Folder) Advance() ([]string, error) {
	err := f.Complete()
	if err != nil {
		return nil, err
	}
	credentials, err := f.credentials()
	if err != nil {
		return nil, err
	}
	for _, credential := range credentials {
		leaf := credential.pair.Load().Leaf
		if f.Authority.Bundle.Accepts(leaf) {
			f.Authority.remember(leaf)
		}
	}
	err = f.step()
	if err == nil {
		err = f.save()
	}
	if err != nil {
		return nil, err
	}
	return f.Finish()
}

func (f *Folder) step() error {
	k, signer := f.Authority.Bundle.keys(), f.rotation
	record := stepRecord{After: k.checksum()}
	switch k.step().Stage() {
	case Settled:
		next, err := makeGeneration(fmt.Sprintf("%s %d", rootName, len(k.generations)+1))
		if err != nil {
			return err
		}
		record.Root, record.Verifying = next.root.Raw, next.verifying
		f.announced, f.rotation = &next.secrets, next.rotation
	case Announced:
		f.Authority.secrets, f.announced = *f.announced, nil
	}
	payload, err := json.Marshal(record)
	if err != nil {
		return err
	}
	k, err = k.after(Signed{Payload: payload, Signature: ed25519.Sign(signer, message(domainStep, payload))})
	if err == nil {
		f.Authority.Bundle = newBundle(k)
	}
	return err
}

// Finish brings the bundle, the credentials and the nodes' file up to the last step. It gives the credentials' names.
func (f *Folder) Finish() (renewed []string, err error) {
	credentials, err := f.credentials()
	if err != nil {
		return nil, err
	}
	for name, credential := range credentials {
		leaf := credential.pair.Load().Leaf
		if !slices.Contains(f.Authority.Known(credential.Subject()), Holder(leaf)) {
			continue
		}
		certificate, err := f.Authority.Renew(leaf)
		if err != nil {
			return nil, err
		}
		credential.Bundle = f.Authority.Bundle
		_ = credential.AsBundle().takeCertificate(certificate) // It may have this step's already.
		err = durable.Rewrite(filepath.Join(f.dir, name), credential.PEM())
		if err != nil {
			return nil, err
		}
		renewed = append(renewed, name)
	}
	slices.Sort(renewed)
	err = f.Authority.Bundle.Save(filepath.Join(f.dir, BundleFile))
	if err != nil {
		return nil, err
	}
	return renewed, f.Authority.Save(filepath.Join(f.dir, AuthorityFile))
}

// credentials reads this cluster's credentials in the folder, by their files' names.
func (f *Folder) credentials() (map[string]*Credential, error) {
	entries, err := os.ReadDir(f.dir)
	found := map[string]*Credential{}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".pem" {
			continue
		}
		credential, other := LoadCredential(filepath.Join(f.dir, entry.Name()))
		if other == nil && credential.Role != RoleOrigin && f.Authority.Bundle.follows(credential.Bundle) {
			found[entry.Name()] = credential
		}
	}
	return found, err
}
