//go:build linux

package outside

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const clockStep = "clock step"

// stepper is added to the program. No process but root's may set the machine's own clock.
const stepper = `package main

import ("os"; "os/signal"; "syscall"; "time")

func init() {
	steps := make(chan os.Signal, 16)
	signal.Notify(steps, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for step := range steps {
			time.Stepped += map[os.Signal]int64{syscall.SIGUSR1: 1200, syscall.SIGUSR2: -1200}[step]
		}
	}()
}
`

// builtWithSteppedClock gives a roadside whose wall clock goes 20 minutes forward at SIGUSR1, and back at SIGUSR2.
func builtWithSteppedClock(t *testing.T) string {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	clockFile := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	clock, err := os.ReadFile(clockFile)
	require.NoError(t, err)
	const reading = "sec, nsec, mono := runtimeNow()\n"
	require.Contains(t, string(clock), reading)
	program, err := filepath.Abs("../../cmd/roadside")
	require.NoError(t, err)

	dir, replaced := t.TempDir(), map[string]string{}
	for path, text := range map[string]string{
		clockFile:                            strings.Replace(string(clock), reading, reading+"sec += Stepped\n", 1) + "var Stepped int64\n",
		filepath.Join(program, "stepper.go"): stepper,
	} {
		replaced[path] = filepath.Join(dir, filepath.Base(path))
		require.NoError(t, os.WriteFile(replaced[path], []byte(text), 0o600))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "roadside")
	encoded, err := json.Marshal(map[string]any{"Replace": replaced})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, encoded, 0o600))
	out, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, program).CombinedOutput()
	require.NoError(t, err, string(out))
	return binary
}

// stepClock sets a node's clock wrong, either way, and then right again.
func (s saboteur) stepClock(ctx context.Context, n *node) error {
	n.turn.Lock()
	defer n.turn.Unlock()
	defer s.during(n, clockStep)()
	steps := pick(s.rng, [][2]syscall.Signal{{syscall.SIGUSR1, syscall.SIGUSR2}, {syscall.SIGUSR2, syscall.SIGUSR1}})
	return s.between(ctx, func() error { return n.signal(steps[0]) }, func() error { return n.signal(steps[1]) })
}
