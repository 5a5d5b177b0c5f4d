package delayline

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/draw"
)

// An Internet carries IPv4 between its ports. A packet crosses its sender's link, and then its receiver's.
type Internet struct {
	// Seed fixes how round trips wander.
	Seed draw.Seed

	ports, stations sync.Map // by address
	lag             lag
	trunk           *Trunk
}

// Lag gives the packets that have crossed a link since the last call, radios included, and how many
// of them this machine delivered more than TolerableLag after their time.
func (n *Internet) Lag() (packets, late int64) { return n.lag.packets.Swap(0), n.lag.late.Swap(0) }

// A Port is one host's link to an Internet. It takes no time until it is Set.
type Port struct {
	Jack
	internet *Internet
	channel  *channel
	up, down *way
	// dialled is nil, unless the host is behind NAT. It then has the flows that the host has sent on, and no other gets in.
	dialled *sync.Map
}

// AddPort adds a host. Behind NAT it keeps its address, but hears only from the addresses and ports that
// it has sent to, and never from another host behind NAT.
func (n *Internet) AddPort(address netip.Addr, behindNAT bool) *Port {
	p := n.newPort(address, behindNAT)
	n.ports.Store(address, p)
	return p
}

func (n *Internet) newPort(address netip.Addr, behindNAT bool) *Port {
	p := &Port{internet: n}
	if behindNAT {
		p.dialled = new(sync.Map)
	}
	p.up, p.down = newWays(n.Seed.For(address.String()), ideal, p.route, p.receive)
	p.channel = newChannel(&n.lag, p.up, p.down)
	p.bunches, p.take = true, func(sent *packet) { p.channel.send(p.up, sent) }
	return p
}

// Set changes the conditions of what the host sends, and of what it receives.
func (p *Port) Set(up, down Conditions) {
	p.channel.change(func(time.Duration) { p.up.Conditions, p.down.Conditions = up, down })
}

func (p *Port) route(sent *packet) {
	if p.dialled != nil && sent.isIPv4() {
		p.dialled.LoadOrStore(flowOf(sent, true), nil)
	}
	p.internet.forward(sent, p.dialled != nil)
}

// forward takes a packet that has crossed its sender's link to its receiver's.
func (n *Internet) forward(sent *packet, fromBehindNAT bool) {
	var to *Port
	if sent.isIPv4() {
		found, _ := n.ports.Load(sent.address(destinationAt))
		to, _ = found.(*Port)
	}
	switch {
	case to == nil || fromBehindNAT && to.dialled != nil:
		sent.release()
	case to.far != nil:
		to.far(sent)
	default:
		to.channel.send(to.down, sent)
	}
}

func (p *Port) receive(got *packet) {
	if p.dialled != nil {
		if _, wanted := p.dialled.Load(flowOf(got, false)); !wanted {
			got.release()
			return
		}
	}
	p.write(got)
}

// A flow is a conversation, as the host behind NAT sees it. A fragment's has no ports.
type flow struct {
	protocol      byte
	peer          [4]byte
	own, peerPort uint16
}

func flowOf(p *packet, outward bool) flow {
	const offsetOrMore = 0x3fff
	ip := p.ip()
	f := flow{protocol: ip[protocolAt], peer: p.address(destinationAt).As4()}
	whole := binary.BigEndian.Uint16(ip[fragmentAt:])&offsetOrMore == 0
	if whole && (f.protocol == syscall.IPPROTO_TCP || f.protocol == syscall.IPPROTO_UDP) {
		f.own, f.peerPort = binary.BigEndian.Uint16(p.transport()), binary.BigEndian.Uint16(p.transport()[2:])
	}
	if !outward {
		f.peer, f.own, f.peerPort = p.address(sourceAt).As4(), f.peerPort, f.own
	}
	return f
}
