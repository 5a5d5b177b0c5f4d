package tabletcmd

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

// wireBox gives this process a modem, a roof radio and a cabin, and the host that is at the far end of all three.
func wireBox(t *testing.T) *netns.Host {
	network, err := netns.New(t.Context())
	require.NoError(t, err)
	outside, err := network.AddHost(t.Context())
	require.NoError(t, err)
	script := ""
	for name, subnet := range map[string]string{"wwan0": "10.64.0.", "wlan0": "192.168.77.", "cabin0": "10.42.0."} {
		script += strings.NewReplacer("NAME", name, "NET", subnet, "OUT", "h"+outside.IP.String()).Replace(`ip link add NAME up type veth peer name NAME netns OUT
ip address add NET2/24 dev NAME; ip -n OUT address add NET1/24 dev NAME; ip -n OUT link set NAME up
`)
	}
	out, err := exec.CommandContext(t.Context(), "sh", "-ec", script+"ip route add default via 10.64.0.1").CombinedOutput()
	require.NoError(t, err, "%s", out)
	return outside
}

func isAnswered(ctx context.Context, host *netns.Host, from, url string) bool {
	dial := func(ctx context.Context, network, address string) (c net.Conn, err error) {
		err = host.Do(func() error {
			c, err = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).DialContext(ctx, network, address)
			return err
		})
		return c, err
	}
	client := http.Client{Timeout: time.Minute, Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
	answer, err := client.Do(request)
	return err == nil && answer.Body.Close() == nil
}

func TestABoxAnswersNobodyOnItsModemOrItsRoofRadio(t *testing.T) {
	netnstest.Run(t, func() {
		outside, keys := wireBox(t), filepath.Join(t.TempDir(), "keys")
		_, err := trust.Init(keys)
		require.NoError(t, err)
		chain, key := issue(t, "films.example")
		for n, interfaces := range [][]string{nil, {"--wifi-interface", "wlan0", "--cellular-interface", "wwan0"}} {
			plain, secure := []string{":7480", ":7481"}[n], []string{":443", ":444"}[n]
			cmd := Command()
			cmd.SetOut(io.Discard)
			cmd.SetArgs(append(interfaces, "--bundle", filepath.Join(keys, "bundle.pem"), "--spool", t.TempDir(), "--gateway", "192.168.77.1:7410",
				"--origin", "10.64.0.1", "--listen", plain, "--https", secure, "--certificate", chain, "--key", key))
			ctx, stop := context.WithCancel(t.Context())
			ended := make(chan error)
			go func() { ended <- cmd.ExecuteContext(ctx) }()
			for scheme, port := range map[string]string{"http://": plain, "https://": secure} {
				require.Eventually(t, func() bool { return isAnswered(ctx, outside, "10.42.0.1", scheme+"10.42.0.2"+port) }, time.Minute, 20*time.Millisecond)
				for _, from := range []string{"10.64.0.1", "192.168.77.1"} {
					for _, to := range []string{"10.64.0.2", "192.168.77.2", "10.42.0.2"} {
						require.False(t, isAnswered(ctx, outside, from, scheme+to+port), "%s calls %s", from, scheme+to+port)
					}
				}
			}
			stop()
			require.NoError(t, <-ended)
		}
	})
}
