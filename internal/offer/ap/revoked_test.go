package ap

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

func TestNothingIsAskedOfARevokedPeer(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	stolen, err := authority.Issue(trust.RoleAP, "stolen")
	require.NoError(t, err)
	var revoked trust.Revocations
	d := &neighbours{core: &core{env: new(env)}}
	d.cfg.Credential, err = authority.Issue(trust.RoleAP, "sound")
	require.NoError(t, err)
	var asked atomic.Int32
	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Add(1) }))
	peer.TLS = stolen.ServerTLS()
	peer.StartTLS()
	defer peer.Close()
	d.cfg.Dial = new(net.Dialer).DialContext
	d.connect(&revoked)
	defer d.hangUp()
	ask := func(by http.RoundTripper) error {
		response, err := (&http.Client{Transport: by}).Get(peer.URL)
		if err == nil {
			err = response.Body.Close()
		}
		return err
	}
	require.NoError(t, ask(d.peers.Transport))
	revoked.Only(stolen.Subject(), "")
	require.Error(t, ask(d.peers.Transport), "on the open connection")
	require.Error(t, ask(d.relays.Transport), "on a new one")
	require.EqualValues(t, 1, asked.Load())
}
