package mobile

import (
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/tablet"
)

// This is the step of "gomobile bind" that needs no Android SDK.
func TestThePackageBindsToJava(t *testing.T) {
	java, err := exec.CommandContext(t.Context(), "go", "tool", "gobind", "-lang", "java", ".").CombinedOutput()
	require.NoError(t, err, "%s", java)
	require.NotContains(t, string(java), "// skipped")
	require.Contains(t, string(java), "int NoAgeLimit =")
	require.Contains(t, string(java), "setAgeLimit(int ")
}

func TestAnAppHearsWhyItsTabletHasStopped(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	listener, err := wire.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	nowhere := tablet.Gateway{Address: "gateway.invalid:7410", Link: linkOf(new(phone), WiFi)}
	running, err := run(tablet.Config{Bundle: authority.Bundle, Locator: nowhere, Physics: tablet.DefaultPhysics()}, listener)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	require.ErrorIs(t, running.Await(), net.ErrClosed)
}
