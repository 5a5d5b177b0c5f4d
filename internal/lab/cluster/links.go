package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// wan and wifi name a shipped program's interfaces.
	wan, wifi = "wan0", "wlan0"
	// So many frames may cross a link as one. On a wire they take 5 ms of the reference backhaul, and on the air
	// they are much what Wi-Fi aggregates. Fewer cost more of the processor, and more make slow links jerky.
	wireFrames, airFrames = 8, 16
)

var (
	// gateway is the address that every access point has on its Wi-Fi.
	gateway     = netip.MustParseAddr("192.168.0.1")
	wifiNetwork = netip.MustParsePrefix("192.168.0.0/16")
	everywhere  = netip.MustParsePrefix("0.0.0.0/0")
	anAlgorithm = regexp.MustCompile(`^\w+$`)
)

// LinkConfig describes the emulated links between the shipped programs, as far as their scenario doesn't.
type LinkConfig struct {
	Roughness
	// CongestionControl is every kernel's default. Empty means CUBIC.
	CongestionControl string
	// Seed fixes which backhauls lose packets, and how round trips wander.
	Seed draw.Seed
	// Trunk leads to the cluster's other machines, if it has any.
	Trunk *delayline.Trunk
}

// links is the network of a cluster of shipped programs. All their packets to each other pass through this process.
type links struct {
	LinkConfig
	city     *scenario.City
	internet delayline.Internet
	// hub is this process's own port, by which it calls the origin.
	hub    *delayline.Port
	losses []float64 // by access point
}

func newLinks(ctx context.Context, config LinkConfig, city *scenario.City, machines Machines) (*links, error) {
	l := &links{LinkConfig: config, city: city, losses: config.backhaulLosses(len(city.APs), config.Seed)}
	l.CongestionControl, l.internet.Seed = cmp.Or(l.CongestionControl, "cubic"), config.Seed
	if !anAlgorithm.MatchString(l.CongestionControl) {
		return nil, fmt.Errorf("%q is not the name of a congestion control", l.CongestionControl)
	}
	l.hub = l.internet.AddPort(hubOf(machines.This), false)
	if l.Trunk != nil {
		l.internet.Extend(l.Trunk)
	}
	for machine := range machines.Hosts {
		if machine != machines.This {
			l.internet.AddFarPort(hubOf(machine), false, machine)
		}
	}
	var hub *netns.Host
	err := hub.Attach(ctx, l.wire(hubOf(machines.This)), l.hub.Open)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make a link with the congestion control %s: %w", l.CongestionControl, err), l.close())
	}
	return l, nil
}

// hubOf gives the address at which a machine's own process is on the links.
func hubOf(machine int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 199, byte(machine >> 8), byte(machine)})
}

func (l *links) close() error {
	if l.Trunk == nil {
		return l.hub.Close()
	}
	return errors.Join(l.hub.Close(), l.Trunk.Close())
}

func (l *links) wire(address netip.Addr) netns.Device {
	return netns.Device{Name: wan, Address: address, Reaches: everywhere, Frames: wireFrames, CongestionControl: l.CongestionControl}
}

// Plugs are a shipped program's links. Only an access point has a Mast, and only a tablet a Station.
type Plugs struct {
	// Port is an access point's backhaul, a tablet's cellular link, or an origin node's, which takes no time.
	Port    *delayline.Port
	Mast    *delayline.Mast
	Station *delayline.Station

	host    *netns.Host
	devices map[*delayline.Jack]netns.Device
}

// plugIn gives a host the links of its role.
func (l *links) plugIn(ctx context.Context, host *netns.Host, role role, index int) (*Plugs, error) {
	p := &Plugs{Port: l.internet.AddPort(host.IP, l.behindNAT(role, index)), host: host}
	p.devices = map[*delayline.Jack]netns.Device{&p.Port.Jack: l.wire(host.IP)}
	ip := host.IP.As4()
	radio := netns.Device{
		Name: wifi, Address: gateway, Hardware: hardwareOf(host.IP),
		Reaches: wifiNetwork, Frames: airFrames, CongestionControl: l.CongestionControl,
	}
	switch role {
	case roleAP:
		p.Mast = l.internet.AddMast()
		p.devices[&p.Mast.Jack] = radio
		// The first placement is stored over downlinks with no limit and no loss. The round trip and a thin uplink
		// are the real ones from the start, since a site remembers them, and the placement goes by the uplinks.
		physics := &l.city.Physics
		p.Port.Set(l.backhaul(physics, l.city.APs[index].Uplink(), 0), l.backhaul(physics, math.Inf(1), 0))
	case roleTablet:
		address := gateway.As4()
		copy(address[2:], ip[2:]) // It never ends as the hub's does, and so as the gateway's.
		radio.Address, p.Station = netip.AddrFrom4(address), l.internet.AddStation(radio.Hardware)
		p.devices[&p.Station.Jack] = radio
	default:
	}
	return p, p.attach(ctx)
}

// plugInFar gives this machine's ends of the links of a host on another.
func (l *links) plugInFar(address netip.Addr, role role, index, machine int) *Plugs {
	p := &Plugs{Port: l.internet.AddFarPort(address, l.behindNAT(role, index), machine)}
	switch role {
	case roleAP:
		p.Mast = l.internet.AddFarMast(machine)
	case roleTablet:
		p.Station = l.internet.AddFarStation(hardwareOf(address), machine)
	default:
	}
	return p
}

func (l *links) behindNAT(role role, index int) bool {
	return role == roleTablet || role == roleAP && l.city.APs[index].Unreachable
}

func hardwareOf(address netip.Addr) net.HardwareAddr {
	return append(net.HardwareAddr{2, 0}, address.AsSlice()...)
}

// setBackhaul gives an access point its loss, and a rate in bytes a second.
func (l *links) setBackhaul(p *Plugs, ap int, rate float64) {
	physics, loss := &l.city.Physics, l.losses[ap]
	p.Port.Set(l.backhaul(physics, min(rate, l.city.APs[ap].Uplink()), loss), l.backhaul(physics, rate, loss))
}

func (p *Plugs) attach(ctx context.Context) error {
	for jack, device := range p.devices {
		if err := p.host.Attach(ctx, device, jack.Open); err != nil {
			return err
		}
	}
	return nil
}

// mute loses all the host's packets, until reboot.
func (p *Plugs) mute() {
	for jack := range p.devices {
		jack.Mute()
	}
}

// reboot gives the host a kernel that has forgotten its connections, and so resets them when a peer next sends.
func (p *Plugs) reboot(ctx context.Context) error {
	if err := errors.Join(p.close(), p.host.Reboot(ctx)); err != nil {
		return err
	}
	return p.attach(ctx)
}

func (p *Plugs) close() (err error) {
	for jack := range p.devices {
		err = errors.Join(err, jack.Close())
	}
	return err
}
