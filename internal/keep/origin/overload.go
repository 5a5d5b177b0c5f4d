package origin

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

const (
	gateWait = wire.TurnWait
	// A read also waits for the disk, and far longer for a bucket.
	diskReadsPerCore, bucketReadsPerCore = 4, 32
	// mostLookups bounds the reads that tablets and strangers have under way in etcd.
	mostLookups = 256
	// mostRenewals keeps a whole fleet's, which come together, from taking the lookups' turns.
	mostRenewals = 32
	// mostHosts keeps a flood cheap. Far fewer that are turned away already make the leader doubt every silence.
	mostHosts = 64
)

// gates bound the work that anyone can cause, so that etcd and the leader keep their share of the node.
type gates struct {
	reads, lookups, renewals *wire.Gate
	// lists is for signing and checking parts of the list of what is withheld, of which a caller can ask for a megabyte.
	lists   *wire.Gate
	detours *detours
}

func newGates(c *Config, shed func(work string)) gates {
	gate := func(work string, size int) *wire.Gate {
		return wire.NewGate(size, gateWait, func() { shed(work) })
	}
	cores, readsPerCore := runtime.GOMAXPROCS(0), diskReadsPerCore
	if c.S3 != nil {
		readsPerCore = bucketReadsPerCore
	}
	return gates{
		reads: gate("read", cores*readsPerCore), lookups: gate("lookup", mostLookups), renewals: gate("renewal", mostRenewals),
		lists: gate("list", max(cores/2, 1)), detours: newDetours(cores * readsPerCore),
	}
}

// limits bound the node's connections and requests.
func (n *Node) limits() wire.Limits {
	limits := wire.ServerLimits()
	limits.Memory = n.config.RequestMemory
	limits.Claim, limits.StartPath = n.credential.Claim, originapi.PathLookup
	limits.Shed = n.shed
	limits.TurnedAway = n.turnedAway.add
	limits.Full = func() { n.turnedAway.add(AnyHost) }
	return limits
}

// shed counts work that is turned away.
func (n *Node) shed(work string) { n.metrics.shed.WithLabelValues(work).Inc() }

// AnyHost is among the hosts that were turned away if the node had no room for anybody.
const AnyHost = "*"

// TurnedAway implements Services.
func (n *Node) TurnedAway() []string { return n.turnedAway.take() }

// hostList holds up to mostHosts different hosts.
type hostList struct {
	mu    sync.Mutex
	hosts []string
}

func (l *hostList) add(host string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.hosts) < mostHosts && !slices.Contains(l.hosts, host) {
		l.hosts = append(l.hosts, host)
	}
}

// take empties the list.
func (l *hostList) take() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	hosts := l.hosts
	l.hosts = nil
	return hosts
}

// askEtcd makes a client's call to etcd in its turn.
func (g *gates) askEtcd(ctx context.Context, call func(context.Context) error) error {
	err := g.lookups.Enter(ctx)
	if err != nil {
		return err
	}
	defer g.lookups.Leave()
	return call(ctx)
}
