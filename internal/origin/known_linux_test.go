package origin_test

import (
	"context"
	"sync/atomic"
	"testing"

	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/origin/origintest"
	"velmora.example/roadside.git/internal/trust"
)

func TestKnownIssueANodeWhoseMirrorStandsStillPassesNoRevocationOn(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var first atomic.Pointer[origin.Host]
	c.Configs[0].Mount = func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		first.Store(host)
		return func(ctx context.Context) error { <-ctx.Done(); return nil }, nil
	}
	revokeBesideAStillMirror(t, c, new(atomic.Bool))
	_, listed := first.Load().RevocationsAfter(trust.ListVersion{}).Only["tablet/stolen"]
	known.Bug(t, listed, "the list for its access points lacks a tablet that it refuses itself")
}
