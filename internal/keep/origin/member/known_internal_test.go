package member

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"velmora.example/roadside.git/internal/base/known"
)

// The test runs itself again as the process that etcd is in. No check runs there that could come first.
func TestKnownIssueEtcdEndsTheProcessOnADamagedPage(t *testing.T) {
	const dirVariable = "MEMBER_TEST_DIR"
	if dir := os.Getenv(dirVariable); dir != "" {
		writeOnDamagedPages(t, dir)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
	child.Env = append(os.Environ(), dirVariable+"="+t.TempDir())
	out, err := child.CombinedOutput()
	if err != nil {
		require.Contains(t, string(out), "go.etcd.io/bbolt")
		require.NotContains(t, string(out), "test timed out")
	}
	known.Bug(t, err == nil, "a write that meets a damaged page ends the process: %v", err)
}

func writeOnDamagedPages(t *testing.T, dir string) {
	log := slog.New(slog.DiscardHandler)
	server, failed, err := launchWatched(baseConfig(dir, log), log)
	require.NoError(t, err)
	<-server.Server.ReadyNotify()
	server.Server.Backend().ForceCommit()
	file, err := os.OpenFile(datadir.ToBackendFileName(dir), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	headers := int64(2 * os.Getpagesize())
	_, err = file.WriteAt(make([]byte, server.Server.Backend().Size()-headers), headers)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, _ = v3client.New(server.Server).Put(ctx, "key", "value") // It can't succeed.
	<-failed.ctx.Done()
}
