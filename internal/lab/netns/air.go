package netns

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
)

const (
	// Gateway is the address that every mast has on its Wi-Fi side.
	Gateway = "192.168.0.1"
	subnet  = "192.168.0.0/16"
	// WiFi names a host's interface to the air.
	WiFi = "wlan0"
	// Uplink names a host's interface to the hub.
	Uplink = "eth0"

	// burstSeconds of a link's rate may pass at once. With less, a late timer would cost a fast link
	// part of its rate.
	burstSeconds = 0.004
	frameBytes   = 1514
	// airFrames go on the air as one, much as Wi-Fi aggregates them. A timer for each frame would take
	// more processor time than the daemons do.
	airFrames = 16
	// leastQueue holds two such bunches, and so TCP's first flight, on the slowest link.
	leastQueue = 2 * airFrames * frameBytes
	// leastRate, in bytes a second, stands in for 0, which the kernel refuses.
	leastRate = 100
)

// A Mast is a host's Wi-Fi side, with a hardware address of its own. The air around it is a bridge in the hub.
type Mast struct{ host *Host }

// A Station is a host's Wi-Fi client. Its carrier stays up, whichever mast it has joined, or none.
type Station struct{ host *Host }

// AddMast gives the host the Gateway address, and a queue for each station that may join it.
func (h *Host) AddMast(ctx context.Context, stations []Station) (Mast, error) {
	m := Mast{h}
	if err := h.addWiFi(ctx, Gateway); err != nil {
		return m, err
	}
	bridge := fmt.Sprintf("link add name %[1]s type bridge\nlink set %[1]s arp off up\nlink set %[2]s master %[1]s\n", m.air(), h.antenna())
	if err := run(ctx, bridge, "ip", "-batch", "-"); err != nil {
		return m, err
	}
	script := fmt.Sprintf("qdisc add dev %s root handle 1: htb\n%s", WiFi, class(WiFi, "1:", "1:1", leastRate, leastRate))
	for _, s := range stations {
		script += s.queue(leastRate, 0)
		script += fmt.Sprintf("filter add dev %s parent 1: prio 1 protocol ip u32 match ip dst %s/32 flowid %s\n", WiFi, s.address(), s.class())
	}
	return m, h.tc(ctx, script)
}

// AddStation gives the host a Wi-Fi client with a fixed address. It has joined no mast.
func (h *Host) AddStation(ctx context.Context) (Station, error) {
	s := Station{h}
	return s, h.addWiFi(ctx, s.address().String())
}

func (h *Host) addWiFi(ctx context.Context, address string) error {
	link := fmt.Sprintf("link add name %[1]s type veth peer name %[2]s netns %[3]s\nlink set %[1]s arp off up\n", h.antenna(), WiFi, h.name)
	if err := run(ctx, link, "ip", "-batch", "-"); err != nil {
		return err
	}
	inside := fmt.Sprintf(`link set %[1]s gso_max_segs %[2]d up
addr add %[3]s/16 dev %[1]s noprefixroute
route add %[4]s dev %[1]s congctl cubic
`, WiFi, airFrames, address, subnet)
	return run(ctx, inside, "ip", "-netns", h.name, "-batch", "-")
}

// antenna is the hub's end of the host's Wi-Fi.
func (h *Host) antenna() string { return "w" + h.IP.String() }

func (m Mast) air() string { return "a" + m.host.IP.String() }

// address ends as the host's does, and so never as the hub's and the Gateway.
func (s Station) address() netip.Addr {
	address, host := netip.MustParseAddr(Gateway).As4(), s.host.IP.As4()
	copy(address[2:], host[2:])
	return netip.AddrFrom4(address)
}

func (s Station) class() string { return fmt.Sprintf("1:%x", s.address().AsSlice()[2:]) }

// queue assures a station of nothing. So all borrow from the mast, and take turns packet by packet.
func (s Station) queue(rate, queueSeconds float64) string {
	return class(WiFi, "1:1", s.class(), leastRate, rate) + fifo(WiFi, s.class(), rate*queueSeconds)
}

// Join moves the station to a mast. It is told nothing of that.
func (s Station) Join(ctx context.Context, m Mast) error {
	return run(ctx, "", "ip", "link", "set", s.host.antenna(), "master", m.air())
}

// Leave makes the station's packets vanish, both ways.
func (s Station) Leave(ctx context.Context) error {
	return run(ctx, "", "ip", "link", "set", s.host.antenna(), "nomaster")
}

// SetRates limits what the mast sends to each of some stations, and to all together, in bytes a second.
func (m Mast) SetRates(ctx context.Context, each map[Station]float64, total, queueSeconds float64) error {
	var script strings.Builder
	script.WriteString(class(WiFi, "1:", "1:1", total, total))
	for s, rate := range each {
		script.WriteString(s.queue(rate, queueSeconds))
	}
	return m.host.tc(ctx, script.String())
}

func (h *Host) tc(ctx context.Context, script string) error {
	argv := h.Command([]string{"tc", "-batch", "-"})
	return run(ctx, script, argv[0], argv[1:]...)
}

// class makes or changes a class of a token bucket, which is sure of one rate and may borrow up to another.
func class(device, parent, id string, sure, most float64) string {
	sure, most = max(sure, leastRate), max(most, leastRate)
	burst := func(rate float64) float64 { return frameBytes + rate*burstSeconds }
	return fmt.Sprintf("class replace dev %s parent %s classid %s htb rate %.0fbps burst %.0f ceil %.0fbps cburst %.0f quantum %d\n",
		device, parent, id, sure, burst(sure), most, burst(most), frameBytes)
}

// fifo makes or changes a class's queue, and keeps what waits in it.
func fifo(device, class string, bytes float64) string {
	return fmt.Sprintf("qdisc replace dev %s parent %s bfifo limit %.0f\n", device, class, max(bytes, leastQueue))
}
