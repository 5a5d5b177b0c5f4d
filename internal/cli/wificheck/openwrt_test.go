package wificheck

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/wifi"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

// uci stands in for OpenWrt's. It prints what is set, and knows one radio.
const uci = `#!/bin/sh
case "$*" in "-q get wireless.radio1.band") echo 5g ;; *default_radio1.encryption) echo none ;; -q*) exit 1 ;; set*) printf '%s\n' "$2" ;; esac
`

// firewall has the order of OpenWrt's input chain. Its limit is for a day, so that a slow machine reaches it too.
const firewall = `flush ruleset
table inet fw4 {
	chain syn_flood { limit rate 25/day burst 50 packets return; drop; }
	chain input {
		type filter hook input priority filter;
		INCLUDE
		ct state established,related accept
		tcp flags & (fin | syn | rst | ack) == syn jump syn_flood
		tcp dport 7410 accept
	}
}`

func TestOpenWrtsSetUpTakesVehiclesPastTheFirewallsLimit(t *testing.T) {
	netnstest.Run(t, func() {
		programs := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(programs, "uci"), []byte(uci), 0o700))
		path := []string{"PATH=" + programs + ":" + os.Getenv("PATH")}
		_, out, err := setUp(t, path, "openwrt/setup-wifi", "radio0", "US", "36")
		require.Error(t, err)
		require.Contains(t, out, "no 5 GHz radio")
		root, out, err := setUp(t, path, "openwrt/setup-wifi", "radio1", "US", "36")
		require.NoError(t, err, out)
		set := wifi.Values(out)
		require.Equal(t, passphrase, set["wireless.roadside.key"])
		require.Equal(t, gateway.Addr().String(), set["network.roadside.ipaddr"])
		require.Equal(t, "1", set["wireless.default_radio1.disabled"])
		require.Equal(t, "chain-pre", set["firewall.roadside_input.position"])

		require.NoError(t, exec.CommandContext(t.Context(), "ip", "link", "set", "lo", "up").Run())
		listener, err := net.Listen("tcp", "127.0.0.1:7410")
		require.NoError(t, err)
		defer listener.Close()
		m := thisMachine(t.Context())
		m.output = func(argv ...string) string { // with no limit on its time
			out, _ := exec.CommandContext(t.Context(), argv[0], argv[1:]...).Output()
			return string(out)
		}
		admitted := func(include string, within time.Duration) (n int, f findings) {
			nft := exec.CommandContext(t.Context(), "nft", "-f", "-")
			nft.Stdin = strings.NewReader(strings.Replace(firewall, "INCLUDE", include, 1))
			out, err := nft.CombinedOutput()
			require.NoError(t, err, "%s", out)
			f.checkFirewall(m, gateway.Port())
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			for ; n < 100; n++ {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
				if err != nil {
					break
				}
				require.NoError(t, conn.Close())
			}
			return n, f
		}
		n, found := admitted("", time.Second)
		require.LessOrEqual(t, n, 50)
		requireOnly(t, "drops new connections", found)
		n, found = admitted(`include "`+root+set["firewall.roadside_input.path"]+`"`, time.Minute)
		require.Equal(t, 100, n)
		requireOnly(t, "", found)
	})
}
