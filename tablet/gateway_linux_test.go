package tablet

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
	"velmora.example/roadside.git/tablet/internal/link"
)

const gatewayIP = "192.168.77.1"

func ip(t *testing.T, script string) string {
	cmd := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(script)
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return string(out)
}

// addWiFi makes an interface whose carrier stays up, whichever mast is on its bridge.
func addWiFi(t *testing.T, name, bridge, address string) {
	ip(t, strings.NewReplacer("NAME", name, "BRIDGE", bridge, "ADDRESS", address).Replace(`link set lo up
link add BRIDGE type bridge
link add NAME type veth peer name NAME-port
link set BRIDGE arp off up
link set NAME-port master BRIDGE arp off up
link set NAME up
addr add ADDRESS/24 dev NAME
`))
}

// addMast gives an access point the gateway's address, in a namespace and with a MAC address of its own.
// The other end of its link has the given name.
func (w *world) addMast(name string, a *fakeAP) {
	listeners := make(chan net.Listener)
	go func() {
		defer close(listeners)
		runtime.LockOSThread() // The thread ends with this goroutine, so nothing else runs in its namespace.
		require.NoError(w, unix.Unshare(unix.CLONE_NEWNET))
		ip(w.T, fmt.Sprintf("link add radio type veth peer name %s netns %d\nlink set radio up\naddr add %s/24 dev radio\n", name, os.Getpid(), gatewayIP))
		listener, err := net.Listen("tcp", ":7410")
		require.NoError(w, err)
		listeners <- listener
	}()
	listener := <-listeners
	require.NotNil(w, listener)
	w.Cleanup(func() { _ = listener.Close() })
	ip(w.T, "link set "+name+" arp off up\n")
	go relay(listener, a.address)
}

func relay(listener net.Listener, address string) {
	for {
		front, err := listener.Accept()
		if err != nil {
			return
		}
		back, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		for _, ends := range [][2]net.Conn{{front, back}, {back, front}} {
			go func() {
				_, _ = io.Copy(ends[0], ends[1])
				_ = ends[0].Close()
			}()
		}
	}
}

func init() { runtime.LockOSThread() } // The main thread can't end, so it must never take a mast's namespace.

func TestGatewayFollowsARoamToAnotherMAC(t *testing.T) {
	netnstest.Run(t, func() {
		// The decoy has the gateway's address too, and the machine's routing prefers it.
		addWiFi(t, "decoy0", "depot", "192.168.77.3")
		addWiFi(t, "wlan0", "air", "192.168.77.2")
		// With this the kernel would not notice a roam by itself for as long as the test waits.
		require.NoError(t, os.WriteFile("/proc/sys/net/ipv4/neigh/wlan0/base_reachable_time_ms", []byte("3600000"), 0))
		require.NoError(t, os.WriteFile("/proc/sys/net/ipv4/conf/all/rp_filter", []byte("2"), 0))
		w := newWorld(t)
		film := w.film(4, 0.2)
		for i := range int32(3) {
			w.addMast(fmt.Sprint("mast", i), w.ap(&fakeAP{index: i}))
		}
		ip(t, "link set mast2 master depot\nlink set mast0 master air\n")

		r := w.rider(func(c *Config) { c.Locator = Gateway{Address: gatewayIP + ":7410", Link: OnInterface("wlan0")} })
		for _, ap := range []int32{0, 1, 0} {
			ip(t, fmt.Sprintf("link set mast%d nomaster\nlink set mast%d master air\n", 1-ap, ap))
			roamed := time.Now()
			r.until(func() bool { return r.radio != nil && r.radio.ap == ap })
			t.Logf("joined access point %d after %v", ap, time.Since(roamed))
		}
		var beforeFade *radio
		r.locked(func() { beforeFade = r.radio })
		ip(t, "link set mast0 nomaster\n")
		time.Sleep(2 * apapi.ShortestPulse)
		ip(t, "link set mast0 master air\n")
		time.Sleep(apapi.Patience)
		r.locked(func() { require.Same(t, beforeFade, r.radio, "a short fade cost the tablet its connection") })
		r.play(r.watch(0), film, 0, 4)
		r.locked(func() { require.NotContains(t, r.joins, int32(2)) })

		_, err := OnInterface("wwan0").Dial(t.Context(), "tcp", w.origin)
		require.ErrorContains(t, err, `"wwan0": no such device`)
	})
}

func TestOnlyTheGatewaysLearnedAddressIsForgotten(t *testing.T) {
	netnstest.Run(t, func() {
		addWiFi(t, "wlan0", "air", "192.168.77.2")
		for address, state := range map[string]string{gatewayIP: "reachable", "fe80::1": "stale", "192.168.77.10": "reachable", "192.168.77.9": "permanent"} {
			ip(t, fmt.Sprintf("neigh add %s dev wlan0 lladdr 02:00:00:00:00:07 nud %s\n", address, state))
		}
		for _, address := range []string{gatewayIP, "fe80::1", "192.168.77.9", "192.168.77.50"} {
			require.NoError(t, link.ForgetNeighbour(netip.MustParseAddr(address)))
		}
		var left []string
		for line := range strings.Lines(ip(t, "neigh show dev wlan0 nud reachable nud stale nud permanent\n")) {
			left = append(left, strings.Fields(line)[0])
		}
		require.ElementsMatch(t, []string{"192.168.77.9", "192.168.77.10"}, left)
	})
}
