package origin_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

var (
	faultCount = flag.Int("faults", 8, "how many faults TestProcessesUnderFaults injects")
	faultSeed  = flag.Uint64("seed", 1, "its seed")
	faultNodes = flag.Int("nodes", 3, "its number of nodes")
)

const (
	nodeVariable = "ORIGIN_TEST_NODE"
	etcdVariable = "ORIGIN_TEST_ETCD"
)

// TestMain lets the test binary be an origin node, with its port as file 3.
func TestMain(m *testing.M) {
	if args := strings.Split(os.Getenv(nodeVariable), "\n"); len(args) > 1 {
		slog.Error("the node stopped", "error", runNode(args))
		os.Exit(1)
	}
	// These tests mostly wait for elections, so more of them can run at once than there are cores.
	_ = flag.Set("test.parallel", "8") // The command line may set it again.
	os.Exit(m.Run())
}

func runNode(args []string) error {
	authority, keysErr := trust.LoadAuthority(args[0])
	number, numberErr := strconv.Atoi(args[2])
	listener, err := net.FileListener(os.NewFile(3, "port"))
	if err := errors.Join(keysErr, numberErr, err); err != nil {
		return err
	}
	config := origin.Config{Storage: origin.Storage{Dir: args[1]}, Authority: authority, Listener: listener, Number: number, Peers: args[3:]}
	if endpoint := os.Getenv(etcdVariable); endpoint != "" {
		config.Etcd = &clientv3.Config{Endpoints: []string{endpoint}}
	}
	node, err := origin.New(context.Background(), config)
	if err != nil {
		return err
	}
	return node.Run(context.Background())
}

// processes is a cluster of real processes. The test keeps their ports open, so what is sent to a
// dead node is delivered, late, to its next run.
type processes struct {
	t         *testing.T
	dir       string
	addresses []string
	ports     []*os.File
	children  []*exec.Cmd
	bundle    *trust.Bundle
	operator  *trust.Credential
	pairings  pairings
	// etcd is the endpoint of an outside one, or empty.
	etcd string
}

func (p *processes) folder(node int) string { return filepath.Join(p.dir, strconv.Itoa(node)) }

func (p *processes) start(node int) {
	child := exec.Command(os.Args[0])
	args := append([]string{filepath.Join(p.dir, trust.AuthorityFile), p.folder(node), strconv.Itoa(node + 1)}, p.addresses...)
	child.Env = append(os.Environ(), nodeVariable+"="+strings.Join(args, "\n"), etcdVariable+"="+p.etcd)
	child.ExtraFiles, child.Stderr = p.ports[node:node+1], io.MultiWriter(p.t.Output(), &p.pairings)
	require.NoError(p.t, child.Start())
	p.children[node] = child
}

func (p *processes) signal(node int, signal syscall.Signal) {
	require.NoError(p.t, p.children[node].Process.Signal(signal))
}

func (p *processes) kill(node int) {
	p.signal(node, syscall.SIGKILL)
	require.ErrorContains(p.t, p.children[node].Wait(), "killed", "node %d had stopped by itself", node)
}

// copyAside copies a running node's folder, as a snapshot would.
func (p *processes) copyAside(node int) {
	p.signal(node, syscall.SIGSTOP)
	defer p.signal(node, syscall.SIGCONT)
	// The signal takes a moment, in which a file may still be renamed.
	require.Eventually(p.t, func() bool {
		return errors.Join(os.RemoveAll(p.folder(node)+".old"), os.CopyFS(p.folder(node)+".old", os.DirFS(p.folder(node)))) == nil
	}, origintest.Patience, time.Millisecond)
}

// inject does one random fault. Any nodes may be killed or paused, and a minority of them lose their disks.
func (p *processes) inject(random *rand.Rand) (disksLost bool) {
	victims := random.Perm(len(p.children))[:1+random.IntN(len(p.children))]
	kind := []string{"kill", "pause", "wipe", "roll back"}[random.IntN(4)]
	p.t.Log(time.Now().Format(time.TimeOnly), kind, victims)
	losers := victims[:min(len(victims), len(p.children)/2)]
	if kind == "roll back" {
		for _, node := range losers {
			p.copyAside(node)
		}
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
	}
	for _, node := range victims {
		if kind == "pause" {
			p.signal(node, syscall.SIGSTOP)
		} else {
			p.kill(node)
		}
	}
	disksLost = kind == "wipe" || kind == "roll back"
	for _, node := range losers {
		if disksLost {
			require.NoError(p.t, os.RemoveAll(p.folder(node)))
		}
		if kind == "roll back" {
			require.NoError(p.t, os.Rename(p.folder(node)+".old", p.folder(node)))
		}
	}
	for _, node := range victims {
		if time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond); kind == "pause" {
			p.signal(node, syscall.SIGCONT)
		} else {
			p.start(node)
		}
	}
	return disksLost
}

// startProcesses returns once every node is healed.
func startProcesses(t *testing.T, nodes int) *processes {
	return startProcessesOn(t, origintest.Embedded, nodes)
}

func startProcessesOn(t *testing.T, etcd origintest.Etcd, nodes int) *processes {
	p := &processes{t: t, dir: t.TempDir(), children: make([]*exec.Cmd, nodes)}
	if etcd == origintest.Outside {
		p.etcd = origintest.NewMovableEtcd(t, t.TempDir()).Config.Endpoints[0]
	}
	authority, err := trust.Init(p.dir)
	require.NoError(t, err)
	for range p.children {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		file, err := listener.File()
		require.NoError(t, err)
		t.Cleanup(func() { _ = errors.Join(listener.Close(), file.Close()) })
		p.addresses, p.ports = append(p.addresses, listener.Addr().String()), append(p.ports, file)
	}
	for node := range p.children {
		p.start(node)
		t.Cleanup(func() { _ = errors.Join(p.children[node].Process.Kill(), p.children[node].Wait()) })
	}
	operator, err := trust.LoadCredential(filepath.Join(p.dir, trust.OperatorFile))
	require.NoError(t, err)
	p.bundle, p.operator = authority.Bundle, operator
	p.awaitHealed()
	return p
}

func (p *processes) client() *originapi.Client {
	return originapi.New(p.addresses, p.operator, originapi.Options{Patience: origintest.Patience})
}

func (p *processes) awaitHealed() {
	c := p.client()
	defer c.Close()
	require.EventuallyWithT(p.t, func(collect *assert.CollectT) {
		nodes, err := c.Nodes(p.t.Context())
		require.NoError(collect, err)
		for _, node := range nodes {
			require.True(collect, node.Healed && node.Problem == "", "%+v", node)
		}
	}, origintest.Patience, 20*time.Millisecond)
}

// The mark is left as it was, so only the leader knows what the node had. etcd would end the process
// at that leader's first word.
func TestARollbackThatNoMarkShowsUnderALeaderThatStays(t *testing.T) {
	t.Parallel()
	p := startProcesses(t, 3)
	operator := p.client()
	defer operator.Close()
	var all []title.Object
	for node := range p.children {
		p.copyAside(node)
		draft, objects := origintest.Draft("film", uint64(node), 2, 2000)
		require.NoError(t, operator.Upload(t.Context(), objects))
		_, err := operator.Commit(t.Context(), draft, 1)
		require.NoError(t, err)
		all = append(all, objects...)
		p.awaitHealed()
		p.kill(node)
		mark := readState(t, p.folder(node))["mark"]
		putBack(t, p.folder(node)+".old", p.folder(node), ".")
		state := readState(t, p.folder(node))
		state["mark"] = mark
		writeState(t, p.folder(node), state)
		p.start(node)
		p.awaitHealed()
	}
	for node := range p.children {
		p.kill(node)
		requireHolds(t, p.folder(node), all)
	}
}

// TestProcessesUnderFaults republishes titles without a pause. No lookup may give a version older
// than one acknowledged before it, and in the end every disk must hold every acknowledged version.
func TestProcessesUnderFaults(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		p := startProcessesOn(t, etcd, *faultNodes)
		var done atomic.Bool
		var group errgroup.Group
		acknowledged := make([][]title.Object, 4)
		for i := range acknowledged {
			group.Go(func() (err error) {
				acknowledged[i], err = republish(t.Context(), p.bundle, p.client(), p.client(), uint64(i), &done)
				return err
			})
		}
		random := rand.New(rand.NewPCG(*faultSeed, 0))
		for range *faultCount {
			if p.inject(random) {
				p.awaitHealed() // The budget is a minority of disks until they are healed.
			}
			time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
		}
		done.Store(true)
		require.NoError(t, group.Wait())
		p.awaitHealed()
		all := slices.Concat(acknowledged...)
		t.Log("seed", *faultSeed, "acknowledged", len(all)/2, "versions")
		for node := range p.children {
			p.kill(node)
			requireHolds(t, p.folder(node), all)
		}
	})
}

func republish(ctx context.Context, bundle *trust.Bundle, writer, reader *originapi.Client, id uint64, done *atomic.Bool) (all []title.Object, _ error) {
	name := fmt.Sprint("title ", id)
	for version := uint64(1); !done.Load(); time.Sleep(20 * time.Millisecond) {
		draft, objects := origintest.Draft(name, id<<32+version, 2, 2000)
		if err := writer.Upload(ctx, objects); err != nil {
			return nil, err
		}
		entry, err := writer.Commit(ctx, draft, 1)
		if originapi.IsMissing(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		lookup, err := lookUp(ctx, bundle, reader, name)
		if err != nil || entry.Version != version || lookup.Manifest != entry.Manifest {
			return nil, errors.Join(fmt.Errorf("version %d was acknowledged as %+v, and then found as %+v", version, entry, lookup), err)
		}
		if _, err := reader.Chunk(ctx, chunkOf(objects[0])); err != nil {
			return nil, err
		}
		all, version = append(all, objects...), version+1
	}
	return all, nil
}
