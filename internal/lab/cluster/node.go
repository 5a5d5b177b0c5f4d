package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/scenario"
)

// Node is an origin node, an access point or a tablet. For one on another machine, PowerOff, PowerOn, Wipe and
// SetBackhaul only tell this machine's nodes whether they can reach it.
type Node struct {
	Name, Address string
	// Dir is its disk.
	Dir string
	// Local is whether it runs on this machine.
	Local bool
	// Plugs is nil, unless it is a shipped program.
	Plugs *Plugs

	cluster *Cluster
	role    role
	index   int
	listen  string
	host    *netns.Host
	disk    netns.Disk

	process  *process
	dark     bool
	backhaul float64 // bytes a second
}

// PowerOn starts the node, after killing what is left of its last life.
func (n *Node) PowerOn() error {
	if err := n.Kill(); err != nil {
		return err
	}
	if n.Dark() {
		if n.Plugs != nil && n.Local {
			if err := n.Plugs.reboot(context.Background()); err != nil {
				return err
			}
		}
		n.cluster.change(func() { n.dark = false })
	}
	if !n.Local {
		return nil
	}
	return n.start(func() bool { return true })
}

// Revive starts the node again if it has Exited.
func (n *Node) Revive() error { return n.start(func() bool { return n.process.hasExited() }) }

// start starts a process if wanted, which it calls under the lock, says so.
func (n *Node) start(wanted func() bool) error {
	c := n.cluster
	self, err := os.Executable()
	if err != nil {
		return err
	}
	argv := []string{self, NodeCommand, n.Name}
	if n.role == roleAP {
		// The kernel shares by thread, so hundreds of access points would crowd out the origin and the vehicles.
		argv = append([]string{"nice", "-n", "10"}, argv...)
	}
	if c.shipped() {
		argv = n.shippedCommand()
	}
	if n.host != nil {
		argv = n.host.Command(argv)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return errors.New("the cluster is closed")
	}
	if !wanted() {
		return nil
	}
	n.process, err = startProcess(argv, n.Log(), c.lock, n.spec(), n.conditions(c.unreachable()))
	return err
}

// PowerOff makes the node fall silent, with no connection closed, until PowerOn. What it has written
// stays, synced or not.
func (n *Node) PowerOff() {
	if n.Plugs != nil {
		n.Plugs.mute()
		_ = n.Pause(true) // Only a process that is not ours can refuse.
	}
	n.cluster.change(func() { n.dark = true })
}

// Dark reports whether the node is between PowerOff and PowerOn.
func (n *Node) Dark() bool {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	return n.dark
}

// Kill ends the node's process at once, as a crash would.
func (n *Node) Kill() error {
	p := n.disown()
	if p == nil {
		return nil
	}
	return p.kill()
}

// disown takes the node's process from it, so that its end is not one by itself.
func (n *Node) disown() *process {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	p := n.process
	n.process = nil
	return p
}

// Pause freezes the node's process, or lets it go on.
func (n *Node) Pause(paused bool) error {
	p := n.current()
	if p == nil {
		return nil
	}
	if paused {
		return p.signal(syscall.SIGSTOP)
	}
	return p.signal(syscall.SIGCONT)
}

// Exited reports whether the node's process has ended by itself, and not by Kill.
func (n *Node) Exited() bool { return n.current().hasExited() }

// Ending says how a process that has exited ended, since one that is killed logs nothing.
func (n *Node) Ending() string { return n.current().cmd.ProcessState.String() }

// SetBackhaul changes an access point's backhaul, and doesn't tell it. 0 cuts it off.
func (n *Node) SetBackhaul(mbps float64) {
	n.cluster.change(func() { n.backhaul = scenario.BytesPerSecond(mbps) })
}

// Drop loses the packets that one node sends to another, until undo is called. A nil node stands
// for all others.
func Drop(ctx context.Context, from, to *Node) (undo func(context.Context) error, err error) {
	var hosts [2]*netns.Host
	for i, n := range []*Node{from, to} {
		if n == nil {
			continue
		}
		if hosts[i] = n.host; n.host == nil {
			return nil, fmt.Errorf("%s has no network of its own to cut", n.Name)
		}
	}
	return netns.Drop(ctx, hosts[0], hosts[1])
}

// Log is the file that the node's output goes to.
func (n *Node) Log() string { return n.cluster.path("logs", n.Name+".log") }

// LogTail gives the end of the Log, for an error's text.
func (n *Node) LogTail() []byte {
	text, err := os.ReadFile(n.Log())
	if err != nil {
		return []byte(err.Error())
	}
	return bytes.TrimSpace(text[max(0, len(text)-2000):])
}

func (n *Node) credential() string { return n.cluster.path("credentials", n.Name+".pem") }
func (n *Node) snapshot() string   { return n.Dir + ".snapshot" }

func (n *Node) current() *process {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	return n.process
}

func (n *Node) spec() *spec {
	c := n.cluster
	s := &spec{
		Role: n.role, Name: n.Name, Index: n.index, Dir: n.Dir, Records: c.Records(), Depot: c.depot(), Listen: n.listen, Address: n.Address,
		Origins: c.OriginAddresses(), Physics: c.config.City.Physics, Credential: filepath.Join(c.config.Keys, trust.AuthorityFile),
		Grace: c.config.Grace, Lease: c.config.Lease, Neighbours: c.neighbours(), KernelShaped: c.config.KernelBackhaul > 0,
		RadioGuess: cmp.Or(c.config.RadioGuess, 1), LicenceServer: c.config.LicenceServer, Servers: c.config.Servers,
	}
	s.Shipped = c.shipped()
	if n.role == roleAP {
		site := c.config.City.APs[n.index]
		s.Credential, s.Physics.StorageGB = n.credential(), site.StorageGB
		// One without backhaul is set up as any other, and finds its link cut.
		s.Physics.BackhaulMbps = cmp.Or(site.BackhaulMbps, scenario.Reference().Scaled(s.Physics.ChunkBytes).BackhaulMbps)
	}
	return s
}

func (n *Node) conditions(unreachable []string) conditions {
	return conditions{Shaped: n.cluster.shaped, Dark: n.dark, Backhaul: n.backhaul, Unreachable: unreachable, Outages: n.cluster.outages}
}
