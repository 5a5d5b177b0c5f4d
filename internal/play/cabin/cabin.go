// Package cabin keeps a tablet's ports to those who are on board. A port that is open on every interface is open on the
// modem and the roof radio too, where anybody could take films that no cap counts.
// journal/bugs/box-serves-films-out-of-its-modem.md has the reasons.
package cabin

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// Uplinks are a tablet's ways out of its vehicle.
type Uplinks struct {
	// Gateway and Origins are hosts, with or without a port.
	Gateway string
	Origins []string
	// WiFi and Cellular name the interfaces for those. An empty one is as the machine routes it.
	WiFi, Cellular string
}

// Listener hangs up on each client that is not on board, before it has read or sent a byte.
// The trusted networks are served wherever they are.
func (u Uplinks) Listener(port net.Listener, trusted []netip.Prefix) net.Listener {
	return &listener{Listener: port, uplinks: u, trusted: trusted, warning: rate.Sometimes{Interval: time.Minute}}
}

type listener struct {
	net.Listener
	uplinks Uplinks
	trusted []netip.Prefix
	warning rate.Sometimes
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		err = l.check(addressOf(c.LocalAddr().String()), addressOf(c.RemoteAddr().String()))
		if err == nil {
			return c, nil
		}
		l.warning.Do(func() {
			slog.Warn("a client that is not on board is turned away", "client", c.RemoteAddr(), "error", err)
		})
		c.Close()
	}
}

// check reads the interfaces anew for each client, since a modem's comes and goes.
func (l *listener) check(local, client netip.Addr) error {
	if client.IsLoopback() || slices.ContainsFunc(l.trusted, func(p netip.Prefix) bool { return p.Contains(client.WithZone("")) }) {
		return nil
	}
	m, err := thisMachine()
	if err != nil {
		return err
	}
	return l.uplinks.check(m, addressOf(l.Addr().String()), local, client)
}

// addressOf takes a host with or without a port. It gives the zero address for a name.
func addressOf(hostPort string) netip.Addr {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = hostPort
	}
	if host == "localhost" {
		return netip.IPv6Loopback()
	}
	address, _ := netip.ParseAddr(host)
	return address.Unmap()
}

var errAfar = errors.New("it has a public address, on none of this machine's networks")

// check goes by the interface that the client has called, and by that on which answers would leave: a client on the
// street can call the cabin's address. A port that is bound to one address says that passengers are at that interface.
func (u Uplinks) check(m machine, bound, local, client netip.Addr) error {
	if m.has(client) {
		return nil
	}
	uplinks, out := u.interfaces(m), m.wayTo(client)
	for _, name := range []string{m.holderOf(local), out} {
		if name != m.holderOf(bound) && slices.Contains(uplinks, name) {
			return fmt.Errorf("%s leads out of the vehicle: if the passengers are there too, name its address in --listen or --https", name)
		}
	}
	if !m.isOnLink(out, client) && !client.IsPrivate() {
		return errAfar
	}
	return nil
}

// afar are addresses that only a default route covers (RFC 5737 and 3849). Nothing is sent to them.
var afar = []netip.Addr{netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("2001:db8:ffff::1")}

// interfaces names the modem's and the roof radio's. One that leads to the vehicle's own router is neither.
func (u Uplinks) interfaces(m machine) []string {
	gateway, radio := addressOf(u.Gateway), u.WiFi
	if radio == "" {
		radio = m.wayTo(gateway)
	}
	isBehindRouter := m.wayTo(gateway) == radio && !m.isOnLink(radio, gateway)
	if !isBehindRouter && (u.WiFi != "" || !m.has(gateway)) {
		return append(u.modems(m), radio)
	}
	return slices.DeleteFunc(u.modems(m), func(name string) bool { return name == u.WiFi })
}

func (u Uplinks) modems(m machine) (names []string) {
	if u.Cellular != "" {
		return []string{u.Cellular}
	}
	var remote []netip.Addr
	for _, origin := range u.Origins {
		if address := addressOf(origin); !m.has(address) {
			remote = append(remote, address)
		}
	}
	if len(remote) == 0 && len(u.Origins) > 0 { // A machine that runs the origin too is in no vehicle.
		return nil
	}
	for _, address := range slices.Concat(remote, afar) {
		names = append(names, m.wayTo(address))
	}
	return names
}
