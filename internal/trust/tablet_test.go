package trust

import (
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
