package delayline

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// A Trunk joins the Internets of several machines into one. Each packet crosses it as one datagram.
// Every link is worked out where its queue is: a backhaul or a cellular link on its host's machine, and a radio on its mast's.
type Trunk struct {
	socket   *net.UDPConn
	machines []*farEnd
	crossed  lag
	lost     atomic.Int64
}

// A farEnd is another machine. Only the trunk's reader uses what follows sent.
type farEnd struct {
	address netip.AddrPort
	sent    atomic.Int64

	highest int64
	// offset is the least by which this machine's clock has lately been ahead of a datagram's, and heard when the last one came.
	offset, heard time.Duration
}

// A label follows each packet on a trunk.
type label struct {
	route   route
	station hardwareAddress
	number  int64
	sentAt  time.Duration
}

const labelBytes = 1 + 6 + 8 + 8

// A route says where a packet goes on from the end of a trunk.
type route byte

const (
	toPort route = iota
	toStation
	fromStation
)

// clockDrift is the most by which two machines' clocks are taken to run apart.
const clockDrift = 2e-4

// NewTrunk takes over a socket. The addresses are those of all machines' sockets, in the same order everywhere.
func NewTrunk(socket *net.UDPConn, machines []netip.AddrPort) (*Trunk, error) {
	const buffer = 32 << 20 // The kernel may grant less.
	t := &Trunk{socket: socket}
	for _, address := range machines {
		t.machines = append(t.machines, &farEnd{address: address})
	}
	return t, errors.Join(socket.SetReadBuffer(buffer), socket.SetWriteBuffer(buffer))
}

// Close ends the trunk.
func (t *Trunk) Close() error { return t.socket.Close() }

// Lag gives the packets that were sent to this machine since the last call, and how many of them
// came more than TolerableLag behind the quickest, or not at all.
func (t *Trunk) Lag() (packets, late, lost int64) {
	lost = t.lost.Swap(0)
	return t.crossed.packets.Swap(0) + lost, t.crossed.late.Swap(0), lost
}

// sender gives what takes packets to a machine.
func (t *Trunk) sender(machine int, r route, station hardwareAddress) func(*packet) {
	end := t.machines[machine]
	return func(p *packet) {
		datagram := label{r, station, end.sent.Add(1), clock()}.appendTo(p.data)
		_, _ = t.socket.WriteToUDPAddrPort(datagram, end.address) // The far end counts it as lost.
		p.release()
	}
}

func (l label) appendTo(data []byte) []byte {
	data = append(append(data, byte(l.route)), l.station[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(l.number)), uint64(l.sentAt))
}

func readLabel(data []byte) label {
	return label{route(data[0]), hardwareAddress(data[1:]), int64(binary.BigEndian.Uint64(data[7:])), time.Duration(binary.BigEndian.Uint64(data[15:]))}
}

// read hands on what the other machines send, until the trunk is closed.
func (t *Trunk) read(take func(label, *packet)) {
	ends := map[netip.AddrPort]*farEnd{}
	for _, end := range t.machines {
		ends[end.address] = end
	}
	buffer := make([]byte, 1<<16)
	for {
		size, from, err := t.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		end := ends[from]
		if size -= labelBytes; end == nil || size < prefixBytes+etherBytes {
			continue
		}
		l, p := readLabel(buffer[size:]), newPacket(size, prefixBytes, clock())
		if l.route != toPort {
			p.ipAt += etherBytes
		}
		copy(p.data, buffer)
		t.count(end, l, p.at)
		take(l, p)
	}
}

// count takes the numbers that were skipped for lost, until they turn up.
func (t *Trunk) count(end *farEnd, l label, now time.Duration) {
	offset := now - l.sentAt
	if end.highest == 0 {
		end.offset = offset
	}
	end.offset = min(offset, end.offset+time.Duration(clockDrift*float64(now-end.heard)))
	t.lost.Add(max(l.number-end.highest, 0) - 1)
	end.highest, end.heard = max(end.highest, l.number), now
	t.crossed.packets.Add(1)
	if offset-end.offset > TolerableLag {
		t.crossed.late.Add(1)
	}
}

// Extend joins the Internet to those of other machines. Each must add the same hosts, the others' as far ones.
func (n *Internet) Extend(t *Trunk) {
	n.trunk = t
	go t.read(n.takeFromTrunk)
}

// AddFarPort adds a host that is on another machine.
func (n *Internet) AddFarPort(address netip.Addr, behindNAT bool, machine int) *Port {
	p := n.newPort(address, behindNAT)
	p.far = n.trunk.sender(machine, toPort, hardwareAddress{})
	n.ports.Store(address, p)
	return p
}

// AddFarMast adds a radio that is on another machine. A station that joins it must do so on both.
func (n *Internet) AddFarMast(machine int) *Mast {
	m := n.AddMast()
	m.farFor = func(s *Station) func(*packet) { return n.trunk.sender(machine, fromStation, s.address) }
	return m
}

// AddFarStation adds a client that is on another machine.
func (n *Internet) AddFarStation(address net.HardwareAddr, machine int) *Station {
	s := n.newStation(address)
	s.far = n.trunk.sender(machine, toStation, s.address)
	n.stations.Store(s.address, s)
	return s
}

func (n *Internet) takeFromTrunk(l label, p *packet) {
	found, _ := n.stations.Load(l.station)
	station, _ := found.(*Station)
	switch {
	case l.route == toPort:
		n.forward(p, false)
	case l.route == fromStation && station != nil:
		station.transmit(p)
	case l.route == toStation && station != nil && station.current.Load() != nil:
		station.write(p)
	default:
		p.release()
	}
}
