package cluster

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
	"velmora.example/roadside.git/internal/scenario"
)

// A bed has an origin node, a tablet and three sites, and no program on any. Site 0 has a thin uplink, and the others are behind NAT.
type bed struct {
	*links
	origin, tablet *Plugs
	sites          [3]*Plugs
}

func newBed(t *testing.T, config LinkConfig) *bed {
	network, err := netns.New(t.Context())
	require.NoError(t, err)
	city := &scenario.City{Physics: scenario.Reference(), APs: []scenario.AP{{OwnUplink: true, UplinkMbps: 2}, {Unreachable: true}, {Unreachable: true}}}
	b := &bed{}
	b.links, err = newLinks(t.Context(), config, city, Machines{})
	require.NoError(t, err)
	add := func(r role, index int) *Plugs {
		host, err := network.AddUnwiredHost(t.Context())
		require.NoError(t, err)
		plugs, err := b.plugIn(t.Context(), host, r, index)
		require.NoError(t, err)
		return plugs
	}
	b.origin, b.tablet = add(roleOrigin, 0), add(roleTablet, 0)
	for i := range b.sites {
		b.sites[i] = add(roleAP, i)
		b.setBackhaul(b.sites[i], i, scenario.BytesPerSecond(20))
	}
	return b
}

// connect has one host dial another at an address, and gives both ends.
func connect(t *testing.T, from, to *Plugs, address string, patience time.Duration) (client, server net.Conn, err error) {
	var listener net.Listener
	require.NoError(t, to.host.Do(func() (err error) {
		listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", address+":0")
		return err
	}))
	defer listener.Close()
	err = from.host.Do(func() (err error) {
		client, err = (&net.Dialer{Timeout: patience}).DialContext(t.Context(), "tcp", listener.Addr().String())
		return err
	})
	if err == nil {
		server, err = listener.Accept()
	}
	return client, server, err
}

func mustConnect(t *testing.T, from, to *Plugs) (client, server net.Conn) {
	client, server, err := connect(t, from, to, to.host.IP.String(), time.Minute)
	require.NoError(t, err)
	return client, server
}

// carry sends random bytes, checks them, and gives the time that they took.
func carry(t *testing.T, from, to net.Conn, size int) time.Duration {
	sent, got, began := make([]byte, size), make([]byte, size), time.Now()
	_, _ = rand.Read(sent)
	go func() { _, _ = from.Write(sent) }()
	require.NoError(t, to.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := io.ReadFull(to, got)
	require.NoError(t, err)
	require.Equal(t, sent, got)
	return time.Since(began)
}

func socket(t *testing.T, c net.Conn, do func(fd int)) {
	raw, err := c.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) { do(int(fd)) }))
}

func TestBackhaulsHaveRoundTripsThinUplinksAndNAT(t *testing.T) {
	netnstest.Run(t, func() {
		b := newBed(t, LinkConfig{})
		began := time.Now()
		hidden, thin := mustConnect(t, b.sites[1], b.sites[0])
		require.GreaterOrEqual(t, time.Since(began), 60*time.Millisecond, "two backhauls")
		require.Greater(t, carry(t, thin, hidden, 250_000), time.Second)

		for _, from := range []*Plugs{b.origin, b.sites[0], b.sites[2]} {
			_, _, err := connect(t, from, b.sites[1], b.sites[1].host.IP.String(), 300*time.Millisecond)
			require.ErrorContains(t, err, "timeout")
		}
	})
}

func TestALossyRadioCarriesTheRightBytesByAnyCongestionControl(t *testing.T) {
	netnstest.Run(t, func() {
		b := newBed(t, LinkConfig{Roughness: Roughness{RadioLoss: 0.01, RadioRTTMs: []float64{1, 4}}})
		up, down := b.Radio(&b.city.Physics, 1)
		b.tablet.Station.Join(b.sites[0].Mast, up, down)
		tablet, site, err := connect(t, b.tablet, b.sites[0], gateway.String(), time.Minute)
		require.NoError(t, err)
		for _, end := range []net.Conn{tablet, site} {
			socket(t, end, func(fd int) {
				name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
				require.NoError(t, err)
				require.Equal(t, "cubic", name)
				require.NoError(t, unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
			})
		}
		carry(t, site, tablet, 3_000_000)
		socket(t, site, func(fd int) {
			name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.NoError(t, err)
			require.Equal(t, "reno", name)
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			require.Greater(t, info.Total_retrans, uint32(5), "about 20 frames are lost")
		})
	})
}

func TestAPowerCutIsSilentAndARebootResets(t *testing.T) {
	netnstest.Run(t, func() {
		b := newBed(t, LinkConfig{})
		site, origin := mustConnect(t, b.sites[0], b.origin)
		b.origin.mute()
		require.NoError(t, origin.Close()) // as when its process is killed
		require.NoError(t, site.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
		_, err := site.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, b.origin.reboot(t.Context()))
		require.NoError(t, site.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err = site.Write([]byte{1})
		require.NoError(t, err)
		_, err = site.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		site, origin = mustConnect(t, b.sites[0], b.origin)
		carry(t, origin, site, 1000)
	})
}

func TestRoughnessIsReadAndDealtOut(t *testing.T) {
	t.Parallel()
	load := func(text string) (Roughness, error) {
		path := filepath.Join(t.TempDir(), "links.json")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return LoadRoughness(path)
	}
	r, err := load(`{"backhaul_loss": [[0.25, 0.005], [0.125, 0.02]], "cellular_rtt_ms": [40, 90]}`)
	require.NoError(t, err)
	require.ElementsMatch(t, []float64{0.005, 0.005, 0.02, 0, 0, 0, 0, 0}, r.backhaulLosses(8, 1))
	_, down := r.Cellular(new(scenario.Reference()), 1)
	require.Equal(t, [2]time.Duration{40 * time.Millisecond, 50 * time.Millisecond}, [2]time.Duration{down.RoundTrip, down.Wander})

	for text, want := range map[string]string{
		`{"radio_los": 0.1}`:                          "radio_los",
		`{"radio_loss": 2}`:                           "from 0 to 1",
		`{"radio_rtt_ms": [60, 5]}`:                   "the least and the most",
		`{"backhaul_loss": [[0.7, 0.1], [0.7, 0.1]]}`: "add up to 1",
	} {
		_, err := load(text)
		require.ErrorContains(t, err, want)
	}
}
