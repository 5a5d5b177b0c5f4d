package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/plan"
)

const stockRoom = 600_000

// stockInput has 100 titles of 200 chunks by falling forecast, and disks for 10 of them.
func stockInput(t *testing.T) *plan.Input {
	in := &plan.Input{APs: slices.Repeat([]plan.AP{{Disk: 2_000_000}}, 20), Views: slices.Repeat([]plan.View{{Played: 400, Length: 800}}, 4)}
	for i := range 100 {
		track := chunk.Track{ID: chunk.TrackID(i + 1), Count: 200, Bytes: 1000, Seconds: 4}
		in.Tracks = append(in.Tracks, plan.Track{Track: track, Title: uint64(i), Forecast: 1 / float64(i+5)})
	}
	var err error
	in.Stock, err = in.StockList(nil)
	require.NoError(t, err)
	return in
}

func TestAStockHasLongerStartsOfMorePopularTitles(t *testing.T) {
	shelf := stock.FullShelf(stockInput(t).Stock, stockRoom)
	length := func(track chunk.TrackID) int { return len(slices.Collect(shelf.Of(track))) }
	require.Greater(t, length(1), length(20))
	require.Greater(t, length(20), length(90))
	require.Less(t, length(1), 200)
}

func TestAStockListIgnoresSmallChangesOfPopularity(t *testing.T) {
	in := stockInput(t)
	before := stock.FullShelf(in.Stock, stockRoom)
	toFetch := func(last *stock.List) (chunks int) {
		list, err := in.StockList(last)
		require.NoError(t, err)
		for id := range stock.FullShelf(list, stockRoom).All() {
			if !before.Has(id) {
				chunks++
			}
		}
		return chunks
	}
	for i := 0; i < 40; i += 2 {
		in.Tracks[i].Forecast *= 1.3
	}
	require.Less(t, 4*toFetch(in.Stock), toFetch(nil))
	in.Tracks[50].Forecast *= 10
	require.Greater(t, toFetch(in.Stock), 30)
}

func TestThePlannerCountsOnlyOnStocksThatViewsHaveHad(t *testing.T) {
	copies := func(isNew bool, depths ...int64) (count int) {
		in := stockInput(t)
		in.Tracks[3].New = isNew
		in.SetStock(in.Stock, depths)
		p, err := plan.First(in)
		require.NoError(t, err)
		held := chunk.NewSet(200)
		for ap := range int32(len(in.APs)) {
			p.Held(ap, &in.Tracks[3].Track, held)
			count += chunk.Set{held[0] & 0xf}.Len()
		}
		return count
	}
	empty, mixed, full := copies(false, 0), copies(false, 0, stockRoom, stockRoom, stockRoom), copies(false, stockRoom)
	require.Greater(t, empty, mixed)
	require.Greater(t, mixed, full)
	require.GreaterOrEqual(t, copies(true, stockRoom), empty, "no tablet has a new title yet")
}

func TestTheListFillsTheLargestStockThoughEachTitleHasATrackOfSound(t *testing.T) {
	in := &plan.Input{APs: slices.Repeat([]plan.AP{{Disk: 200e9}}, 20), Views: slices.Repeat([]plan.View{{Played: 1600, Length: 4400}}, 4)}
	for i := range 8000 {
		for n, bytes := range []int64{3e6, 64e3} {
			track := chunk.Track{ID: chunk.TrackID(2*i + n + 1), Count: 1100, Bytes: bytes, Seconds: 4}
			in.Tracks = append(in.Tracks, plan.Track{Track: track, Title: uint64(i), Forecast: 1 / float64(i+5)})
		}
	}
	list, err := in.StockList(nil)
	require.NoError(t, err)
	shelf := stock.FullShelf(list, stock.MaxBytes)
	require.InEpsilon(t, stock.MaxBytes, shelf.Bytes(), 1e-4)
	list.NameVersions(func(id chunk.TrackID) chunk.TrackID { return id - (id-1)%2 })
	encoded, err := list.Encode()
	require.NoError(t, err)
	t.Logf("%d chunks in %d bytes", shelf.Ranks().Len(), len(encoded))
	require.Less(t, len(encoded), 1<<20)
}
