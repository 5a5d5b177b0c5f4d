package origintest

import "velmora.example/roadside.git/internal/keep/origin"

// AddServer starts a node that only serves, with the first one's settings, and gives its number once it is ready.
func (c *Cluster) AddServer() (node int, address string) {
	p := newPort(c.t)
	node, address = len(c.ports), p.Addr().String()
	config := c.Configs[0]
	config.Storage, config.Number, config.ServeOnly = origin.Storage{Dir: c.t.TempDir()}, 0, address
	config.Etcd = nil
	c.ports, c.Configs, c.running = append(c.ports, p), append(c.Configs, config), append(c.running, nil)
	c.Start(node)
	c.t.Cleanup(func() { // before its folder goes
		if c.running[node] != nil {
			c.Stop(node)
		}
	})
	c.AwaitReady(node)
	return node, address
}
