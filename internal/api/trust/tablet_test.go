package trust

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATabletFindsItsCredential(t *testing.T) {
	dir := t.TempDir()
	authority, err := Init(dir)
	require.NoError(t, err)
	server, err := authority.Issue(RoleOrigin, "origin1")
	require.NoError(t, err)
	bundleFile, tabletFile := filepath.Join(dir, BundleFile), filepath.Join(dir, TabletFile)
	shows := func(path string) string {
		bundle, err := LoadTabletBundle(path)
		require.NoError(t, err)
		require.Equal(t, authority.Bundle.PEM(), bundle.PEM(), "a saved bundle has no secret")
		id, err := connect(t, bundle.OriginTLS(), server.ServerTLS())
		require.NoError(t, err)
		return id.Name
	}
	require.Equal(t, "first", shows(bundleFile))
	require.Equal(t, "first", shows(filepath.Join(dir, OperatorFile)), "it never speaks as an operator")

	own, err := authority.Issue(RoleTablet, "bus 7")
	require.NoError(t, err)
	require.NoError(t, own.Save(filepath.Join(dir, "bus.pem")))
	require.Equal(t, "bus 7", shows(filepath.Join(dir, "bus.pem")))
	require.NoError(t, os.Remove(tabletFile))
	require.Empty(t, shows(bundleFile))

	other, err := NewAuthority()
	require.NoError(t, err)
	foreign, err := other.Issue(RoleTablet, "first")
	require.NoError(t, err)
	for cause, contents := range map[string][]byte{"another cluster": foreign.PEM(), "not of a tablet": server.PEM(), "is not a credential": own.PEM()[:300]} {
		require.NoError(t, os.WriteFile(tabletFile, contents, 0o600))
		_, err := LoadTabletBundle(bundleFile)
		require.ErrorContains(t, err, cause)
	}
}

// flights is a client's connection that notes the bytes of each turn in which it speaks.
type flights struct {
	net.Conn
	sent     []int
	speaking bool
}

func (f *flights) Write(p []byte) (int, error) {
	if !f.speaking {
		f.sent = append(f.sent, 0)
	}
	f.speaking = true
	f.sent[len(f.sent)-1] += len(p)
	return f.Conn.Write(p)
}

func (f *flights) Read(p []byte) (int, error) {
	f.speaking = false
	return f.Conn.Read(p)
}

func TestACredentialTakesNoFurtherRoundTrip(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	ap, err := authority.Issue(RoleAP, "north")
	require.NoError(t, err)
	tablet, err := authority.TabletBundle("first")
	require.NoError(t, err)
	for _, bundle := range []*Bundle{tablet.Public(), tablet} {
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, tls.Server(far, ap.ServerTLS())) }()
		client := &flights{Conn: near}
		_, err := tls.Client(client, bundle.APTLS("")).Write([]byte("hello"))
		require.NoError(t, err)
		require.NoError(t, near.Close())
		t.Logf("anonymous %v: flights of %v bytes", bundle.Anonymous(), client.sent)
		require.Len(t, client.sent, 2, "the first request goes with the second flight")
	}
}
