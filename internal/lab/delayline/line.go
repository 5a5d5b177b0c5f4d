package delayline

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/draw"
)

// A Line is one link that is a mirror: what is dialled at Far comes back, late, to whoever listens at Near. So
// client and server may be in one process. It changes routes with iproute2, and so belongs in a network
// namespace of its own. Its connections use CUBIC, as Linux usually does.
type Line struct {
	// Servers listen at Near, and clients dial Far. A server sees its clients at back.
	Near, Far, back netip.Addr

	jack      Jack
	channel   *channel
	out, home *way
}

// Open makes a line. Each one in a namespace has a number of its own.
func Open(ctx context.Context, number uint8, c Conditions) (*Line, error) {
	// The 16-bit halves of each address have the same sum, so exchanging them leaves all checksums right.
	l := &Line{
		Near: netip.AddrFrom4([4]byte{10, 76, number, 3}),
		Far:  netip.AddrFrom4([4]byte{10, 77, number, 2}),
		back: netip.AddrFrom4([4]byte{10, 78, number, 1}),
	}
	l.out, l.home = newWays(draw.Seed(number), c, l.reflect(l.back), l.reflect(l.Far))
	l.channel, l.jack.take = newChannel(new(lag), l.out, l.home), l.take
	name := fmt.Sprint("line", number)
	if err := l.jack.Open(name); err != nil {
		return nil, err
	}
	ip := exec.CommandContext(ctx, "ip", "-batch", "-")
	ip.Stdin = strings.NewReader(fmt.Sprintf(`link set lo up
link set %[1]s up txqueuelen 16384
addr add %[2]s/32 dev %[1]s
route add %[3]s dev %[1]s congctl cubic
route add %[4]s dev %[1]s congctl cubic
`, name, l.Near, l.Far, l.back))
	out, err := ip.CombinedOutput()
	if err != nil {
		_ = l.Close()
		return nil, fmt.Errorf("%s: %w: %s", ip, err, out)
	}
	return l, nil
}

// Set changes the conditions for the packets that are yet to be sent.
func (l *Line) Set(c Conditions) {
	l.channel.change(func(time.Duration) { l.out.Conditions, l.home.Conditions = c, c })
}

// Across gives the host:port to dial, to reach a listener's port over the line.
func (l *Line) Across(listener string) string {
	_, port, _ := net.SplitHostPort(listener) // A wrong one fails when it is dialled.
	return net.JoinHostPort(l.Far.String(), port)
}

// Close removes the line.
func (l *Line) Close() error { return l.jack.Close() }

func (l *Line) take(p *packet) {
	switch {
	case p.isIPv4() && p.address(destinationAt) == l.Far:
		l.channel.send(l.out, p)
	case p.isIPv4() && p.address(destinationAt) == l.back:
		l.channel.send(l.home, p)
	default:
		p.release()
	}
}

// reflect hands packets back to the host, as if they came from another address.
func (l *Line) reflect(from netip.Addr) func(*packet) {
	return func(p *packet) {
		copy(p.ip()[sourceAt:], from.AsSlice())
		copy(p.ip()[destinationAt:], l.Near.AsSlice())
		l.jack.write(p)
	}
}
