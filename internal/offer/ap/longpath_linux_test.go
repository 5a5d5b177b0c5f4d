package ap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/base/thrift"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
	"velmora.example/roadside.git/internal/model/duty"
)

// siteBeyond starts an access point that reaches the origin over a line, and is told its rate.
func siteBeyond(t *testing.T, c delayline.Conditions) (*site, *delayline.Line) {
	o, line := originBeyond(t, c)
	return o.site(0, func(config *Config) {
		config.Origins, config.Quota, config.Links.BackhaulRate = []string{line.Across(o.address)}, 1e9, c.Rate
	}), line
}

func TestSlowStartIsNotTakenForASlowBackhaul(t *testing.T) {
	netnstest.Run(t, func() {
		const rate = 20 * mbps
		s, _ := siteBeyond(t, delayline.Conditions{Rate: rate, RoundTrip: 200 * time.Millisecond, Queue: modemQueue})
		f := s.origin.publish("a", 1, 1, fullChunk)
		s.knows(f)
		urgent := request(f.chunk(0), true)
		urgent.Within = 12
		got, _, err := s.visit(1, nil).get(urgent)
		require.NoError(t, err)
		require.Len(t, got, fullChunk)
		require.Greater(t, s.backhaul.rate(), rate/3)
	})
}

func TestASiteFollowsAPathThatHasGrownLonger(t *testing.T) {
	netnstest.Run(t, func() {
		link := delayline.Conditions{Rate: 20 * mbps, RoundTrip: 10 * time.Millisecond, Queue: modemQueue}
		s, line := siteBeyond(t, link)
		part := s.origin.part(duty.Origin, s.origin.publish("a", 1, 24, fullChunk))
		s.origin.order(0, duty.Order{Record: *s.origin.record(1, part), Active: part})
		eventually(t, func() bool { return s.origin.chunkGets.Load() >= duty.MostFills })
		link.RoundTrip = 150 * time.Millisecond
		line.Set(link)
		eventually(t, func() bool { return s.backhaul.path.trip() >= link.RoundTrip.Seconds() })
	})
}

// The origin has far more to send for the fills than the link carries, and the kernel's buffers would take whole chunks of it.
func TestARelayTakesTheLinkFromFillsAtOnce(t *testing.T) { relayBesideFills(t, 30*time.Millisecond) }

func TestARelayTakesALongPathFromFillsToo(t *testing.T) { relayBesideFills(t, 250*time.Millisecond) }

func relayBesideFills(t *testing.T, roundTrip time.Duration) {
	netnstest.Run(t, func() {
		s, _ := siteBeyond(t, delayline.Conditions{Rate: 8 * mbps, RoundTrip: roundTrip, Queue: 2 * time.Second})
		f := s.origin.publish("a", 1, 1, fullChunk)
		s.knows(f)
		part := s.origin.part(duty.Origin, s.origin.publish("b", 1, 24, fullChunk))
		s.origin.order(0, duty.Order{Record: *s.origin.record(1, part), Active: part})
		eventually(t, func() bool { return s.origin.chunkGets.Load() > duty.MostFills })
		before := s.arrivedAtSockets()
		patient := request(f.chunk(0), true)
		patient.Within = 60
		got, _, err := s.visit(1, nil).get(patient)
		require.NoError(t, err)
		require.Len(t, got, fullChunk)
		require.Less(t, s.arrivedAtSockets()-before, fullChunk*3/2, "with an equal share each, fills would bring three times as much as the relay")
	})
}

// Each sender keeps a queue of its own, and takes a part of the others' for the path.
func TestALinkThatIsSlowerThanConfiguredGetsNoCrowdOfFills(t *testing.T) {
	netnstest.Run(t, func() {
		link := delayline.Conditions{Rate: 20 * mbps, RoundTrip: 30 * time.Millisecond, Queue: 2 * time.Second}
		s, line := siteBeyond(t, link)
		link.Rate /= 4
		line.Set(link)
		part := s.origin.part(duty.Origin, s.origin.publish("a", 1, 24, fullChunk))
		s.origin.order(0, duty.Order{Record: *s.origin.record(1, part), Active: part})
		eventually(t, func() bool { return s.arrivedAtSockets() > 2*fullChunk })
		require.LessOrEqual(t, s.origin.chunkGets.Load(), int64(2*duty.MostFills))
	})
}

// arrivedAtSockets gives the bytes that have come to the site over the backhaul, read or not.
func (s *site) arrivedAtSockets() (bytes int) {
	p := &s.backhaul.packets
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.open {
		if conn := c.Value(); conn != nil {
			link.OnSocket(conn, func(fd int) { bytes += int(thrift.TCPInfo(fd).Bytes_received) })
		}
	}
	return bytes
}
