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
	// uplink names a host's interface to the hub.
	uplink = "eth0"
	// Both ends of every link share one hardware address, which makes ARP needless. The kernel's
	// table of neighbours is small, and common to all namespaces.
	mac = "02:00:00:00:00:01"
)

// Hub is this process's address.
var Hub = netip.MustParseAddr(hub)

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
	return &Network{Hub}, run(ctx, "link set lo up\naddr add "+hub+"/32 dev lo\n", "ip", "-batch", "-")
}

// Host is one namespace.
type Host struct {
	IP   netip.Addr
	name string // of the namespace, and of the hub's end of its link
}

func (n *Network) nextHost() *Host {
	n.last = n.last.Next()
	return &Host{IP: n.last, name: "h" + n.last.String()}
}

func (h *Host) path() string { return "/run/netns/" + h.name }

// AddHost makes a namespace with the next address, and one link to the hub.
func (n *Network) AddHost(ctx context.Context) (*Host, error) {
	h := n.nextHost()
	fill := strings.NewReplacer("NAME", h.name, "IP", h.IP.String(), "HUB", hub, "MAC", mac).Replace
	err := run(ctx, fill(`netns add NAME
link add name NAME address MAC type veth peer name eth0 address MAC netns NAME
link set NAME arp off up
route add IP/32 dev NAME src HUB
`), "ip", "-batch", "-")
	if err != nil {
		return nil, err
	}
	return h, h.ip(ctx, fill(`link set lo up
link set eth0 arp off up
addr add IP/32 dev eth0
route add HUB dev eth0
route add default dev eth0
`))
}

// Command gives the command line that runs argv on the host.
func (h *Host) Command(argv []string) []string {
	return append([]string{"nsenter", "--net=" + h.path()}, argv...)
}

// Limit holds the host's traffic with other hosts to a rate, each way, behind a first-in first-out
// queue of the given length. Traffic with the hub, where the tablets are, is left alone.
func (h *Host) Limit(ctx context.Context, bytesPerSecond, queueSeconds float64) error {
	const (
		frame = 1514
		// burstSeconds of the rate may pass at once. With less, a late timer would cost a fast link part of its rate.
		burstSeconds = 0.004
		// leastQueue holds TCP's first flight. leastRate stands in for 0, which the kernel refuses.
		leastQueue, leastRate = 32 * frame, 100
	)
	rate := max(bytesPerSecond, leastRate)
	script := func(device, hubSide string) string {
		return fmt.Sprintf(`qdisc add dev %[1]s root handle 1: htb default 1
class add dev %[1]s parent 1: classid 1:1 htb rate %.0[2]fbps burst %.0[3]f cburst %.0[3]f quantum %[4]d
qdisc add dev %[1]s parent 1:1 bfifo limit %.0[5]f
filter add dev %[1]s parent 1: protocol ip u32 match ip %[6]s %[7]s/32 flowid 1:0
`, device, rate, frame+rate*burstSeconds, frame, max(rate*queueSeconds, leastQueue), hubSide, hub)
	}
	inside := h.Command([]string{"tc", "-batch", "-"})
	return errors.Join(run(ctx, script(h.name, "src"), "tc", "-batch", "-"), run(ctx, script(uplink, "dst"), inside[0], inside[1:]...))
}

// Bunch limits the frames that cross the host's link as one packet. Otherwise a sender builds packets
// of up to 64 kB, which a slow link's queue can't hold.
func (h *Host) Bunch(ctx context.Context, frames int) error {
	most := strconv.Itoa(frames)
	return errors.Join(
		run(ctx, "", "ip", "link", "set", h.name, "gso_max_segs", most),
		run(ctx, "", "ip", "-netns", h.name, "link", "set", uplink, "gso_max_segs", most))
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
