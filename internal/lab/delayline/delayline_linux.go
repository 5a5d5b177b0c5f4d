// Package delayline puts a round trip and a rate between real TCP sockets, on kernels that have no netem.
//
// A Line is a mirror: what is dialled at Far comes back, late, to whoever listens at Near. So client and server may
// be in one process. It changes routes, and so belongs in a network namespace of its own. It needs iproute2, and
// the right to open /dev/net/tun.
package delayline

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	largestPacket = 1500
	// mostInFlight is over a second of 100 Mbps, in packets.
	mostInFlight = 1 << 14
	// Where an IPv4 header has its addresses.
	sourceAt, destinationAt, headerBytes = 12, 16, 20
)

// Conditions describe a link. They hold for each way by itself.
type Conditions struct {
	// Rate is in bytes of IP packets a second. With 0, all are lost.
	Rate      float64
	RoundTrip time.Duration
	// Queue is the longest that a packet waits for its turn. One that would wait longer is lost.
	Queue time.Duration
	// LargestPacket, unless 0, has larger ones lost without a word, as in a tunnel whose ICMP is filtered.
	LargestPacket int
}

// A Line is one link. Its connections use CUBIC, as Linux usually does.
type Line struct {
	// Servers listen at Near, and clients dial Far. A server sees its clients at back.
	Near, Far, back netip.Addr

	device     *os.File
	conditions atomic.Pointer[Conditions]
	running    sync.WaitGroup
}

type packet struct {
	bytes [largestPacket]byte
	size  int
	due   time.Time
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// Open makes a line. Each one in a namespace has a number of its own.
func Open(ctx context.Context, number uint8, c Conditions) (*Line, error) {
	// The 16-bit halves of each address have the same sum, so exchanging them leaves all checksums right.
	l := &Line{
		Near: netip.AddrFrom4([4]byte{10, 76, number, 3}),
		Far:  netip.AddrFrom4([4]byte{10, 77, number, 2}),
		back: netip.AddrFrom4([4]byte{10, 78, number, 1}),
	}
	l.Set(c)
	name := fmt.Sprint("line", number)
	var err error
	l.device, err = openDevice(name)
	if err != nil {
		return nil, err
	}
	ip := exec.CommandContext(ctx, "ip", "-batch", "-")
	ip.Stdin = strings.NewReader(fmt.Sprintf(`link set lo up
link set %[1]s up txqueuelen %[5]d
addr add %[2]s/32 dev %[1]s
route add %[3]s dev %[1]s congctl cubic
route add %[4]s dev %[1]s congctl cubic
`, name, l.Near, l.Far, l.back, mostInFlight))
	out, err := ip.CombinedOutput()
	if err != nil {
		_ = l.device.Close()
		return nil, fmt.Errorf("%s: %w: %s", ip, err, out)
	}
	l.running.Go(l.carry)
	return l, nil
}

func openDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	if err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("making the device %s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// Set changes the conditions for the packets that are yet to be sent.
func (l *Line) Set(c Conditions) { l.conditions.Store(&c) }

// Across gives the host:port to dial, to reach a listener's port over the line.
func (l *Line) Across(listener string) string {
	_, port, _ := net.SplitHostPort(listener) // A wrong one fails when it is dialled.
	return net.JoinHostPort(l.Far.String(), port)
}

// Close removes the line.
func (l *Line) Close() error {
	defer l.running.Wait()
	return l.device.Close()
}

// A way is one direction of a line.
type way struct {
	// from is where its packets seem to come from.
	from     netip.Addr
	free     time.Time
	inFlight chan *packet
}

// carry takes in packets until the line is closed.
func (l *Line) carry() {
	ways := map[netip.Addr]*way{l.Far: {from: l.back}, l.back: {from: l.Far}}
	for _, w := range ways {
		w.inFlight = make(chan *packet, mostInFlight)
		defer close(w.inFlight)
		l.running.Go(func() { l.deliver(w) })
	}
	for {
		p, _ := packets.Get().(*packet)
		var err error
		p.size, err = l.device.Read(p.bytes[:])
		if err != nil {
			return
		}
		w := ways[netip.AddrFrom4([4]byte(p.bytes[destinationAt:headerBytes]))]
		isIPv4 := p.bytes[0]>>4 == 4
		if isIPv4 && w != nil {
			w.take(p, l.conditions.Load())
		}
	}
}

func (w *way) take(p *packet, c *Conditions) {
	now := time.Now()
	wait := max(w.free.Sub(now), 0)
	if c.Rate <= 0 || wait > c.Queue || c.LargestPacket > 0 && p.size > c.LargestPacket {
		return
	}
	w.free = now.Add(wait + time.Duration(float64(p.size)/c.Rate*float64(time.Second)))
	p.due = w.free.Add(c.RoundTrip / 2)
	w.inFlight <- p
}

func (l *Line) deliver(w *way) {
	for p := range w.inFlight {
		time.Sleep(time.Until(p.due))
		copy(p.bytes[sourceAt:], w.from.AsSlice())
		copy(p.bytes[destinationAt:], l.Near.AsSlice())
		_, _ = l.device.Write(p.bytes[:p.size]) // The line is closed, or has lost a packet.
		packets.Put(p)
	}
}
