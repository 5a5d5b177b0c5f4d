package cli_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/durable/mounttest"
	"velmora.example/roadside.git/internal/cli"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestASiteSparesTheFlashAndEndsWhenItsDiskIsBack(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	d, disk := newDesk(t, fleet.Config{}.Mount), t.TempDir()
	unplug := mounttest.Plug(t, disk)
	token := strings.TrimSpace(d.do("aps", "add", "quay", "--lon", "1", "--lat", "1", "--storage-gb", "0.01"))
	require.NoError(t, os.WriteFile(d.path(trust.BundleFile), d.Authority.Bundle.Public().PEM(), 0o600))
	site := []string{"ap", "--dir", disk, "--origin", d.Addresses[0], "--listen", "127.0.0.1:0", "--storage-gb", "0.01",
		"--trust", d.path(trust.BundleFile), "--credential", d.path("ap.pem"), "--token", token}
	ended := make(chan error, 1)
	go func() {
		_, err := run(t, site...)
		ended <- err
	}()
	require.Eventually(t, func() bool { return strings.Contains(d.do("aps"), " up ") }, time.Minute, 50*time.Millisecond)

	unplug()
	d.do("settings", "set", "backhaul-mbps=7") // A site saves its settings.
	require.Eventually(t, func() bool { return strings.Contains(d.do("devices"), "1 heard (0 behind") }, time.Minute, 50*time.Millisecond)
	require.Eventually(t, func() bool { return durable.HasAny("/", durable.SparePath("mount", disk)) }, time.Minute, 50*time.Millisecond)
	_, err := run(t, site...)
	require.ErrorIs(t, err, durable.ErrUnmounted, "nor does another start write there")
	flash, err := filepath.Glob(filepath.Join(disk, "*"))
	require.NoError(t, err)
	require.Empty(t, flash)

	mounttest.Plug(t, disk)
	require.ErrorIs(t, <-ended, durable.ErrRemounted)
}

// runUntil runs a daemon, and stops it once it has made a file.
func runUntil(t *testing.T, file string, args ...string) error {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ctx.Err() == nil && !durable.HasAny("/", file) {
			time.Sleep(20 * time.Millisecond)
		}
		stop()
	}()
	root := cli.Root()
	root.SetArgs(args)
	return root.ExecuteContext(ctx)
}

func TestAnOriginFoundsNoClusterBelowItsDisk(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	t.Chdir(t.TempDir())
	_, err := run(t, "init")
	require.NoError(t, err)
	disk := t.TempDir()
	unplug := mounttest.Plug(t, disk)
	node, founded := []string{"origin", "--data", disk, "--listen", "127.0.0.1:0"}, filepath.Join(disk, "etcd")
	require.NoError(t, runUntil(t, founded, node...))

	unplug() // as by a reboot
	require.ErrorIs(t, runUntil(t, founded, node...), durable.ErrUnmounted)
	require.NoDirExists(t, founded)
	mounttest.Plug(t, disk)
	require.NoError(t, runUntil(t, founded, node...), "a new disk will do")
}

func TestABackupIsNotBegunBelowItsDisk(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	d, disk := newDesk(t, fleet.Config{}.Mount), t.TempDir()
	unplug := mounttest.Plug(t, disk)
	d.do("backup", disk)
	unplug()
	_, err := d.try("backup", disk)
	require.ErrorIs(t, err, durable.ErrUnmounted)
}
