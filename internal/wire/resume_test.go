package wire

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/trust"
)

// accessPoints starts some servers that need a credential, and gives a transport that keeps no connection.
func accessPoints(tb testing.TB, count int) (transport *http.Transport, addresses []string) {
	authority, err := trust.NewAuthority()
	require.NoError(tb, err)
	credential, err := authority.Issue(trust.RoleAP, "a")
	require.NoError(tb, err)
	for range count {
		listener, err := Listen(tb.Context(), "127.0.0.1:0")
		require.NoError(tb, err)
		handler := new(Guard).Require(http.NotFoundHandler(), trust.RoleAP)
		go func() { _ = Serve(tb.Context(), listener, credential.ServerTLS(), handler) }()
		addresses = append(addresses, listener.Addr().String())
	}
	transport = NewTransport(credential.APTLS(""), nil)
	transport.DisableKeepAlives = true
	return transport, addresses
}

func resumed(tb testing.TB, transport *http.Transport, address string) bool {
	resp, err := (&http.Client{Transport: transport}).Get("https://" + address)
	require.NoError(tb, err)
	defer resp.Body.Close()
	require.Equal(tb, http.StatusNotFound, resp.StatusCode)
	return resp.TLS.DidResume
}

func TestSessionsWithServersOfOneNameAreResumed(t *testing.T) {
	transport, addresses := accessPoints(t, 3)
	Resume(transport, len(addresses))
	for round := range 3 {
		for _, address := range addresses {
			require.Equal(t, round > 0, resumed(t, transport, address))
		}
	}
}

// BenchmarkHandshake times both ends of one request on a new connection. Run it with -cpu 1.
func BenchmarkHandshake(b *testing.B) {
	for _, kind := range []string{"full", "resumed"} {
		b.Run(kind, func(b *testing.B) {
			transport, addresses := accessPoints(b, 1)
			if kind == "resumed" {
				Resume(transport, 1)
			}
			for b.Loop() {
				resumed(b, transport, addresses[0])
			}
		})
	}
}
