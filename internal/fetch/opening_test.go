package fetch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/model/bidding"
)

// getsOf steps a view, and gives its gets for one chunk.
func getsOf(v *fetch.View, now float64, index int32) []fetch.Get {
	isOther := func(g fetch.Get) bool { return g.Request.Chunk.Index != index }
	return slices.DeleteFunc(slices.Clone(v.Step(now).Gets), isOther)
}

func TestAStartThatIsRefusedItsBestRungAsksForTheNext(t *testing.T) {
	v := newScene(ladder(), idle, 0).join()
	gets := getsOf(v, 0, 0)
	require.Len(t, gets, 2)
	require.Zero(t, gets[1].Rung)

	v.Answered(0.01, gets[1].ID, bidding.BackhaulBusy)
	gets = getsOf(v, 0.01, 0)
	require.Len(t, gets, 1)
	require.Equal(t, 1, gets[0].Rung)
}

func TestTheSecondChunkWaitsForTheFirstBeforeItStepsDown(t *testing.T) {
	v := newScene(ladder(), idle, 0).join()
	best := getsOf(v, 0, 0)[1]
	second := getsOf(v, 0.02, 1)
	require.Len(t, second, 1, "it is asked for once its rung is planned")

	v.Answered(0.03, second[0].ID, bidding.BackhaulBusy)
	require.Empty(t, getsOf(v, 0.03, 1))

	v.Ended(1.6, best.ID, size, fetch.Whole)
	_, ok := v.Hand(1.6, 0)
	require.True(t, ok)
	v.Playing(1, 6)
	second = getsOf(v, 1.6, 1)
	require.Len(t, second, 1)
	require.Zero(t, second[0].Rung)
	require.False(t, second[0].Cellular)
}

func TestAViewThatBeganInTheLowestRungStepsUpAtOnce(t *testing.T) {
	v := fetch.NewView(config, fetch.NewTrip(), 0, ladder(), 0)
	v.Holds(fetch.Part{Rung: 3})
	_, ok := v.Hand(0, 0)
	require.True(t, ok)
	v.Playing(1, 6)
	v.Trip.Enter(0, 0)
	v.CellularRate = 0
	step(v, 0, road(nil))
	v.Offered([]bidding.Offer{{Load: idle}})
	require.Zero(t, getsOf(v, 0, 1)[0].Rung)
}
