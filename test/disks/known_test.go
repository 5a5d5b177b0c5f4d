//go:build linux

package disks

import (
	"context"
	"net/http"
	"testing"
	"time"

	"velmora.example/roadside.git/internal/base/known"
)

// A goroutine in a page fault keeps its core, and can't be stopped for the collector. With one core that shows at once.
func TestKnownIssueAPageOfEtcdThatHangsFreezesItsNode(t *testing.T) {
	w := newTown(t, built(t))
	w.cores, w.disk.cached = 1, ""
	w.addVoters(1)
	node := w.daemons["voter1"]
	node.client.Timeout = 5 * time.Second
	defer w.spoil(node.name, mappedByEtcd, hang)()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		_ = w.command(ctx, "credentials", "token", "tablet", "new").Run()
	}
	_, _, err := node.ask(http.MethodGet, "/healthz", "")
	known.Bug(t, err == nil, "the node answers nothing: %v", err)
}
