package delayline

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/draw"
)

// A Mast is an access point's radio. Each station that has joined it has a queue of its own each way,
// and those with packets waiting get equal airtime.
type Mast struct {
	Jack
	channel *channel
	joined  sync.Map // *association by hardware address
	// farFor is nil, unless it is on another machine. It then gives what takes a station's packets there.
	farFor func(*Station) func(*packet)
}

// A Station is a Wi-Fi client. Its carrier stays up, whichever mast it has joined, or none.
// Join, Set and Leave are for one goroutine at a time.
type Station struct {
	Jack
	address hardwareAddress
	seed    draw.Seed
	current atomic.Pointer[association]
}

type hardwareAddress [6]byte

type association struct {
	mast     *Mast
	up, down *way
	send     func(*packet)
}

// AddMast makes a radio, whose lateness counts with the Internet's.
func (n *Internet) AddMast() *Mast {
	m := &Mast{channel: newChannel(&n.lag)}
	m.ethernet, m.bunches, m.take = true, true, m.transmit
	return m
}

// AddStation makes a client, whose device must be given the address. It has joined no mast.
func (n *Internet) AddStation(address net.HardwareAddr) *Station {
	s := n.newStation(address)
	n.stations.Store(s.address, s)
	return s
}

func (n *Internet) newStation(address net.HardwareAddr) *Station {
	s := &Station{address: hardwareAddress(address), seed: n.Seed.For(address.String())}
	s.ethernet, s.bunches, s.take = true, true, s.transmit
	return s
}

func (m *Mast) transmit(p *packet) {
	send := func(joined any, p *packet) {
		a, _ := joined.(*association)
		m.channel.send(a.down, p)
	}
	to := hardwareAddress(p.data[prefixBytes:])
	if joined, found := m.joined.Load(to); found {
		send(joined, p)
		return
	}
	if toAll := to[0]&1 == 1; toAll {
		for _, joined := range m.joined.Range {
			twin := newPacket(len(p.data), p.ipAt, p.at)
			copy(twin.data, p.data)
			send(joined, twin)
		}
	}
	p.release()
}

func (s *Station) transmit(p *packet) {
	a := s.current.Load()
	if a == nil {
		p.release()
		return
	}
	a.send(p)
}

// Join moves the station to a mast, under the conditions of what it sends and receives. Neither host is told.
func (s *Station) Join(m *Mast, up, down Conditions) {
	s.Leave()
	a := &association{mast: m}
	a.up, a.down = newWays(s.seed, up, m.write, s.write)
	a.down.Conditions, a.send = down, func(p *packet) { m.channel.send(a.up, p) }
	if m.farFor != nil {
		a.send = m.farFor(s)
	}
	m.channel.change(func(time.Duration) { m.channel.ways = append(m.channel.ways, a.up, a.down) })
	m.joined.Store(s.address, a)
	s.current.Store(a)
}

// Set changes the conditions of a station that has joined a mast.
func (s *Station) Set(up, down Conditions) {
	a := s.current.Load()
	a.mast.channel.change(func(time.Duration) { a.up.Conditions, a.down.Conditions = up, down })
}

// Leave makes the station's packets vanish, both ways, with those that are under way.
func (s *Station) Leave() {
	if a := s.current.Swap(nil); a != nil {
		a.mast.joined.Delete(s.address)
		a.mast.channel.remove(a.up, a.down)
	}
}
