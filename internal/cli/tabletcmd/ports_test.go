package tabletcmd

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// issue writes a certificate for 90 days, and its key.
func issue(t *testing.T, names ...string) (chainFile, keyFile string) {
	public, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: names, NotBefore: time.Now(), NotAfter: time.Now().AddDate(0, 0, 90)}
	chain, err := x509.CreateCertificate(nil, template, template, public, key)
	require.NoError(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		return path
	}
	return write("CERTIFICATE", chain), write("PRIVATE KEY", private)
}

func TestABadCertificateIsNamedAndNeverReplacesASoundOne(t *testing.T) {
	chain, key := issue(t, "films.example")
	nextChain, nextKey := issue(t, "next.example")
	nameless, namelessKey := issue(t)
	for cause, files := range map[string][2]string{
		"--key: ":                  {chain, key + ".missing"},
		"does not match":           {chain, nextKey},
		"switched":                 {key, chain},
		"subject alternative name": {nameless, namelessKey},
	} {
		_, err := loadCertificate(files[0], files[1])
		require.ErrorContains(t, err, cause)
	}
	c, err := loadCertificate(chain, key)
	require.NoError(t, err)
	require.NoError(t, c.checkDates(time.Now().AddDate(0, 0, 60)))
	for days, cause := range map[int]string{-1: "clock", 80: "expires", 91: "expired"} {
		require.ErrorContains(t, c.checkDates(time.Now().AddDate(0, 0, days)), cause)
	}
	require.NoError(t, os.Rename(nextChain, chain))
	require.Error(t, c.reread())
	require.Equal(t, "films.example", c.host())
	require.NoError(t, os.Rename(nextKey, key))
	require.NoError(t, c.reread())
	require.Equal(t, "next.example", c.host())
}

func TestAnOperatorIsAnAddressOrANetwork(t *testing.T) {
	got, err := parseOperators([]string{"10.9.0.7", "fd00::/64"})
	require.NoError(t, err)
	require.Equal(t, []netip.Prefix{netip.MustParsePrefix("10.9.0.7/32"), netip.MustParsePrefix("fd00::/64")}, got)
	for _, bad := range []string{"", "depot.example", "10.9.0.7:80", "10.9.0.0/33"} {
		_, err := parseOperators([]string{bad})
		require.ErrorContains(t, err, "--operator", bad)
	}
}
