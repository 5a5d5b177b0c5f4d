package ap

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

// A crowd makes requests that stay open until the test ends, each on a connection of its own.
type crowd struct {
	t       *testing.T
	handler http.Handler
	open    atomic.Int32
}

func withCrowd(t *testing.T, test func(*crowd)) {
	synctest.Test(t, func(t *testing.T) {
		c := &crowd{t: t}
		c.handler = newFairShares().limit(func(_ http.ResponseWriter, r *http.Request) error {
			c.open.Add(1)
			<-r.Context().Done()
			return nil
		})
		test(c)
	})
}

// ask gives the number of requests that were let in.
func (c *crowd) ask(credential string, host, requests int) int {
	before := c.open.Load()
	certificate := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{OrganizationalUnit: []string{string(trust.RoleTablet)}, CommonName: credential}}
	for port := range requests {
		r := httptest.NewRequestWithContext(c.t.Context(), http.MethodGet, "/", nil)
		r.RemoteAddr = fmt.Sprint("192.0.2.", host, ":", port+1)
		r.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{certificate}}}
		go c.handler.ServeHTTP(httptest.NewRecorder(), r)
	}
	synctest.Wait()
	return int(c.open.Load() - before)
}

func TestMoreConnectionsBringADeviceNoMoreThanItsShare(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		require.Equal(t, 1, c.ask("first", 1, 1))
		require.Equal(t, requestsPerDevice, c.ask("first", 2, 300))
		require.Equal(t, 11, c.ask("first", 1, 11))
	})
}

func TestMoreAddressesBringACredentialNoMoreThanItsShare(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		require.Equal(t, 1, c.ask("bus", 1, 1))
		taken := 0
		for host := range 30 {
			taken += c.ask("stolen", 2+host, 12)
		}
		require.Equal(t, requestsPerCredential, taken)
		require.Equal(t, 11, c.ask("bus", 1, 11))
	})
}

func TestAFleetThatSharesACredentialHasTheWholeAccessPoint(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		for host := range 128 {
			require.Equal(t, 2, c.ask("first", host, 2))
		}
		time.Sleep(askingLasts)
		require.Equal(t, 256, c.ask("first", 200, 256), "behind one gateway")
	})
}
