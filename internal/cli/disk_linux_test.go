package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/durable/mounttest"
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
