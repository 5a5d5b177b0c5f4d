//go:build linux

package disks

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

func TestAPageOfEtcdThatHangsLeavesItsNodeAnswering(t *testing.T) {
	t.Parallel()
	node := hangDatabase(newTown(t, built(t)))
	_, _, err := node.ask(http.MethodGet, "/healthz", "")
	require.NoError(t, err)
	require.ErrorIs(t, node.ready(), errRefused)
}

func TestKnownIssueAPageOfEtcdThatHangsFreezesANodeThatMayLockNoMemory(t *testing.T) {
	t.Parallel()
	w := newTown(t, built(t))
	w.launcher = []string{"prlimit", "--memlock=0"}
	_, _, err := hangDatabase(w).ask(http.MethodGet, "/healthz", "")
	known.Bug(t, err == nil, "the node answers nothing: %v", err)
}

// hangDatabase gives a lone node that has been written to while etcd's database hangs. A goroutine in a page fault keeps its
// core, and can't be stopped for the collector. With one core that shows at once.
func hangDatabase(w *town) *daemon {
	w.cores = 1
	w.addVoters(1)
	node := w.daemons["voter1"]
	node.client.Timeout = 5 * time.Second
	w.Cleanup(w.spoil(node.name, mappedByEtcd, hang))
	ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		_ = w.command(ctx, "credentials", "token", "tablet", "new").Run()
	}
	return node
}
