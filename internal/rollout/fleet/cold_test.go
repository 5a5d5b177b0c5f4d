package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/rollout"
)

// coldNode has yet to read its manifests.
type coldNode struct{ origin.Services }

func (coldNode) SyncCatalogue(context.Context) error { return nil }

func (coldNode) Catalogue(ctx context.Context) ([]origin.Listing, <-chan struct{}, error) {
	pause.For(ctx, 5*time.Minute)
	return nil, nil, ctx.Err()
}

func TestATermOutlastsTheReadingOfALargeCatalogue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{Config: Config{Clock: time.Now}, host: &origin.Host{Services: coldNode{}}}
		leader := rollout.NewLeader(rollout.Config{}, 0, &rollout.Snapshot{State: &rollout.State{}})
		leading := &term{tenure: &tenure{node: n}, leader: leader}
		leading.state = leading
		titles := &catalogueReader{tenure: leading.tenure, reading: newRefresher[*catalogue]()}
		_, err := titles.read(t.Context())
		require.NoError(t, err)
	})
}
