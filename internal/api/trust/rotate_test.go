package trust

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func advance(t *testing.T, dir string) *Authority {
	folder, err := OpenFolder(dir)
	require.NoError(t, err)
	_, err = folder.Advance()
	require.NoError(t, err)
	authority, err := LoadAuthority(filepath.Join(dir, AuthorityFile))
	require.NoError(t, err)
	return authority
}

// rotated gives a new cluster's folder, and its nodes' keys at each step.
func rotated(t *testing.T, steps int) (dir string, byStep []*Authority) {
	dir = t.TempDir()
	first, err := Init(dir)
	require.NoError(t, err)
	byStep = append(byStep, first)
	for range steps {
		byStep = append(byStep, advance(t, dir))
	}
	return dir, byStep
}

// trustingOrigin is a Source that renews any certificate.
type trustingOrigin struct{ *Authority }

func (o trustingOrigin) Steps(_ context.Context, take func([]Signed) error) error {
	return take(o.Bundle.Steps())
}

func (o trustingOrigin) Renew(_ context.Context, certificate []byte, take func([]byte) error) error {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return err
	}
	renewed, err := o.Authority.Renew(cert)
	if err != nil {
		return err
	}
	return take(renewed)
}

// device issues a credential that follows the keys by itself.
func device(t *testing.T, authority *Authority, role Role) *Credential {
	credential := issue(t, authority, role, "one")
	credential.Bundle = credential.Bundle.Public()
	return credential
}

func TestHoldersOneStepApartAcceptEachOther(t *testing.T) {
	_, byStep := rotated(t, 6)
	for i, server := range byStep {
		for j, client := range byStep {
			holder := device(t, client, RoleTablet)
			id, err := connect(t, holder.OriginTLS(), device(t, server, RoleOrigin).ServerTLS())
			_, signatureErr := holder.Bundle.Verify(DomainManifest, server.Sign(DomainManifest, nil))
			if max(i-j, j-i) <= 1 {
				require.NoError(t, err, "server %d, client %d", i, j)
				require.Equal(t, holder.Identity, id)
				require.NoError(t, signatureErr)
			}
			if Step(i).Generation() <= j/3 {
				require.Error(t, err, "a retired server at %d passes at %d", i, j)
				require.ErrorIs(t, signatureErr, ErrBadSignature)
			}
			if Step(j).Generation() <= i/3 {
				require.Zero(t, id, "a retired client at %d passes at %d", j, i)
			}
			require.Equal(t, i > j, holder.Bundle.Behind())
			require.Equal(t, server.Bundle.Fingerprint(), client.Bundle.Fingerprint())
		}
	}
}

func TestAHolderThatMissedTwoRotationsCatchesUpAndRemembers(t *testing.T) {
	_, byStep := rotated(t, 6)
	ap, latest := device(t, byStep[0], RoleAP), byStep[6]
	given, kept := filepath.Join(t.TempDir(), "ap.pem"), filepath.Join(t.TempDir(), "keys")
	require.NoError(t, ap.Save(given))
	dialling, serving := ap.OriginTLS(), ap.ServerTLS()
	node, tablet := issue(t, latest, RoleOrigin, "origin1").ServerTLS(), device(t, latest, RoleTablet)
	_, err := connect(t, dialling, node)
	require.ErrorContains(t, err, "unknown authority")

	ctx, done := context.WithCancel(t.Context())
	never := func() time.Duration { return time.Hour } // One that is shut out waits for no turn.
	NewFollower(ap.AsBundle(), kept, done).Follow(ctx, trustingOrigin{latest}, Pace{Turn: never})
	restarted, err := LoadCredential(given)
	require.NoError(t, err)
	NewFollower(restarted.AsBundle(), kept, nil)

	for _, configs := range [][2]*tls.Config{{dialling, serving}, {restarted.OriginTLS(), restarted.ServerTLS()}} {
		id, err := connect(t, configs[0], node)
		require.NoError(t, err)
		require.Equal(t, ap.Identity, id, "the serial is the same, so revocations still name it")
		id, err = connect(t, tablet.APTLS("one"), configs[1])
		require.NoError(t, err)
		require.Equal(t, tablet.Identity, id)
		_, err = connect(t, configs[0], issue(t, byStep[3], RoleOrigin, "thief").ServerTLS())
		require.Error(t, err)
	}
}

func TestAHolderOneStepBehindWaitsForItsTurn(t *testing.T) {
	_, byStep := rotated(t, 1)
	synctest.Test(t, func(t *testing.T) {
		ap, began := device(t, byStep[0], RoleAP).AsBundle(), time.Now()
		ap.Hear(1)
		ctx, done := context.WithCancel(t.Context())
		NewFollower(ap, "", done).Follow(ctx, trustingOrigin{byStep[1]}, Pace{Turn: func() time.Duration { return TurnOf(12_000) }})
		require.Equal(t, time.Minute, time.Since(began))
		require.False(t, ap.Behind())
	})
}

func TestTheNodesKeysCannotRotate(t *testing.T) {
	dir, byStep := rotated(t, 3)
	for _, stolen := range byStep {
		theirs, err := makeGeneration(rootName + " 9")
		require.NoError(t, err)
		payload, err := json.Marshal(stepRecord{After: stolen.Bundle.keys().checksum(), Root: theirs.root.Raw, Verifying: theirs.verifying})
		require.NoError(t, err)
		forged := Signed{Payload: payload, Signature: ed25519.Sign(stolen.signing, message(domainStep, payload))}
		require.ErrorContains(t, stolen.Bundle.Public().takeSteps(append(slices.Clip(stolen.Bundle.Steps()), forged)), "forged")
	}
	steps := byStep[3].Bundle.Steps()
	require.Error(t, byStep[0].Bundle.Public().takeSteps([]Signed{steps[0], steps[2]}), "a step is left out")
	require.ErrorIs(t, byStep[3].Bundle.takeSteps(steps[:2]), ErrNothingNewer)
	require.Error(t, newAuthority(t).Bundle.takeSteps(steps), "another cluster's")

	_, err := LoadAuthority(filepath.Join(dir, RotationFile))
	require.ErrorContains(t, err, "must stay off origin nodes")
	require.NoError(t, os.Remove(filepath.Join(dir, RotationFile)))
	_, err = OpenFolder(dir)
	require.ErrorContains(t, err, "rotating needs")
}

func TestAnOldKeyCannotStopARenewalWithACertificateOfItsOwn(t *testing.T) {
	_, byStep := rotated(t, 2)
	tablet := device(t, byStep[0], RoleTablet).AsBundle()
	require.NoError(t, tablet.takeSteps(byStep[2].Bundle.Steps()))
	leaf := tablet.shown.Load().Leaf
	for _, claimed := range []string{"2", "99"} {
		template := *leaf
		template.RawSubject, template.Subject.SerialNumber = nil, claimed
		forged, err := x509.CreateCertificate(nil, &template, byStep[0].Bundle.keys().inUse().root, leaf.PublicKey, byStep[0].issuing)
		require.NoError(t, err)
		require.Error(t, tablet.takeCertificate(forged))
	}
	require.NoError(t, tablet.CatchUp(t.Context(), trustingOrigin{byStep[2]}))
	require.False(t, tablet.Behind())
}

func TestAStepThatIsCutShortIsFinishedAndNotRepeated(t *testing.T) {
	dir, _ := rotated(t, 0)
	for step := Step(1); step <= 3; step++ {
		before := t.TempDir()
		require.NoError(t, os.CopyFS(before, os.DirFS(dir)))
		want := advance(t, dir).Bundle.KeysID()
		master, err := os.ReadFile(filepath.Join(dir, RotationFile))
		require.NoError(t, err)
		stale, err := os.ReadFile(filepath.Join(before, RotationFile))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(before, RotationFile), master, 0o600))

		folder, err := OpenFolder(before)
		require.NoError(t, err)
		require.True(t, folder.Unfinished())
		renewed, err := folder.Finish()
		require.NoError(t, err)
		require.Equal(t, []string{OperatorFile, TabletFile}, renewed)
		require.False(t, folder.Unfinished())
		tablet, err := LoadTabletBundle(filepath.Join(before, BundleFile))
		require.NoError(t, err)
		require.Equal(t, want, tablet.KeysID())
		require.Equal(t, position{step, step}, tablet.position())

		require.NoError(t, os.WriteFile(filepath.Join(before, RotationFile), stale, 0o600))
		_, err = OpenFolder(before)
		require.ErrorContains(t, err, "rotate with the latest copy")
	}
	require.NoError(t, os.Remove(filepath.Join(dir, AuthorityFile)))
	_, err := Init(dir)
	require.ErrorIs(t, err, fs.ErrExist)
}

func TestARotatedFileWithADamagedByteIsRefusedOrTheSame(t *testing.T) {
	dir, _ := rotated(t, 3)
	whole, err := os.ReadFile(filepath.Join(dir, BundleFile))
	require.NoError(t, err)
	for at := 0; at < len(whole); at += 3 {
		damaged := slices.Clone(whole)
		damaged[at] ^= 1
		found, err := parseBlocks(damaged)
		if err != nil {
			continue
		}
		bundle, err := parseBundle(found)
		if err == nil {
			require.Equal(t, string(whole), string(bundle.PEM()), "byte %d", at)
		}
	}
}
