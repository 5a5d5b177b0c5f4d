// Package netns gives each node of a cluster a network namespace, so that the kernel can shape
// its backhaul and drop its packets, and a disk that can really fill up.
//
// It all lives in a user namespace of this process's own, so it needs no root, changes nothing
// outside, and is gone with the last process. It needs Linux, util-linux and iproute2.
package netns

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

const (
	insideVariable = "ROADSIDE_INSIDE_NAMESPACES"
	// hub is this process's address. It routes between the hosts.
	hub = "10.200.0.1"
	// Both ends of every link share one hardware address, which makes ARP needless. The kernel's
	// table of neighbours is small, and common to all namespaces.
	mac = "02:00:00:00:00:01"
)

// Enter runs this program again, in its place and with the same arguments, inside new user,
// network and mount namespaces. It returns nil only once it is inside.
func Enter() error {
	if os.Getenv(insideVariable) != "" {
		return nil
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return fmt.Errorf("network namespaces need Linux with util-linux: %w", err)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	argv := append([]string{unshare, "--user", "--map-root-user", "--net", "--mount", self}, os.Args[1:]...)
	return syscall.Exec(unshare, argv, append(os.Environ(), insideVariable+"=1"))
}

// Network is a hub, which is this process's namespace, and the hosts around it.
type Network struct{ last netip.Addr }

// New sets up the hub. Call Enter first.
func New(ctx context.Context) (*Network, error) {
	if os.Getenv(insideVariable) == "" {
		return nil, errors.New("this process has no network namespace of its own")
	}
	if err := run(ctx, "", "mount", "-t", "tmpfs", "tmpfs", "/run"); err != nil {
		return nil, err
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return nil, err
	}
	return &Network{netip.MustParseAddr(hub)}, run(ctx, "link set lo up\naddr add "+hub+"/32 dev lo\n", "ip", "-batch", "-")
}

// Host is one namespace, with one link to the hub.
type Host struct {
	IP   netip.Addr
	name string // of the namespace, and of the hub's end of its link
}

// AddHost makes a namespace with the next address.
func (n *Network) AddHost(ctx context.Context) (*Host, error) {
	n.last = n.last.Next()
	h := &Host{IP: n.last, name: "h" + n.last.String()}
	fill := strings.NewReplacer("NAME", h.name, "IP", h.IP.String(), "HUB", hub, "MAC", mac).Replace
	err := run(ctx, fill(`netns add NAME
link add name NAME address MAC type veth peer name eth0 address MAC netns NAME
link set NAME arp off up
route add IP/32 dev NAME src HUB
`), "ip", "-batch", "-")
	if err != nil {
		return nil, err
	}
	return h, run(ctx, fill(`link set lo up
link set eth0 arp off up
addr add IP/32 dev eth0
route add default dev eth0
`), "ip", "-netns", h.name, "-batch", "-")
}

// Command gives the command line that runs argv on the host.
func (h *Host) Command(argv []string) []string {
	return append([]string{"nsenter", "--net=/run/netns/" + h.name}, argv...)
}

// Limit holds the host's traffic with other hosts to a rate, each way, behind a first-in first-out
// queue of the given length. Traffic with the hub, where the tablets are, is left alone.
func (h *Host) Limit(ctx context.Context, bytesPerSecond, queueSeconds float64) error {
	script := func(device, hubSide string) string {
		return fmt.Sprintf("qdisc add dev %s root handle 1: htb default 1\n", device) + limit(device, bytesPerSecond, queueSeconds) +
			fmt.Sprintf("filter add dev %s parent 1: protocol ip u32 match ip %s %s/32 flowid 1:0\n", device, hubSide, hub)
	}
	return errors.Join(run(ctx, script(h.name, "src"), "tc", "-batch", "-"), h.tc(ctx, script(Uplink, "dst")))
}

// SetDownlink changes the rate at which a host with a Limit receives.
func (h *Host) SetDownlink(ctx context.Context, bytesPerSecond, queueSeconds float64) error {
	return run(ctx, limit(h.name, bytesPerSecond, queueSeconds), "tc", "-batch", "-")
}

func limit(device string, rate, queueSeconds float64) string {
	return class(device, "1:", "1:1", rate, rate) + fifo(device, "1:1", rate*queueSeconds)
}

// Bunch limits the frames that cross the host's link as one packet. Otherwise a sender builds packets
// of up to 64 kB, which a slow link's queue can't hold.
func (h *Host) Bunch(ctx context.Context, frames int) error {
	most := strconv.Itoa(frames)
	return errors.Join(
		run(ctx, "", "ip", "link", "set", h.name, "gso_max_segs", most),
		run(ctx, "", "ip", "-netns", h.name, "link", "set", Uplink, "gso_max_segs", most))
}

// UseCubic gives the host's new connections Linux's usual congestion control, whatever this machine's is.
func (h *Host) UseCubic(ctx context.Context) error {
	return run(ctx, "", "ip", "-netns", h.name, "route", "replace", "default", "dev", Uplink, "congctl", "cubic")
}

// Drop makes the hub lose the packets that one host sends to another, until undo is called. A nil
// host stands for all the others.
func Drop(ctx context.Context, from, to *Host) (undo func(context.Context) error, err error) {
	rule := fmt.Sprintf("from %s to %s blackhole\n", from.prefix(), to.prefix())
	undo = func(ctx context.Context) error { return run(ctx, "rule del "+rule, "ip", "-batch", "-") }
	return undo, run(ctx, "rule add "+rule, "ip", "-batch", "-")
}

func (h *Host) prefix() string {
	if h == nil {
		return "all"
	}
	return h.IP.String()
}

func run(ctx context.Context, input, program string, args ...string) error {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, out)
	}
	return nil
}
