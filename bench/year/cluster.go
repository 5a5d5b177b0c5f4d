package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	nodes       = 3
	longestWait = 30 * time.Minute
)

// cluster is three origin nodes, counted from 0, as processes.
type cluster struct {
	roadside, dir string
	addresses     []string
	operator      *trust.Credential
	tablet        *trust.Bundle
	// patient waits for the origin, and impatient asks each node once.
	patient, impatient *originapi.Client
	// ofNode has a patient client of each node.
	ofNode  [nodes]*originapi.Client
	running [nodes]*exec.Cmd
	flags   []string
}

func (b *bench) newCluster(ctx context.Context, name string, port int) *cluster {
	c := &cluster{roadside: b.roadside, dir: filepath.Join(b.dir, name)}
	check(os.Mkdir(c.dir, 0o700))
	for node := range nodes {
		c.addresses = append(c.addresses, fmt.Sprint("127.0.0.1:", port+node))
	}
	check(c.command(ctx, "init").Run())
	c.operator = must(trust.LoadCredential(filepath.Join(c.dir, "keys", "operator.pem")))
	c.tablet = must(trust.LoadTabletBundle(filepath.Join(c.dir, "keys", "bundle.pem")))
	c.patient = originapi.New(c.addresses, c.operator, originapi.Options{Patience: longestWait})
	c.impatient = originapi.New(c.addresses, c.operator, originapi.Options{})
	for node := range nodes {
		c.ofNode[node] = originapi.New(c.addresses[node:node+1], c.operator, originapi.Options{Patience: longestWait})
	}
	return c
}

func (c *cluster) clientFor(film int) *originapi.Client { return c.ofNode[film%nodes] }

func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.roadside, args...)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "ROADSIDE_ORIGIN="+strings.Join(c.addresses, ","))
	return cmd
}

func (c *cluster) folder(node int) string { return filepath.Join(c.dir, fmt.Sprint("origin", node+1)) }

func (c *cluster) start(ctx context.Context, some ...int) {
	for _, node := range some {
		log := must(os.OpenFile(c.folder(node)+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
		cmd := c.command(ctx, "origin", "--peers", strings.Join(c.addresses, ","), "--node", fmt.Sprint(node+1), "--listen", c.addresses[node], "--data", c.folder(node))
		cmd.Args, cmd.Stderr = append(cmd.Args, c.flags...), log
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // A panic in any goroutine leaves no node running.
		check(cmd.Start())
		check(log.Close())
		c.running[node] = cmd
	}
}

// stop signals all the nodes at once.
func (c *cluster) stop(signal syscall.Signal) {
	for _, cmd := range c.running {
		if cmd != nil {
			_ = cmd.Process.Signal(signal) // It may have ended.
			defer func() { _ = cmd.Wait() }()
		}
	}
	clear(c.running[:])
}

func await(ctx context.Context, what string, holds func() bool) {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	for !holds() {
		if !pause.For(ctx, 100*time.Millisecond) {
			panic("gave up waiting until " + what)
		}
	}
}

func (c *cluster) awaitHealed(ctx context.Context) {
	await(ctx, "all are healed", func() bool {
		states, _ := c.impatient.Nodes(ctx) // After an error there are none.
		healed := 0
		for _, state := range states {
			if state.Healed {
				healed++
			}
		}
		return healed == nodes || !pause.For(ctx, time.Second)
	})
}

// peakGB gives the most memory that any node has had resident.
func (c *cluster) peakGB() (peak float64) {
	for _, cmd := range c.running {
		_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid)))), "VmHWM:")
		peak = max(peak, must(strconv.ParseFloat(strings.Fields(rest)[0], 64))*1024/1e9)
	}
	return peak
}

// cpuSeconds adds up the nodes' processor time.
func (c *cluster) cpuSeconds() (seconds float64) {
	const ticksPerSecond = 100
	for _, cmd := range c.running {
		for _, ticks := range strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", cmd.Process.Pid)))))[13:15] {
			seconds += must(strconv.ParseFloat(ticks, 64)) / ticksPerSecond
		}
	}
	return seconds
}
