package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/thrift"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
)

// NodeCommand is the first argument with which a cluster runs this program again, as one of its nodes.
const NodeCommand = "cluster-node"

// HistoryExtension ends the name of a history file in a cluster's records.
const HistoryExtension = ".history"

// apSlack spares each of a machine's many access points some wake-ups. Its shaped radio makes up for five times that.
const apSlack = 4 * time.Millisecond

type role string

const (
	roleOrigin role = "origin"
	roleServer role = "server"
	roleAP     role = "ap"
	roleTablet role = "tablet"
)

// A spec is the first thing that a node's process reads.
type spec struct {
	Role            role
	Name            string
	Index           int
	Dir, Records    string
	Depot           string
	Shipped         bool
	Credential      string
	Listen, Address string
	Origins         []string
	Servers         int
	Physics         scenario.Physics // with this access point's own disk and backhaul
	Grace, Lease    time.Duration
	Neighbours      int // the access points on this machine
	KernelShaped    bool
	RadioGuess      float64
	LicenceServer   string
}

// quota is at least the one byte that a store needs, so that a scenario may give a site no disk.
func (s *spec) quota() int64 { return max(int64(s.Physics.StorageGB*1e9), 1) }

// environment keeps a thousand access points within one machine's threads and processors.
func (s *spec) environment() []string {
	if s.Role == roleAP && !s.Shipped {
		return []string{"GOMAXPROCS=1", "GOGC=200"}
	}
	return nil
}

// conditions is all that the world is doing to a node. It is sent again whenever any of it changes.
type conditions struct {
	Shaped      bool
	Dark        bool
	Backhaul    float64
	Unreachable []string
	// Outages are those of the backhauls, by address. They are sent only once.
	Outages map[string][]shape.Outage
}

// A daemon is the product's own, behind this process's shapers.
type daemon interface {
	run(ctx context.Context) error
	apply(conditions)
}

// ServeNode is the process of a node. It reads its orders from input, and ends when that does.
func ServeNode(ctx context.Context, input io.Reader) error {
	orders := json.NewDecoder(input)
	var s spec
	var first conditions
	if err := orders.Decode(&s); err != nil {
		return fmt.Errorf("%s is for a drill's own use: %w", NodeCommand, err)
	}
	if err := orders.Decode(&first); err != nil {
		return err
	}
	record, err := history.Append(filepath.Join(s.Records, s.Name+HistoryExtension))
	if err != nil {
		return err
	}
	defer record.Close()
	open, slack := openOrigin, thrift.UsualSlack
	if s.Role == roleAP {
		open, slack = openAP, apSlack
	}
	thrift.SlackenTimers(slack)
	d, err := open(ctx, &s, record.Record)
	if err != nil {
		return err
	}
	d.apply(first)
	ended := make(chan error, 2)
	go func() { ended <- d.run(ctx) }()
	go func() { ended <- obey(orders, d) }()
	return <-ended
}

func obey(orders *json.Decoder, d daemon) error {
	for {
		var c conditions
		if err := orders.Decode(&c); err != nil {
			return fmt.Errorf("the cluster has gone: %w", err)
		}
		d.apply(c)
		if c.Dark {
			// A stopped process keeps its sockets open, so its peers hear nothing at all.
			if err := syscall.Kill(os.Getpid(), syscall.SIGSTOP); err != nil {
				return err
			}
		}
	}
}

// Main is the TestMain of a package whose tests start clusters.
func Main(tests interface{ Run() int }) int {
	if len(os.Args) < 2 || os.Args[1] != NodeCommand {
		return tests.Run()
	}
	fmt.Fprintln(os.Stderr, ServeNode(context.Background(), os.Stdin))
	return 1
}
