package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/lab/netns"
)

// Machines spreads a cluster over several machines, each of which starts its own part with the same
// settings but for This. The origin nodes and then the access points are dealt out in turn to the
// machines that are not drivers. A host that is named several times runs as many parts.
type Machines struct {
	Hosts []string
	// Drivers is how many of the first hosts run no node, and are left to the vehicles.
	Drivers int
	// OriginsApart gives each origin node one of the next hosts, which then run no access point.
	OriginsApart bool
	// This is the index in Hosts of the machine that this process runs on.
	This int
	// FirstPort is the port of each machine's first node. The others follow it.
	FirstPort int
	// Rejoin starts this machine's nodes again from the disks that they had before it lost power.
	Rejoin bool
}

// EnterWithTrunk is netns.Enter for a part of a cluster of shipped programs. Its packets for the other parts go by the
// trunk, whose UDP port is FirstPort for the first part, and follows it for the others.
func (m Machines) EnterWithTrunk() (*delayline.Trunk, error) {
	if err := m.CheckThis(); err != nil {
		return nil, err
	}
	var peers []string
	for i, host := range m.Hosts {
		peers = append(peers, net.JoinHostPort(host, strconv.Itoa(m.FirstPort+i)))
	}
	socket, addresses, err := netns.EnterWithSocket(peers, m.This)
	if err != nil {
		return nil, err
	}
	return delayline.NewTrunk(socket, addresses)
}

// CheckThis fails unless This is one of the Hosts.
func (m Machines) CheckThis() error {
	if m.This < 0 || m.This >= len(m.Hosts) {
		return fmt.Errorf("there is no machine %d: they count from 0 to %d", m.This, len(m.Hosts)-1)
	}
	return nil
}

// place gives the cluster's nth node its machine, its address and its disk.
func (c *Cluster) place(ctx context.Context, n *Node, nth int) (err error) {
	switch {
	case c.shipped():
		return c.placeShipped(ctx, n, c.machineOf(n, nth))
	case len(c.config.Machines.Hosts) > 0:
		c.deal(n, nth)
	case c.network != nil:
		if n.host, err = c.network.AddHost(ctx); err != nil {
			return err
		}
		n.Local, n.Address = true, net.JoinHostPort(n.host.IP.String(), originapi.DefaultPort)
		n.listen = n.Address
		n.disk, err = c.network.AddDisk(ctx, n.Dir)
	default:
		n.Local = true
		var port Port
		port, err = ReservePort()
		n.Address, n.listen, c.reserved = port.Address, port.Address, append(c.reserved, port)
	}
	return err
}

// APHosts gives the hosts that run access points. They are the last ones.
func (c *Config) APHosts() []string {
	m := c.Machines
	if m.OriginsApart {
		return m.Hosts[m.Drivers+c.Origins+c.Servers:]
	}
	return m.Hosts[m.Drivers:]
}

// turnOf gives the hosts among which the cluster's nth node is dealt out, and its place among the nodes that they get.
func (c *Cluster) turnOf(n *Node, nth int) (hosts []string, place int) {
	m := c.config.Machines
	if m.OriginsApart && n.role == roleAP {
		return c.config.APHosts(), n.index
	}
	return m.Hosts[m.Drivers:], nth
}

// machineOf gives the machine whose turn it is for the cluster's nth node, or for a tablet.
func (c *Cluster) machineOf(n *Node, nth int) int {
	m := c.config.Machines
	switch {
	case len(m.Hosts) == 0:
		return 0
	case n.role == roleTablet:
		return n.index % m.Drivers
	}
	hosts, place := c.turnOf(n, nth)
	return len(m.Hosts) - len(hosts) + place%len(hosts)
}

// deal gives the cluster's nth node its machine, and the next port there.
func (c *Cluster) deal(n *Node, nth int) {
	m := c.config.Machines
	n.Local = c.machineOf(n, nth) == m.This
	hosts, nth := c.turnOf(n, nth)
	round, turn := nth/len(hosts), nth%len(hosts)
	host := hosts[turn]
	port := strconv.Itoa(m.FirstPort + round*count(hosts, host) + count(hosts[:turn], host))
	n.Address, n.listen = net.JoinHostPort(host, port), ":"+port
}

func count(hosts []string, host string) int {
	return len(slices.DeleteFunc(slices.Clone(hosts), func(other string) bool { return other != host }))
}

// neighbours gives about how many access points run on this machine.
func (c *Cluster) neighbours() int {
	m := c.config.Machines
	if len(m.Hosts) == 0 {
		return len(c.APs) + 1
	}
	others := c.config.APHosts()
	return len(c.APs)*count(others, m.Hosts[m.This])/len(others) + 1
}

// Port is a loopback port that is kept bound but not listening. A server can listen on it, and
// nothing else is given it while that server is down.
type Port struct {
	Address string
	socket  *os.File
}

// Release gives the port back.
func (p Port) Release() error {
	if p.socket == nil {
		return nil
	}
	return p.socket.Close()
}

// ReservePort gets a port from the system.
func ReservePort() (Port, error) {
	syscall.ForkLock.RLock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return Port{}, os.NewSyscallError("socket", err)
	}
	socket := os.NewFile(uintptr(fd), "reserved port")
	err = errors.Join(
		syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	name, nameErr := syscall.Getsockname(fd)
	bound, ok := name.(*syscall.SockaddrInet4)
	if err != nil || !ok {
		return Port{}, errors.Join(err, nameErr, socket.Close())
	}
	address := "127.0.0.1:" + strconv.Itoa(bound.Port)
	if !canSharePorts {
		return Port{Address: address}, socket.Close()
	}
	return Port{address, socket}, nil
}
