// Package origin is one node of the origin, which keeps the titles and never loses one that it
// has acknowledged.
//
// The write order follows from one invariant: the catalogue names only objects that are synced on
// a majority of nodes. So chunks go first, then the manifest, then the catalogue entry; and a
// purge removes the entry before any node deletes a byte.
package origin

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/memory"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/lease"
)

// Defaults of Config.
const (
	DefaultRequestsPerSecond = 20_000
	DefaultScrubPause        = time.Hour
	DefaultPackPause         = 10 * time.Second
	DefaultKeepReceipts      = catalogue.ReceiptLife
)

// leastKeepReceipts outlasts a node's own attempts at one command.
const leastKeepReceipts = 15 * time.Second

// Config describes a node.
type Config struct {
	Storage
	Authority *trust.Authority

	// Listen is the address of the node's one port. Listener, if set, is used in its place.
	Listen   string
	Listener net.Listener
	// Peers has every node's address, in the same order on each, and Number says which is this
	// one, from 1. A lone node needs neither.
	Peers  []string
	Number int
	// ServeOnly, if set, is the address of a node that is not among Peers. It has no vote, and keeps only a cache of CacheBytes.
	ServeOnly  string
	CacheBytes int64
	// Hosts are further names of this node, for its certificate.
	Hosts []string

	// Etcd, if set, reaches an outside etcd, and the node embeds none.
	Etcd *clientv3.Config
	// TrustDisk starts the node without hearing from peers that might know its disk to be rolled back.
	// A TrustWord that is new renews it.
	TrustDisk bool
	TrustWord string
	// AbsentDisk, if set, says that the folder's disk may only be unmounted. The node then founds no empty cluster, and ends with that error.
	AbsentDisk error
	// Clocks, if set, stands in for the machine's clocks where they show that it was put back in time.
	Clocks func() member.Clocks

	// OpenCatalogue lets anyone watch, from this node and from the access points that it looks after.
	OpenCatalogue bool
	// LongestLease is the most that an operator may set the term of leases to. They let views begin without the origin,
	// and are off by default since they delay takedowns. Allow them where an outage costs more: journal/leases.md.
	LongestLease time.Duration
	// RequestsPerSecond is each client's allowance. See wire.Client for what one client is.
	RequestsPerSecond float64
	// RequestMemory is the most bytes that open requests hold.
	RequestMemory int64
	// Memory is what the whole process may use. A plan that would not fit is refused. Zero sets no limit.
	Memory memory.Limit
	// The scrubber reads the whole store at this rate, and then pauses. With no rate, it takes ScrubWithin at most.
	ScrubBytesPerSecond float64
	ScrubPause          time.Duration
	// PackPause is the time between two looks for chunks to move into a bucket's packs.
	PackPause time.Duration
	// KeepReceipts is how long a repeat of a command is known for one. The embedded etcd keeps its history no longer.
	KeepReceipts time.Duration

	Mount   Mount
	History history.Sink
	// WrapHandler, if set, sees every request, those between nodes too. Drills shape links with it.
	WrapHandler func(http.Handler) http.Handler
	Log         *slog.Logger
}

// Storage says where a node keeps things.
type Storage struct {
	Dir string
	// S3, if set, is a bucket that all the nodes share for their objects.
	S3 *s3.Config
}

// complete checks the configuration, and fills in its defaults.
func (c *Config) complete() error {
	c.RequestsPerSecond = cmp.Or(c.RequestsPerSecond, DefaultRequestsPerSecond)
	c.RequestMemory = cmp.Or(c.RequestMemory, wire.DefaultMemory)
	c.ScrubPause = cmp.Or(c.ScrubPause, DefaultScrubPause)
	c.PackPause = cmp.Or(c.PackPause, DefaultPackPause)
	c.KeepReceipts = cmp.Or(c.KeepReceipts, DefaultKeepReceipts)
	c.Log = cmp.Or(c.Log, slog.Default())
	c.Peers = slices.Clone(c.Peers)
	for i, address := range c.Peers {
		if c.Peers[i] = originapi.HostPort(address); slices.Contains(c.Peers[:i], c.Peers[i]) {
			return fmt.Errorf("the peer %s is listed twice", c.Peers[i])
		}
	}
	nodes := max(len(c.Peers), 1)
	votes := c.ServeOnly == ""
	if nodes == 1 && votes {
		c.Number = cmp.Or(c.Number, 1)
	}
	switch {
	case c.Dir == "":
		return errors.New("an origin node needs a data folder")
	case nodes%2 == 0:
		return fmt.Errorf("an origin has 1, 3 or 5 nodes: %d would survive no more failures than %d", nodes, nodes-1)
	case votes && (c.Number < 1 || c.Number > nodes):
		return fmt.Errorf("the node's number is %d, and must be its place among the peers: 1 to %d", c.Number, nodes)
	case c.RequestMemory < title.MaxBatchBytes:
		return errors.New("the memory for requests must hold the largest upload, which is 512 MiB")
	case !(c.RequestsPerSecond >= 1 && c.ScrubBytesPerSecond >= 0):
		return errors.New("the request rate must be at least 1, and the scrub rate at least 0")
	case c.KeepReceipts < leastKeepReceipts:
		return fmt.Errorf("--keep-receipts is %v, and must be at least %v", c.KeepReceipts, leastKeepReceipts)
	}
	if _, err := lease.TermOf(c.LongestLease.Seconds()); err != nil {
		return fmt.Errorf("--longest-lease: %w", err)
	}
	if !votes {
		return c.completeServeOnly()
	}
	if c.Listen == "" {
		port := originapi.DefaultPort
		if len(c.Peers) > 0 {
			_, port, _ = net.SplitHostPort(c.Peers[c.Number-1]) // HostPort made it so.
		}
		c.Listen = ":" + port
	}
	if c.Etcd == nil {
		return c.checkEmbeds()
	}
	return nil
}
