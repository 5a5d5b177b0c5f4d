// Package cluster runs a city's origin nodes and access points as real processes, with security on
// and shaped links, and does to them what power cuts and failing disks do. It is for drills, the
// demo and tests. No process outlives the one that started the cluster.
//
// Each node is this same program, run again with the argument NodeCommand. A program that starts a
// cluster must answer that by calling ServeNode, and a test by calling Main from TestMain.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/lab/netns"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/scenario"
)

// patience is how long the operator's client keeps trying, such as through a change of leader.
const patience = 2 * time.Minute

// Config describes a cluster.
type Config struct {
	// Dir gets the nodes' logs and records, and their disks too unless Disks names another folder.
	Dir, Disks string
	City       *scenario.City
	// Origins is the number of origin nodes: 1, 3 or 5.
	Origins int
	// Servers is the number of further ones that only serve.
	Servers int
	// Grace is how long the bulk of a repair waits for power to return. 0 is the origin's default.
	Grace time.Duration
	// Lease is the longest that the origin allows. A drill sets the term to it.
	Lease time.Duration
	// Keys is a folder that "roadside init" wrote. Without one, the cluster makes its own keys.
	Keys string

	// Machines, if it names any hosts, spreads the cluster over them.
	Machines Machines
	// Namespaces gives each node a network namespace and a disk of its own, which Drop and SetFull
	// need. The process must have called netns.Enter.
	Namespaces bool
	// KernelBackhaul, above 0, shapes each backhaul outside its process, at this multiple of the rate that
	// the access point was configured with. It needs Namespaces.
	KernelBackhaul float64
	// Programs, if set, is a folder with the shipped programs, which then run in place of this one. They
	// have no shapers, and are joined by emulated Links. It needs Namespaces and KernelBackhaul.
	Programs string
	Links    LinkConfig
	// RadioGuess is the radio rate that access points are configured with, as a multiple of the real one. 0 means 1.
	RadioGuess float64
	// LicenceServer is the URL to which access points pass requests for DRM licences.
	LicenceServer string
}

// Cluster is a running cluster, or this machine's part of one.
type Cluster struct {
	// Origins, Servers and APs list every node, also those on other machines.
	Origins, Servers, APs []*Node
	// Tablets are those from AddTablets.
	Tablets []*Node
	// Bundle is what tablets trust and show. Operator and Fleet call the origin with an operator's credential.
	Bundle   *trust.Bundle
	Operator *originapi.Client
	Fleet    *fleetapi.Client

	config    Config
	authority *trust.Authority
	network   *netns.Network
	links     *links // only of shipped programs
	reserved  []Port
	lock      *os.File

	mu      sync.Mutex // guards these, and the nodes' states
	shaped  bool
	closed  bool
	outages map[string][]shape.Outage

	// operatorFlags have a tablet trust this process. One of release 5 trusts every caller, and lacks them.
	operatorFlags []string
}

// Start starts the origin nodes, and does not wait for them. Access points come with StartAPs.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if !slices.Contains([]int{1, 3, 5}, config.Origins) {
		return nil, fmt.Errorf("an origin has 1, 3 or 5 nodes, not %d", config.Origins)
	}
	for _, dir := range []string{config.Dir, config.Disks} {
		if used, _ := os.ReadDir(dir); len(used) > 0 && !config.Machines.Rejoin {
			return nil, fmt.Errorf("the cluster's folder %s is not empty", dir)
		}
	}
	lock, err := claim(ctx, config.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{config: config, lock: lock}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	for _, dir := range []string{c.Records(), c.depot(), c.path("logs"), c.path("credentials")} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
	}
	if c.shipped() {
		if err := c.findPrograms(); err != nil {
			return err
		}
	}
	if c.config.Namespaces {
		if c.network, err = netns.New(ctx); err != nil {
			return err
		}
	}
	if c.shipped() {
		if c.links, err = newLinks(ctx, c.config.Links, c.config.City, c.config.Machines); err != nil {
			return err
		}
	}
	if c.Origins, err = c.addNodes(ctx, roleOrigin, 0, c.config.Origins); err != nil {
		return err
	}
	if c.Servers, err = c.addNodes(ctx, roleServer, c.config.Origins, c.config.Servers); err != nil {
		return err
	}
	if c.APs, err = c.addNodes(ctx, roleAP, c.config.Origins+c.config.Servers, len(c.config.City.APs)); err != nil {
		return err
	}
	if err := c.setUpTrust(); err != nil {
		return err
	}
	return each(slices.Concat(c.Origins, c.Servers), (*Node).PowerOn)
}

func (c *Cluster) setUpTrust() (err error) {
	if c.config.Keys == "" {
		c.config.Keys = c.path("keys")
		if _, err := trust.Init(c.config.Keys); err != nil {
			return err
		}
	}
	if c.authority, err = trust.LoadAuthority(filepath.Join(c.config.Keys, trust.AuthorityFile)); err != nil {
		return err
	}
	operator, err := trust.LoadCredential(filepath.Join(c.config.Keys, trust.OperatorFile))
	if err != nil {
		return err
	}
	c.Bundle, err = c.authority.TabletBundle("drill")
	if err != nil {
		return err
	}
	c.Operator = originapi.New(c.OriginAddresses(), operator, originapi.Options{Patience: patience})
	c.Fleet = fleetapi.NewClient(c.Operator)
	return nil
}

// StartAPs gives this machine's access points their credentials and starts them. Their links are
// not shaped until Shape.
func (c *Cluster) StartAPs() error {
	return each(c.APs, func(n *Node) error {
		// One that rejoins keeps its credential, since it ignores what it saved under another.
		if _, err := os.Stat(n.credential()); err == nil {
			return n.PowerOn()
		}
		if err := c.issue(n, trust.RoleAP, c.config.City.APs[n.index].Name); err != nil {
			return err
		}
		return n.PowerOn()
	})
}

func (c *Cluster) issue(n *Node, role trust.Role, name string) error {
	credential, err := c.authority.Issue(role, name)
	if err != nil {
		return err
	}
	return credential.Save(n.credential())
}

// Shape gives all links the scenario's rates from now on.
func (c *Cluster) Shape(ctx context.Context) error {
	c.change(func() { c.shaped = true })
	if c.config.KernelBackhaul == 0 || c.shipped() {
		return nil
	}
	return each(c.APs, func(n *Node) error {
		return errors.Join(n.host.Bunch(ctx, 1), n.host.Limit(ctx, n.backhaul*c.config.KernelBackhaul, modemQueue.Seconds()))
	})
}

// Foretell tells the shapers when nodes, by address, will have no power, no backhaul or a slow one. Call it once.
// No chunk then beats such a link, however late its processes hear of PowerOff or SetBackhaul.
func (c *Cluster) Foretell(outages map[string][]shape.Outage) {
	c.change(func() { c.outages = outages })
}

// PowerOffAPs takes the power from all access points, and returns when they have stopped.
func (c *Cluster) PowerOffAPs() {
	c.change(func() {
		for _, n := range c.APs {
			n.dark = true
		}
	})
	time.Sleep(3 * lastWords)
}

// OriginAddresses gives the origin nodes' hosts and ports.
func (c *Cluster) OriginAddresses() []string { return Addresses(c.Origins) }

// Addresses gives the nodes' hosts and ports.
func Addresses(nodes []*Node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.Address)
	}
	return addresses
}

// Records is the folder in which the nodes write their traces and histories.
func (c *Cluster) Records() string { return c.path("records") }

// Close kills every process, and deletes the nodes' disks. Their logs and records stay.
func (c *Cluster) Close() error {
	c.change(func() { c.closed = true })
	nodes := slices.Concat(c.Tablets, c.APs, c.Servers, c.Origins)
	err := errors.Join(each(nodes, (*Node).Kill), each(nodes, (*Node).removeDisk), os.RemoveAll(c.depot()))
	if c.links != nil {
		err = errors.Join(err, each(nodes, func(n *Node) error { return n.Plugs.close() }), c.links.close())
	}
	for _, port := range c.reserved {
		err = errors.Join(err, port.Release())
	}
	if c.lock != nil {
		err = errors.Join(err, c.lock.Close())
	}
	c.reserved, c.lock = nil, nil
	if c.Operator != nil {
		c.Operator.Close()
	}
	return err
}

func (c *Cluster) path(parts ...string) string {
	return filepath.Join(c.config.Dir, filepath.Join(parts...))
}

func (c *Cluster) disk(name string) string {
	return filepath.Join(cmp.Or(c.config.Disks, c.path("disks")), name)
}

func (c *Cluster) depot() string { return c.disk("depot") }

// addNodes makes count nodes, which come after the first others in the cluster.
func (c *Cluster) addNodes(ctx context.Context, role role, first, count int) (nodes []*Node, err error) {
	for i := range count {
		n := &Node{Name: string(role) + strconv.Itoa(i), cluster: c, role: role, index: i}
		n.Dir = c.disk(n.Name)
		if role == roleTablet {
			n.Dir = c.path("spools", n.Name)
		}
		if role == roleAP {
			n.backhaul = scenario.BytesPerSecond(c.config.City.APs[i].BackhaulMbps)
		}
		if err := c.place(ctx, n, first+i); err != nil {
			return nodes, fmt.Errorf("make room for %s: %w", n.Name, err)
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// change makes a change under the lock, and gives every link and process its conditions.
func (c *Cluster) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
	if c.links != nil && c.shaped {
		for i, n := range c.APs {
			c.links.setBackhaul(n.Plugs, i, n.backhaul*c.config.KernelBackhaul)
		}
	}
	unreachable := c.unreachable()
	for _, n := range slices.Concat(c.Origins, c.Servers, c.APs) {
		if n.process != nil {
			n.process.send(n.conditions(unreachable))
		}
	}
}

// unreachable lists the nodes that nothing reaches over backhaul, but for those that were foretold.
// In a large cut, every process would otherwise be sent a long list for each node that is lost.
func (c *Cluster) unreachable() (addresses []string) {
	for _, n := range slices.Concat(c.Origins, c.APs) {
		cutOff := n.dark || n.role == roleAP && n.backhaul == 0
		if cutOff && !slices.ContainsFunc(c.outages[n.Address], shape.Outage.Silences) {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

// each does something to those of the nodes that are on this machine, several at a time.
func each(nodes []*Node, do func(*Node) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, n := range nodes {
		if n.Local {
			group.Go(func() error { return do(n) })
		}
	}
	return group.Wait()
}
