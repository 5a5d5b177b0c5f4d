package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/offer/serve"
)

func TestTabletsAreToldWhatUrgentFillTakes(t *testing.T) {
	const unlikely, likely = 0.05, 0.2
	s := serve.New(links)
	s.SetFill(serve.UrgentFill)
	s.Step(0)
	taken := s.Load(60).BackhaulTaken
	require.InDelta(t, 1, taken[flow.Level(unlikely)], 0.01)
	require.Zero(t, taken[flow.Level(likely)])

	staging := bidding.Staging{Track: 1, Arrive: 30, Wants: []bidding.Want{{Index: 1, Worth: unlikely}, {Index: 2, Worth: likely}}}
	require.Equal(t, []int32{2}, s.Stage(60, 1, staging, &chunk.Track{ID: 1, Count: 10, Bytes: size}, nil).Accepted)
}
