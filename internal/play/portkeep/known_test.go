//go:build linux

package portkeep_test

import (
	"io"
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
