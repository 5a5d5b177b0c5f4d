package netns

import (
	"context"
	"fmt"
	"net"
	"net/netip"
)

// A Device is a network interface that some program carries the packets of.
type Device struct {
	Name    string
	Address netip.Addr
	// Hardware is nil for a device that has no such address.
	Hardware net.HardwareAddr
	// Reaches is what is routed over it.
	Reaches netip.Prefix
	// Frames is the most that TCP hands it as one packet.
	Frames int
	// CongestionControl is what its connections begin with. A program may choose another once it has connected or accepted.
	// It is set by route, since a namespace may default only to one that the whole machine allows to all users.
	CongestionControl string
}

// AddUnwiredHost makes a namespace with the next address, and no link.
func (n *Network) AddUnwiredHost(ctx context.Context) (*Host, error) {
	h := n.nextHost()
	return h, h.create(ctx)
}

// SkipAddress gives the next address to a host on another machine.
func (n *Network) SkipAddress() netip.Addr { return n.nextHost().IP }

func (h *Host) create(ctx context.Context) error {
	if err := run(ctx, "", "ip", "netns", "add", h.name); err != nil {
		return err
	}
	return h.ip(ctx, "link set lo up\n")
}

// Reboot gives an unwired host a new namespace, which has no device and knows of no connection.
func (h *Host) Reboot(ctx context.Context) error {
	if err := run(ctx, "", "ip", "netns", "delete", h.name); err != nil {
		return err
	}
	return h.create(ctx)
}

// Attach has open make a device on the host, by its name, and sets it up. A nil host is the hub.
func (h *Host) Attach(ctx context.Context, d Device, open func(name string) error) error {
	if err := h.Do(func() error { return open(d.Name) }); err != nil {
		return err
	}
	var hardware string
	if d.Hardware != nil {
		hardware = " address " + d.Hardware.String()
	}
	return h.ip(ctx, fmt.Sprintf(`link set %[1]s%[2]s gso_max_segs %[3]d txqueuelen 4096 up
addr add %[4]s/32 dev %[1]s
route replace %[5]s dev %[1]s congctl %[6]s
`, d.Name, hardware, d.Frames, d.Address, d.Reaches, d.CongestionControl))
}

func (h *Host) ip(ctx context.Context, script string) error {
	if h == nil {
		return run(ctx, script, "ip", "-batch", "-")
	}
	return run(ctx, script, "ip", "-netns", h.name, "-batch", "-")
}
