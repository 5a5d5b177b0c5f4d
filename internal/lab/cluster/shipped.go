package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/trace"
)

// stopWithin is how long a program gets to end by itself. A busy machine deletes a tablet's chunks in a few seconds.
const stopWithin = 30 * time.Second

// programs are the shipped ones, which a cluster with Config.Programs runs as an operator would.
var programs = map[role]string{roleOrigin: "roadside", roleServer: "roadside", roleAP: "roadside-ap", roleTablet: "roadside-tablet"}

func (c *Cluster) shipped() bool { return c.config.Programs != "" }

func (c *Cluster) program(r role) string { return filepath.Join(c.config.Programs, programs[r]) }

func (c *Cluster) findPrograms() error {
	for r := range programs {
		if _, err := exec.LookPath(c.program(r)); err != nil {
			return fmt.Errorf("roadside, roadside-ap and roadside-tablet must all be in %s: %w", c.config.Programs, err)
		}
	}
	return nil
}

// AddTablets gives count tablets a namespace and a credential each, and starts none. It needs Config.Programs.
func (c *Cluster) AddTablets(ctx context.Context, count int) (err error) {
	// A tablet is not told how the radio's rate varies.
	physics := c.config.City.Physics
	physics.RadioProfile = nil
	text, err := json.Marshal(physics)
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.tabletPhysics(), text, 0o600); err != nil {
		return err
	}
	help, _ := exec.CommandContext(ctx, c.program(roleTablet), "--help").CombinedOutput() // One that can't run says so when it is started.
	if bytes.Contains(help, []byte("--operator")) {
		c.operatorFlags = []string{"--operator", netns.Hub.String()}
	}
	c.Tablets, err = c.addNodes(ctx, roleTablet, 0, count)
	if err != nil {
		return err
	}
	return each(c.Tablets, func(n *Node) error { return c.issue(n, trust.RoleTablet, n.Name) })
}

func (c *Cluster) tabletPhysics() string { return c.path("tablets.json") }

// placeShipped gives a node its namespace and its links. A tablet also has a wire to this process, which is its player.
func (c *Cluster) placeShipped(ctx context.Context, n *Node, machine int) (err error) {
	if n.Local = machine == c.config.Machines.This; !n.Local {
		address := c.network.SkipAddress()
		n.Address, n.Plugs = net.JoinHostPort(address.String(), originapi.DefaultPort), c.links.plugInFar(address, n.role, n.index, machine)
		return nil
	}
	add := c.network.AddUnwiredHost
	if n.role == roleTablet {
		add = c.network.AddHost
	}
	if n.host, err = add(ctx); err != nil {
		return err
	}
	n.Address = net.JoinHostPort(n.host.IP.String(), originapi.DefaultPort)
	n.listen = n.Address
	n.Plugs, err = c.links.plugIn(ctx, n.host, n.role, n.index)
	return err
}

// Lag counts the packets that emulated links have carried since the last call, and those that other machines sent for them.
func (c *Cluster) Lag() (lag trace.Lag) {
	if c.links == nil {
		return lag
	}
	lag.Packets, lag.LatePackets = c.links.internet.Lag()
	if c.links.Trunk != nil {
		lag.TrunkPackets, lag.TrunkLate, lag.TrunkLost = c.links.Trunk.Lag()
	}
	return lag
}

// Activity is the file in which a shipped access point or tablet logs its transfers.
func (n *Node) Activity() string { return n.cluster.path("logs", n.Name+".activity") }

// Stop asks the node's process to end, and waits for that.
func (n *Node) Stop() error {
	p := n.disown()
	if p == nil {
		return nil
	}
	if err := p.signal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case <-p.exited:
		return nil
	case <-time.After(stopWithin):
		return errors.Join(fmt.Errorf("%s did not end within %v of being asked to", n.Name, stopWithin), p.kill())
	}
}

// shippedCommand gives the node's command line.
func (n *Node) shippedCommand() []string {
	c, s := n.cluster, n.spec()
	origins := strings.Join(s.Origins, ",")
	number := func(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
	// The links and the players come first, since they are the world that the programs are tried in.
	argv := []string{"nice", "-n", "5", c.program(n.role)}
	switch n.role {
	case roleOrigin, roleServer:
		argv = append(argv, "origin", "--data", s.Dir, "--keys", s.Credential, "--listen", s.Listen, "--peers", origins)
		if n.role == roleServer {
			argv = append(argv, "--serve-only", s.Address)
		} else {
			argv = append(argv, "--node", strconv.Itoa(s.Index+1))
		}
		if s.Lease > 0 {
			argv = append(argv, "--longest-lease", s.Lease.String())
		}
		if s.Grace > 0 {
			argv = append(argv, "--grace", s.Grace.String())
		}
	case roleAP:
		p := s.Physics
		argv = append(argv, "--dir", s.Dir, "--credential", s.Credential, "--origin", origins, "--activity", n.Activity(),
			"--listen", ":"+originapi.DefaultPort, "--advertise", s.Address,
			"--storage-gb", number(p.StorageGB), "--backhaul-mbps", number(p.BackhaulMbps),
			"--radio-ap-mbps", number(p.RadioAPMbps), "--radio-link-mbps", number(p.RadioLinkMbps),
			"--radio-rtt", number(p.RadioRTTMs)+"ms", "--backhaul-rtt", number(p.BackhaulRTTMs)+"ms")
	case roleTablet:
		argv = append(argv, "--spool", s.Dir, "--bundle", n.credential(), "--physics", c.tabletPhysics(), "--activity", n.Activity(),
			"--listen", s.Listen, "--gateway", net.JoinHostPort(gateway.String(), originapi.DefaultPort), "--wifi-interface", wifi)
		argv = append(argv, c.operatorFlags...)
		if s.Physics.CellularDistrictMbps > 0 {
			argv = append(argv, "--origin", origins, "--cellular-interface", wan)
		}
	}
	return append(argv, "--history", filepath.Join(s.Records, s.Name+HistoryExtension))
}
