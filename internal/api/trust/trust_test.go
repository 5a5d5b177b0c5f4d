package trust

import (
	"bytes"
	"crypto/tls"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newAuthority(t testing.TB) *Authority {
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

func issue(t testing.TB, authority *Authority, role Role, name string, hosts ...string) *Credential {
	credential, err := authority.Issue(role, name, hosts...)
	require.NoError(t, err)
	return credential
}

// connect returns who the server takes the client for, and the client's error.
func connect(t *testing.T, client, server *tls.Config) (Identity, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	seen := make(chan Identity, 1)
	go func() {
		defer close(seen)
		if raw, err := listener.Accept(); err == nil {
			conn := tls.Server(raw, server)
			defer conn.Close()
			if conn.Handshake() == nil {
				id, _ := Peer(new(conn.ConnectionState()))
				seen <- id
			}
		}
	}()
	conn, err := tls.Dial("tcp", listener.Addr().String(), client)
	if err == nil {
		defer conn.Close()
	}
	return <-seen, err
}

func TestAStolenCredentialSpeaksOnlyForItsAccessPoint(t *testing.T) {
	authority := newAuthority(t)
	stolen, bundle := issue(t, authority, RoleAP, OriginHost, OriginHost), authority.Bundle
	origin := issue(t, authority, RoleOrigin, "origin1")

	for _, client := range []*tls.Config{bundle.APTLS(""), bundle.APTLS(OriginHost)} {
		_, err := connect(t, client, stolen.ServerTLS())
		require.NoError(t, err)
	}
	for _, client := range []*tls.Config{bundle.OriginTLS(), bundle.APTLS("another")} {
		_, err := connect(t, client, stolen.ServerTLS())
		require.ErrorContains(t, err, "certificate is valid for")
	}
	id, err := connect(t, stolen.OriginTLS(), origin.ServerTLS())
	require.NoError(t, err)
	require.Equal(t, stolen.Identity, id)
	require.Equal(t, RoleAP, id.Role)
}

func TestAnotherClusterIsAStranger(t *testing.T) {
	ours := issue(t, newAuthority(t), RoleOrigin, "origin1")
	theirs := issue(t, newAuthority(t), RoleOperator, "admin")
	_, err := connect(t, theirs.OriginTLS(), ours.ServerTLS())
	require.ErrorContains(t, err, "unknown authority")
	pushy := ours.Bundle.OriginTLS()
	pushy.GetClientCertificate = theirs.AsBundle().certificateFor
	id, _ := connect(t, pushy, ours.ServerTLS())
	require.Zero(t, id)
}

func TestAClockAt1970StillConnects(t *testing.T) {
	origin := issue(t, newAuthority(t), RoleOrigin, "origin1")
	client := origin.Bundle.OriginTLS()
	client.Time = func() time.Time { return time.Unix(0, 0) }
	_, err := connect(t, client, origin.ServerTLS())
	require.NoError(t, err)
}

func TestSignaturesAreBoundToBytesDomainAndCluster(t *testing.T) {
	authority := newAuthority(t)
	signed := authority.Sign(DomainManifest, []byte("payload"))
	payload, err := authority.Bundle.Verify(DomainManifest, signed)
	require.NoError(t, err)
	require.Equal(t, "payload", string(payload))

	_, err = authority.Bundle.Verify(DomainPlacement, signed)
	require.ErrorIs(t, err, ErrBadSignature)
	_, err = newAuthority(t).Bundle.Verify(DomainManifest, signed)
	require.ErrorIs(t, err, ErrBadSignature)
	_, err = authority.Bundle.Verify(DomainManifest, Signed{Payload: []byte("Payload"), Signature: signed.Signature})
	require.ErrorIs(t, err, ErrBadSignature)
}

func TestFiles(t *testing.T) {
	dir := t.TempDir()
	authority, err := Init(dir)
	require.NoError(t, err)
	_, err = Init(dir)
	require.ErrorIs(t, err, fs.ErrExist)
	for name, secret := range map[string]bool{AuthorityFile: true, OperatorFile: true, BundleFile: false} {
		bundle, err := LoadBundle(filepath.Join(dir, name))
		require.NoError(t, err)
		require.Equal(t, authority.Bundle.Fingerprint(), bundle.Fingerprint())
		info, err := os.Stat(filepath.Join(dir, name))
		require.NoError(t, err)
		require.True(t, !secret || info.Mode().Perm() == 0o600, name)
	}
	_, err = LoadAuthority(filepath.Join(dir, OperatorFile))
	require.ErrorContains(t, err, "is not the origin's key file")
	_, err = LoadCredential(filepath.Join(dir, BundleFile))
	require.ErrorContains(t, err, "is not a credential")

	operator, err := LoadCredential(filepath.Join(dir, OperatorFile))
	require.NoError(t, err)
	reload := func(data []byte) error {
		require.NoError(t, os.WriteFile(filepath.Join(dir, "copy"), data, 0o600))
		_, err := LoadCredential(filepath.Join(dir, "copy"))
		return err
	}
	require.NoError(t, reload(append([]byte("\uFEFF"), bytes.ReplaceAll(operator.PEM(), []byte("\n"), []byte("\r\n"))...)))
	require.NoError(t, reload(bytes.ReplaceAll(operator.PEM(), []byte("\n"), []byte("\r"))))
	require.ErrorContains(t, reload(append(operator.PEM(), encodeBlock(blockFormat, []byte{3})...)), "format 3 is newer")
}

func FuzzCredential(f *testing.F) {
	whole := issue(f, newAuthority(f), RoleAP, "north").PEM()
	for i := 0; i < len(whole); i += 97 {
		f.Add(whole[i:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		found, err := parseBlocks(data)
		if err != nil {
			return
		}
		_, err = parseAuthority(found)
		require.Error(t, err)
		if credential, err := parseCredential(found); err == nil {
			require.NoError(t, credential.pair.Load().Leaf.CheckSignatureFrom(credential.Bundle.keys().inUse().root))
		}
	})
}

func TestANoticeCannotBeForgedAndChangesCannotPassForAWholeList(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	list := RevocationList{Version: ListVersion{Era: 1, Revision: 7}, Only: map[string]string{"ap/a": ""}}
	list.Notice = authority.Notice(list)
	opened, err := authority.Bundle.OpenNotice(list.Notice)
	require.NoError(t, err)
	require.Equal(t, &list, opened)

	list.Notice.Payload = []byte(`{"Version":{"Era":9}}`)
	_, err = authority.Bundle.OpenNotice(list.Notice)
	require.ErrorIs(t, err, ErrBadSignature)

	list.From = ListVersion{Era: 1}
	_, err = authority.Bundle.Verify(DomainRevocations, authority.Notice(list))
	require.ErrorIs(t, err, ErrBadSignature)
	changes := authority.Seal(list)
	changes.From = ListVersion{}
	require.ErrorIs(t, authority.Bundle.CheckSeal(changes), ErrBadSignature)
}
