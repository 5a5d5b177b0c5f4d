//go:build linux

package netns

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const port = "7400"

// TestMain lets the test binary stand in for a server and a client on a host.
func TestMain(m *testing.M) {
	var err error
	switch os.Args[len(os.Args)-1] {
	case "listen":
		if _, err = net.Listen("tcp", ":"+port); err == nil {
			_, err = io.Copy(io.Discard, os.Stdin)
		}
	case "dial":
		_, err = net.DialTimeout("tcp", net.JoinHostPort(os.Args[1], port), time.Second)
	default:
		if err = Enter(); err == nil {
			os.Exit(m.Run())
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func on(t *testing.T, h *Host, args ...string) *exec.Cmd {
	argv := h.Command(append([]string{os.Args[0]}, args...))
	return exec.CommandContext(t.Context(), argv[0], argv[1:]...)
}

func TestHostsAndDisks(t *testing.T) {
	ctx := t.Context()
	network, err := New(ctx)
	require.NoError(t, err)

	t.Run("a drop stops a limited host until it is undone", func(t *testing.T) {
		a, err := network.AddHost(ctx)
		require.NoError(t, err)
		b, err := network.AddHost(ctx)
		require.NoError(t, err)
		require.NoError(t, b.Limit(ctx, 100e3, 2))
		server := on(t, b, "listen")
		input, err := server.StdinPipe()
		require.NoError(t, err)
		defer input.Close()
		require.NoError(t, server.Start())
		reaches := func() bool { return on(t, a, b.IP.String(), "dial").Run() == nil }
		require.Eventually(t, reaches, time.Minute, 10*time.Millisecond)

		undo, err := Drop(ctx, b, nil)
		require.NoError(t, err)
		require.False(t, reaches())
		require.NoError(t, undo(ctx))
		require.Eventually(t, reaches, time.Minute, 10*time.Millisecond)
	})

	t.Run("a full disk refuses writes until it has room again", func(t *testing.T) {
		disk, err := network.AddDisk(ctx, t.TempDir())
		require.NoError(t, err)
		write := func() error { return os.WriteFile(filepath.Join(string(disk), "file"), make([]byte, 1<<20), 0o600) }
		require.NoError(t, disk.SetFull(ctx, true))
		require.ErrorIs(t, write(), syscall.ENOSPC)
		require.NoError(t, disk.SetFull(ctx, false))
		require.NoError(t, write())
		require.NoError(t, disk.Remove(ctx))
	})
}
