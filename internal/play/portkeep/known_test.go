//go:build linux

package portkeep_test

import (
	"bufio"
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueARestartJustAfterItsKeeperWasKilledCutsAnAnswer(t *testing.T) {
	t.Setenv(httpVariable, "yes")
	server, address := startServer(t, "127.0.0.1:0")
	body := open(t, "http://"+address+"/sized")
	killKeeper(t, server)
	require.NoError(t, server.Process.Kill())
	require.Error(t, server.Wait())
	startServer(t, address)
	_, err := io.Copy(io.Discard, body)
	known.Bug(t, err == nil, "the answer ended with %v", err)
}

func TestKnownIssueARestartBesideAPausedKeeperFindsItsPortTaken(t *testing.T) {
	server, address := startServer(t, "127.0.0.1:0")
	requireAnswer(t, dial(t, address), server)
	keeper := keeperOf(server)
	require.Positive(t, keeper)
	require.NoError(t, server.Process.Kill())
	require.Error(t, server.Wait())
	require.NoError(t, syscall.Kill(keeper, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(keeper, syscall.SIGKILL) })
	_, out := spawnServer(t, address)
	_, _, err := bufio.NewReader(out).ReadLine()
	known.Bug(t, err == nil, "the next server has ended at its start")
}
