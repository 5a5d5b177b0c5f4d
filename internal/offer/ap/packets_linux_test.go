package ap

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
	"velmora.example/roadside.git/internal/model/duty"
)

// fillsThrough has a site fill a title over a line that has just begun to drop the packets over a size.
func fillsThrough(t *testing.T, largest int) *site {
	link := delayline.Conditions{Rate: 20 * mbps, RoundTrip: 10 * time.Millisecond, Queue: modemQueue}
	s, line := siteBeyond(t, link)
	eventually(t, s.upstream.connected)
	link.LargestPacket = largest
	line.Set(link)
	part := s.origin.part(duty.Origin, s.origin.publish("a", 1, 2, 100_000))
	s.origin.order(0, duty.Order{Record: *s.origin.record(1, part), Active: part})
	return s
}

func withinAMinute(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 50*time.Millisecond)
}

func TestASiteFillsThroughATunnelThatDropsFullPacketsAndSaysSo(t *testing.T) {
	netnstest.Run(t, func() {
		s := fillsThrough(t, 1420)
		withinAMinute(t, func() bool { return len(s.Offered()) == 2 })
		s.mu.Lock()
		defer s.mu.Unlock()
		require.Contains(t, s.service.serviceAt(s.now()).Packets.Fault(), "keeps to 1280 bytes")
	})
}

func TestASiteFillsThroughALinkThatIsTooNarrowForIPv6(t *testing.T) {
	netnstest.Run(t, func() {
		s := fillsThrough(t, 1000)
		withinAMinute(t, func() bool { return len(s.Offered()) == 2 })
	})
}

// choking is a listener whose connections go dead at their first long write, while it is set. So does a link that
// joins packets before it drops the large ones.
type choking struct {
	net.Listener
	set *atomic.Bool
}

type chokedConn struct {
	net.Conn
	set  *atomic.Bool
	dead atomic.Bool
}

func (l choking) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &chokedConn{Conn: conn, set: l.set}, err
}

func (c *chokedConn) Write(p []byte) (int, error) {
	if c.dead.Load() || len(p) > 2000 && c.set.Load() {
		c.dead.Store(true)
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestASiteThatNoPacketSizeHelpsIsNotReadyUntilTheLinkIsMended(t *testing.T) {
	t.Parallel()
	var choked atomic.Bool
	o := newOriginOn(t, network{listen: func(t testing.TB) net.Listener { return choking{listen(t), &choked} }})
	s := o.site(0)
	choked.Store(true)
	part := o.part(duty.Origin, o.publish("a", 1, 2, 100_000))
	o.order(0, duty.Order{Record: *o.record(1, part), Active: part})
	withinAMinute(t, func() bool { return s.ready(t.Context()) != nil })
	require.ErrorContains(t, s.ready(t.Context()), "drops large packets, so no chunk comes")
	choked.Store(false)
	withinAMinute(t, func() bool { return s.ready(t.Context()) == nil && len(s.Offered()) == 2 })
}

func TestABackhaulThatBringsNothingShowsNoLoad(t *testing.T) {
	netnstest.Run(t, func() {
		link := delayline.Conditions{Rate: 20 * mbps, RoundTrip: 10 * time.Millisecond, Queue: modemQueue}
		s, line := siteBeyond(t, link)
		f := s.origin.publish("a", 1, 1, fullChunk)
		s.knows(f)
		link.LargestPacket = 500
		line.Set(link)
		relay := request(f.chunk(0), true)
		relay.Within = 12
		_, _, err := s.visit(1, nil).get(relay)
		require.Error(t, err)
		service, _ := s.after(0)
		require.Zero(t, service.Backhaul)
	})
}
