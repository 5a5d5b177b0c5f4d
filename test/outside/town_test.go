//go:build linux

package outside

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	chunkBytes   = 12_000
	titleChunks  = 24
	diskChunks   = 64
	pollEvery    = 200 * time.Millisecond
	longestWait  = 4 * time.Minute
	recordFile   = "record.json"
	operatorFile = "keys/" + trust.OperatorFile
	bundleFile   = "keys/" + trust.BundleFile
)

// A plan says how large a run is.
type plan struct {
	binary, dir          string
	aps, tablets, titles int
	seed                 uint64
	reserve              float64
	// length is how long faults are injected, and longestFault how long one may last.
	length, longestFault time.Duration
}

// A town is a running cluster, and the clients that record it.
type town struct {
	plan
	*recorder
	machines              int
	originFlags           []string
	origins, aps, tablets []*node
	titles                []*published
	bundle                *trust.Bundle
	operator              *trust.Credential
	// each has an operator's client for each origin node, which tries that one alone, and once.
	each []*originapi.Client

	manifests, placements sync.Map // the digests that have been recorded
	passes                sync.Map // by track, the answer to a look-up that found it open
	newest                atomic.Pointer[carried]
	// lag adds up how long this process's own timers were overdue, in nanoseconds.
	lag atomic.Int64
}

func (t *town) rng(stream string, i int) *rand.Rand {
	return rand.New(rand.NewChaCha8([32]byte([]byte(sum(fmt.Append(nil, t.seed, stream, i))))))
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func rest(ctx context.Context, rng *rand.Rand, least, most time.Duration) bool {
	return pause.For(ctx, least+time.Duration(rng.Int64N(int64(most-least))))
}

// roadside runs a command as the operator.
func (t *town) roadside(ctx context.Context, args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, t.binary, args...)
	cmd.Dir, cmd.Stderr, cmd.Env = t.dir, &stderr, append(os.Environ(), "ROADSIDE_ORIGIN="+t.peers(), "XDG_CACHE_HOME="+t.dir)
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("roadside %s: %w: %s", args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, err
}

func (t *town) peers() string {
	var addresses []string
	for _, n := range t.origins {
		addresses = append(addresses, n.address)
	}
	return strings.Join(addresses, ",")
}

func (t *town) path(parts ...string) string { return filepath.Join(t.dir, filepath.Join(parts...)) }

func (t *town) newNode(name string) *node {
	return &node{name: name, log: t.path("logs", name+".log"), rec: t.recorder}
}

// addMachines gives each of some new nodes its own network and disk.
func (t *town) addMachines(ctx context.Context, role, port string, count int) (nodes []*node, err error) {
	for i := range count {
		n := t.newNode(role + strconv.Itoa(i))
		if n.host, n.disk, err = world.machine(ctx, t.machines, t.path("disks", n.name)); err != nil {
			return nodes, err
		}
		t.machines++
		n.address, nodes = n.host.IP.String()+":"+port, append(nodes, n)
	}
	return nodes, nil
}

// build follows docs/deployment.md, and returns when the first placement is served everywhere.
func (t *town) build(ctx context.Context) error {
	for _, step := range []func(context.Context) error{t.layOut, t.prepare, t.connect, t.startOrigin, t.load, t.enrol, t.publishAll} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	if _, err := t.roadside(ctx, "release", "start"); err != nil {
		return err
	}
	return t.await(ctx, func(s *fleetapi.Status) bool { return s.Settled && s.Active != nil && s.Fleet.Up == len(t.aps) })
}

// layOut makes the town's folders and machines.
func (t *town) layOut(ctx context.Context) (err error) {
	for _, dir := range []string{"logs", "credentials"} {
		if err := os.MkdirAll(t.path(dir), 0o700); err != nil {
			return err
		}
	}
	if t.origins, err = t.addMachines(ctx, "origin", "7400", 3); err != nil {
		return err
	}
	t.aps, err = t.addMachines(ctx, "ap", "7410", t.plan.aps)
	return err
}

func (t *town) prepare(ctx context.Context) error {
	if _, err := t.roadside(ctx, "init"); err != nil {
		return err
	}
	share := min(0.5, diskChunks/float64(t.plan.titles*titleChunks))
	_, err := t.roadside(ctx, strings.Fields(fmt.Sprintf(
		"city city --aps %d --titles %d --chunks %d --chunk-bytes %d --disk-share %g --seed %d --history 600 --warmup 10 --scored 60",
		len(t.aps), t.plan.titles, titleChunks, chunkBytes, share, t.seed))...)
	return err
}

// connect makes the operator's clients.
func (t *town) connect(context.Context) error {
	operator, err := trust.LoadCredential(t.path(operatorFile))
	if err != nil {
		return err
	}
	authority, err := trust.LoadAuthority(t.path("keys", trust.AuthorityFile))
	if err != nil {
		return err
	}
	t.bundle, err = authority.TabletBundle("probe")
	if err != nil {
		return err
	}
	t.operator = operator
	for _, n := range t.origins {
		t.each = append(t.each, originapi.New([]string{n.address}, operator, originapi.Options{}))
	}
	return nil
}

func (t *town) startOrigin(ctx context.Context) error {
	return t.startOriginWith(ctx, t.originFlags...)
}

func (t *town) startOriginWith(ctx context.Context, flags ...string) error {
	for i, n := range t.origins {
		n.argv = n.host.Command([]string{
			t.binary, "origin", "--peers", t.peers(), "--node", strconv.Itoa(i + 1), "--data", string(n.disk),
			"--keys", t.path("keys", trust.AuthorityFile), "--reserve", fmt.Sprint(t.reserve), "--grace", "3s", "--scrub-pause", "3s",
		})
		n.argv = append(n.argv, flags...)
		if err := n.start(); err != nil {
			return err
		}
	}
	return t.awaitHealed(ctx)
}

func (t *town) load(ctx context.Context) error {
	if _, err := t.roadside(ctx, "release", "hold"); err != nil {
		return err
	}
	_, err := t.roadside(ctx, "load", "city")
	return err
}

// enrol starts the access points for the first time.
func (t *town) enrol(ctx context.Context) error {
	out, err := t.roadside(ctx, "aps", "tokens")
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(out)).ReadAll()
	if err != nil {
		return err
	}
	for i, n := range t.aps {
		if err := t.startAP(n, "--token", rows[i+1][1]); err != nil {
			return err
		}
		pause.For(ctx, 10*time.Millisecond)
	}
	return t.await(ctx, func(s *fleetapi.Status) bool { return s.Fleet.Up == len(t.aps) })
}

func (t *town) credential(ap *node) string { return t.path("credentials", ap.name+".pem") }

func (t *town) startAP(n *node, flags ...string) error {
	// The kernel shares by thread, so without nice a crowd of access points would starve the origin.
	n.argv = n.host.Command(append([]string{
		"env", "GOMAXPROCS=2", "nice", "-n", "5", t.binary, "ap", "--dir", string(n.disk), "--origin", t.peers(), "--trust", t.path(bundleFile),
		"--credential", t.credential(n),
		"--storage-gb", fmt.Sprint(diskChunks * chunkBytes / 1e9), "--backhaul-mbps", "4", "--radio-ap-mbps", "2", "--radio-link-mbps", "1",
	}, flags...))
	return n.start()
}

func (t *town) close() error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, n := range slices.Concat(t.tablets, t.aps, t.origins) {
		group.Go(func() error {
			if err := n.kill(); err != nil || n.disk == "" {
				return err
			}
			return n.disk.Remove(context.Background())
		})
	}
	return group.Wait()
}

// until calls try until it has nothing to complain of, and gives its last complaint after longestWait.
func until(ctx context.Context, try func(context.Context, int) error) error {
	for i, end := 0, time.Now().Add(longestWait); ; i++ {
		attempt, cancel := context.WithTimeout(ctx, 10*time.Second)
		err := try(attempt, i)
		if cancel(); err == nil || time.Now().After(end) || !pause.For(ctx, pollEvery) {
			return err
		}
	}
}

func (t *town) await(ctx context.Context, done func(*fleetapi.Status) bool) error {
	return until(ctx, func(ctx context.Context, i int) error {
		status, err := t.status(ctx, i%len(t.each))
		if err == nil && !done(&status) {
			err = fmt.Errorf("still %s; fleet %+v; repair %+v", status.Summarise().Text, status.Fleet, status.Repair)
		}
		return err
	})
}

func (t *town) awaitHealed(ctx context.Context) error {
	return until(ctx, func(ctx context.Context, i int) error {
		nodes, err := t.each[i%len(t.each)].Nodes(ctx)
		for _, n := range nodes {
			if !n.Healed || n.Problem != "" || n.Missing > 0 {
				err = errors.Join(err, fmt.Errorf("not healed: %+v", n))
			}
		}
		return err
	})
}

// watchLag notices when this process itself gets no processor.
func (t *town) watchLag(ctx context.Context) {
	const tick, usual = 10 * time.Millisecond, 5 * time.Millisecond
	for last := time.Now(); pause.For(ctx, tick); last = time.Now() {
		t.lag.Add(int64(max(0, time.Since(last)-tick-usual)))
	}
}

// starvation begins to measure for how long a node, or this process, waits for a processor.
func (t *town) starvation(n *node) func() float64 {
	waited, lag := n.waited(), t.lag.Load()
	return func() float64 { return max(0, n.waited()-waited) + time.Duration(t.lag.Load()-lag).Seconds() }
}
