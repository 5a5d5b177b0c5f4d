package origintest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin"
)

// Etcd is a kind of etcd.
type Etcd string

// The kinds of etcd.
const (
	Embedded Etcd = "embedded"
	Outside  Etcd = "outside"
)

// OnBothEtcds runs a test once for each kind, beside other tests.
func OnBothEtcds(t *testing.T, test func(*testing.T, Etcd)) {
	t.Parallel()
	for _, kind := range []Etcd{Embedded, Outside} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

// New is the package's New, on this kind of etcd.
func (kind Etcd) New(t testing.TB, nodes int) *Cluster {
	if kind == Embedded {
		return New(t, nodes)
	}
	dir := t.TempDir()
	etcd := NewMovableEtcd(t, dir)
	c := New(t, nodes)
	c.etcd, c.etcdDir = etcd, dir
	for i := range c.Configs {
		c.Configs[i].Etcd = &etcd.Config
	}
	return c
}

// Start is the package's Start, on this kind of etcd.
func (kind Etcd) Start(t testing.TB, nodes int, mount origin.Mount) *Cluster {
	c := kind.New(t, nodes)
	for i := range c.Configs {
		c.Configs[i].Mount = mount
	}
	c.StartAll()
	return c
}

// CopyEtcd stops the outside etcd for a moment, and gives a copy of its folder.
func (c *Cluster) CopyEtcd() string {
	copied := c.t.TempDir()
	c.etcd.Stop()
	require.NoError(c.t, os.CopyFS(copied, os.DirFS(c.etcdDir)))
	c.etcd.Start(c.etcdDir)
	return copied
}

// MoveEtcd restarts the outside etcd on another folder, and gives the one that it had.
func (c *Cluster) MoveEtcd(dir string) (former string) {
	former, c.etcdDir = c.etcdDir, dir
	c.etcd.Stop()
	c.etcd.Start(dir)
	return former
}

// EmptyEtcd takes away the metadata that is not in the nodes' folders.
func (c *Cluster) EmptyEtcd() {
	if c.etcd != nil {
		c.MoveEtcd(c.t.TempDir())
	}
}

// StartTrusted gives some nodes --trust-disk for one start.
func (c *Cluster) StartTrusted(nodes ...int) {
	for _, node := range nodes {
		c.Configs[node].TrustDisk = true
		c.Start(node)
		c.Configs[node].TrustDisk = false
	}
}
