package cabin

import (
	"net"
	"net/netip"
	"slices"
)

// A machine is the network as the kernel has it now.
type machine struct {
	// addresses has each interface's own, with the lengths of their subnets.
	addresses map[string][]netip.Prefix
	// sourceFor gives the address from which another is reached, or the zero one if there is no route.
	sourceFor func(netip.Addr) netip.Addr
}

func thisMachine() (machine, error) {
	m := machine{addresses: map[string][]netip.Prefix{}, sourceFor: sourceFor}
	all, err := net.Interfaces()
	if err != nil {
		return m, err
	}
	for _, each := range all {
		addresses, err := each.Addrs()
		if err != nil {
			return m, err
		}
		for _, address := range addresses {
			prefix, _ := netip.ParsePrefix(address.String()) // Any other kind matches nothing.
			m.addresses[each.Name] = append(m.addresses[each.Name], prefix)
		}
	}
	return m, nil
}

// sourceFor has the kernel route a UDP socket, which sends nothing.
func sourceFor(to netip.Addr) netip.Addr {
	const discardPort = 9
	if !to.IsValid() {
		return netip.Addr{}
	}
	c, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, discardPort)))
	if err != nil {
		return netip.Addr{}
	}
	defer c.Close()
	return addressOf(c.LocalAddr().String())
}

// holderOf names the interface that has an address. It is empty for one that is not the machine's own.
func (m machine) holderOf(address netip.Addr) string {
	for name, own := range m.addresses {
		isThere := address.Zone() == "" || address.Zone() == name
		if isThere && address.IsValid() && slices.ContainsFunc(own, func(p netip.Prefix) bool { return p.Addr() == address.WithZone("") }) {
			return name
		}
	}
	return ""
}

func (m machine) has(address netip.Addr) bool {
	return address.IsLoopback() || m.holderOf(address) != ""
}

// wayTo names the interface by which an address is reached. It is empty if there is none.
func (m machine) wayTo(address netip.Addr) string { return m.holderOf(m.sourceFor(address)) }

// isOnLink reports an address that an interface reaches with no router.
func (m machine) isOnLink(name string, address netip.Addr) bool {
	return slices.ContainsFunc(m.addresses[name], func(p netip.Prefix) bool { return p.Contains(address.WithZone("")) })
}
