// Package announce keeps the stations on a site's Wi-Fi told of its hardware address.
//
// All sites have one IP address there. A vehicle's own router that has roamed goes on sending to the last site's hardware
// address for half a minute, and the tablet behind it can't make it ask anew. But any ARP request updates what its
// hearers have for its sender (RFC 826). So the site keeps asking for an address that nobody has, which needs no privilege.
package announce

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/ipv4"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// The kernel asks once a second while a packet waits, and gives up after three.
	sendEvery = time.Second
	// listEvery finds a radio that has come up after the daemon.
	listEvery = 5 * time.Second
	// A station hears nothing until it has its keys. So after a join the site asks at each hurryEvery, for hurryFor.
	hurryEvery, hurryFor = 50 * time.Millisecond, 500 * time.Millisecond
	// The kernel won't be hurried for one address, so those requests take turns among several. Each address costs at most one
	// small broadcast a second, however many stations join.
	hurryAddresses = 32
)

// nobody has the dummy address of RFC 7600, and the port that discards.
var nobody = &net.UDPAddr{IP: net.IPv4(192, 0, 0, 8), Port: 9}

// Run announces a site that listens at an address, until ctx ends. It does so on each private network that leads nowhere
// else, since it isn't told which is the Wi-Fi. It needs Linux, and does nothing elsewhere.
func Run(ctx context.Context, listening net.Addr) {
	at, _ := netip.ParseAddrPort(listening.String()) // Any other address is on no network.
	if !at.Addr().IsLoopback() {
		run(ctx, at.Addr().Unmap(), watchJoins(ctx))
	}
}

func run(ctx context.Context, listening netip.Addr, joins <-chan struct{}) {
	socket, err := net.ListenPacket("udp4", ":0")
	if err != nil {
		slog.Warn("the site can't announce itself, so a vehicle's own router may take half a minute to find it", "error", err)
		return
	}
	defer socket.Close()
	sender := ipv4.NewPacketConn(socket)
	_ = sender.SetTTL(1) // It matters only where a proxy answers for every address.
	var ways []ipv4.ControlMessage
	var listed, joined time.Time
	for turn := 0; ctx.Err() == nil; {
		if time.Since(listed) >= listEvery {
			ways, listed = stubNetworks(listening), time.Now()
		}
		to, wait := nobody, pause.OnGrid(sendEvery, sendEvery)
		if time.Since(joined) < hurryFor {
			turn = turn%hurryAddresses + 1
			to, wait = &net.UDPAddr{IP: net.IPv4(192, 0, 2, byte(turn)), Port: nobody.Port}, hurryEvery // RFC 5737 keeps these from use.
		}
		for _, way := range ways {
			_, _ = sender.WriteTo(nil, &way, to) // The interface may have gone.
		}
		if !pause.Unless(ctx, wait, joins) {
			joined = time.Now()
			pause.For(ctx, hurryEvery)
		}
	}
}

// stubNetworks gives the private addresses, among those listened at, of the interfaces that have no route through a router.
func stubNetworks(listening netip.Addr) (ways []ipv4.ControlMessage) {
	routed, err := routedInterfaces()
	if err != nil {
		return nil
	}
	interfaces, _ := net.Interfaces() // The next listing tries again.
	for _, i := range interfaces {
		const wanted = net.FlagRunning | net.FlagBroadcast
		if i.Flags&wanted != wanted || slices.Contains(routed, i.Name) {
			continue
		}
		addresses, _ := i.Addrs()
		for _, address := range addresses {
			prefix, _ := netip.ParsePrefix(address.String())
			if ip := prefix.Addr(); ip.Is4() && ip.IsPrivate() && (listening.IsUnspecified() || listening == ip) {
				ways = append(ways, ipv4.ControlMessage{IfIndex: i.Index, Src: ip.AsSlice()})
			}
		}
	}
	return ways
}

func routedInterfaces() (names []string, err error) {
	table, err := os.ReadFile("/proc/self/net/route") //nolint:forbidigo // It is on no disk.
	for line := range strings.Lines(string(table)) {
		const name, router = 0, 2
		if fields := strings.Fields(line); len(fields) > router && fields[router] != "00000000" {
			names = append(names, fields[name])
		}
	}
	return names, err
}
