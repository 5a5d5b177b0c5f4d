package announce

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

func ip(t *testing.T, script string) string {
	cmd := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(script)
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return string(out)
}

func TestARouterThatHasRoamedLearnsTheSitesAddressAndTheBackhaulHearsNothing(t *testing.T) {
	netnstest.Run(t, func() {
		const last, own = "02:00:00:00:00:01", "02:00:00:00:00:02"
		ip(t, strings.NewReplacer("LAST", last, "OWN", own).Replace(`link set lo up
link add air0 address OWN type veth peer name router
link add wan0 type veth peer name modem
addr add 192.168.77.1/24 dev air0
addr add 10.2.0.1/24 dev wan0
link set air0 up
link set router up
link set wan0 up
link set modem up
route add default via 10.2.0.254
neigh add 192.168.77.1 dev router lladdr LAST nud reachable
`))
		// The router would not notice by itself for as long as the test waits.
		require.NoError(t, os.WriteFile("/proc/sys/net/ipv4/neigh/router/base_reachable_time_ms", []byte("3600000"), 0))
		go Run(t.Context(), &net.TCPAddr{IP: net.IPv6unspecified, Port: 7410})
		require.Eventually(t, func() bool { return strings.Contains(ip(t, "neigh show dev router\n"), own) }, time.Minute, 10*time.Millisecond)
		require.Empty(t, ip(t, "neigh show to 192.0.0.8 dev wan0 nud all\n"))
	})
}

func TestASiteAsksAnewAfterAJoinThoughItsLastRequestStillWaits(t *testing.T) {
	netnstest.Run(t, func() {
		const own = "02:00:00:00:00:02"
		ip(t, "link add air0 address "+own+" type veth peer name router\naddr add 192.168.77.1/24 dev air0\nlink set air0 up\nlink set router up\n")
		// The kernel would not repeat a request by itself for as long as the test waits.
		require.NoError(t, os.WriteFile("/proc/sys/net/ipv4/neigh/air0/retrans_time_ms", []byte("3600000"), 0))
		joins := make(chan struct{})
		go run(t.Context(), netip.IPv6Unspecified(), joins)
		require.Eventually(t, func() bool { return ip(t, "neigh show to 192.0.0.8 nud all\n") != "" }, time.Minute, 10*time.Millisecond)

		ip(t, "neigh add 192.168.77.1 dev router lladdr 02:00:00:00:00:01 nud stale\n")
		require.Eventually(t, func() bool {
			joins <- struct{}{}
			return strings.Contains(ip(t, "neigh show dev router\n"), own)
		}, time.Minute, 100*time.Millisecond)
	})
}
