package drill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/tablet"
)

// latePlayback has its chunk just as the view ends.
type latePlayback struct {
	t     *testing.T
	given bool
}

func (p *latePlayback) Play(ctx context.Context, _ int32) ([]byte, tablet.Handover, error) {
	require.False(p.t, p.given, "the passenger asks again")
	<-ctx.Done()
	p.given = true
	return nil, tablet.Handover{}, nil
}

func (*latePlayback) Close() {}

func TestAPassengerLeavesThoughAChunkComesAsTheViewEnds(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	live.Views = []scenario.View{{Name: "cut short", Chunks: 2}, {Name: "next", Start: 8, Chunks: 2}}
	written, err := trace.Create(t.TempDir(), "drill")
	require.NoError(t, err)
	defer written.Close()
	synctest.Test(t, func(t *testing.T) {
		d := &Drill{options: Options{Config: cluster.Config{City: city}, Live: live}, allRecords: []records{{}, {trace: written}}}
		d.Zero, d.catalogue = time.Now(), newCatalogue(d)
		late := &latePlayback{t: t}
		d.watch(t.Context(), func(context.Context, tablet.Start) (Playback, error) { return late, nil }, 0, score.New(city, live, nil).Player(0))
		require.True(t, late.given)
	})
}
