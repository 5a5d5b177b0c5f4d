package stock_test

import (
	"bytes"
	"compress/gzip"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/stock"
)

const chunkBytes = 10

// listOf has each track's first 2 chunks, and then each one's next 98.
func listOf(t *testing.T, ids ...chunk.TrackID) *stock.List {
	var tracks []stock.Track
	var first, rest []stock.Run
	for i, id := range ids {
		tracks = append(tracks, stock.Track{ID: id, Bytes: chunkBytes})
		first, rest = append(first, stock.Run{Track: int32(i), End: 2}), append(rest, stock.Run{Track: int32(i), End: 100})
	}
	list, err := stock.NewList(tracks, append(first, rest...))
	require.NoError(t, err)
	encoded, err := list.Encode()
	require.NoError(t, err)
	list, err = stock.DecodeList(encoded)
	require.NoError(t, err)
	return list
}

func id(track chunk.TrackID, index int32) chunk.ID { return chunk.ID{Track: track, Index: index} }

func TestAShelfWantsAsMuchOfTheListsStartAsFits(t *testing.T) {
	shelf := stock.FullShelf(listOf(t, 7, 5), 5*chunkBytes+9)
	require.Equal(t, []chunk.ID{id(7, 0), id(7, 1), id(5, 0), id(5, 1), id(7, 2)}, slices.Collect(shelf.All()))
	require.Equal(t, []int32{0, 1, 2}, slices.Collect(shelf.Of(7)))
	require.True(t, shelf.IsFull())
	require.Zero(t, stock.Room(2e9, 3e6, false), "the reference tablet has no stock")
	require.InDelta(t, 248e9, stock.Room(256e9, 3e6, true), 1e7, "a vehicle's seats have 8 GB")
}

func TestABadListIsRefused(t *testing.T) {
	one := []stock.Track{{ID: 1, Bytes: 1}}
	for _, runs := range [][]stock.Run{{{Track: 1, End: 1}}, {{Track: -1, End: 1}}, {{End: 2}, {End: 2}}, {{End: stock.MaxChunks + 1}}} {
		_, err := stock.NewList(one, runs)
		require.Error(t, err, runs)
	}
	for _, tracks := range [][]stock.Track{{{ID: 1}}, append(one, one...)} {
		_, err := stock.NewList(tracks, nil)
		require.Error(t, err, tracks)
	}
	_, err := stock.DecodeList([]byte("no list"))
	require.Error(t, err)
}

func TestANewListDropsWhatItLacksAndKeepsTheRestUntilItsRoomIsNeeded(t *testing.T) {
	first := stock.FullShelf(listOf(t, 1, 2, 3), 6*chunkBytes)
	shelf := first.Clone()
	var dropped []chunk.ID
	drop := func(id chunk.ID) { dropped = append(dropped, id) }
	shelf.Follow(listOf(t, 4, 5, 3, 1), drop)
	require.Equal(t, []chunk.ID{id(2, 0), id(2, 1)}, dropped)
	for _, added := range []chunk.ID{id(4, 0), id(4, 1), id(5, 0)} {
		require.True(t, shelf.Add(added, drop))
	}
	require.Equal(t, []chunk.ID{id(1, 1)}, dropped[2:])
	require.False(t, shelf.Add(id(4, 50), drop), "it is less useful than all that is held")
	require.True(t, first.Has(id(2, 0)), "a clone changes alone")
}

func TestDepthCountsOnlyAStartThatIsMostlyHeld(t *testing.T) {
	list := listOf(t, 1, 2, 3, 4)
	shelf := stock.NewShelf(list, 320*chunkBytes, nil)
	require.Zero(t, shelf.Depth())
	for rank, c := range slices.Collect(stock.FullShelf(list, 320*chunkBytes).All()) {
		if rank < 110 && rank%10 != 0 || rank > 200 {
			shelf.Add(c, nil)
		}
	}
	require.EqualValues(t, 1024, shelf.Depth())
}

func TestAFillerFillsAShelfWithinItsRoomWhateverIsRefused(t *testing.T) {
	const room = 200 * chunkBytes
	size := func(id chunk.ID) int64 { return 5 + int64(id.Index)%14 }
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		shelf := stock.NewShelf(listOf(t, 1, 2, 3), room, size)
		var filler stock.Filler
		for now := 0.0; !shelf.IsFull(); now++ {
			require.Less(t, now, 1e5, "seed %d", seed)
			next, ok := filler.Next(now, shelf)
			if !ok {
				continue
			}
			require.False(t, shelf.Has(next))
			verdict := []bidding.Verdict{bidding.Admitted, bidding.Admitted, bidding.BackhaulBusy, bidding.RadioBusy}[dice.IntN(4)]
			filler.Ended(now, next, verdict)
			if verdict == bidding.Admitted {
				shelf.Add(next, func(chunk.ID) {})
			}
			require.LessOrEqual(t, shelf.Bytes(), int64(room), "seed %d", seed)
		}
		require.Greater(t, shelf.Bytes(), int64(room-2*chunkBytes), "seed %d", seed)
	}
}

func TestAFillerLeavesABusyAccessPointAloneEverLonger(t *testing.T) {
	shelf := stock.NewShelf(listOf(t, 1), math.MaxInt64, nil)
	var filler stock.Filler
	var asked []float64
	for now := 0.0; now < 40; now++ {
		for next, ok := filler.Next(now, shelf); ok; next, ok = filler.Next(now, shelf) {
			asked = append(asked, now)
			filler.Ended(now, next, bidding.RadioBusy)
		}
	}
	require.Equal(t, []float64{0, 3, 9, 21}, asked)
}

func TestAFillerAsksAheadOnlyWhileVerdictsOutlastChunks(t *testing.T) {
	openAfter := func(verdictTook, bytesTook float64, verdict bidding.Verdict) (open int) {
		shelf := stock.NewShelf(listOf(t, 1), math.MaxInt64, nil)
		var filler stock.Filler
		first, _ := filler.Next(0, shelf)
		filler.Timed(verdictTook, bytesTook, 0.5)
		filler.Ended(0, first, verdict)
		for _, ok := filler.Next(0, shelf); ok; _, ok = filler.Next(0, shelf) {
			open++
		}
		return open
	}
	require.Equal(t, stock.AtOnce, openAfter(0.02, 0.001, bidding.Admitted), "a short backhaul")
	require.Equal(t, stock.AtOnce, openAfter(0.8, 2, bidding.Admitted), "a relay")
	require.Equal(t, stock.AtOnce, openAfter(0.8, 0, bidding.NotHeld))
	require.Equal(t, 4, openAfter(0.8, 0.3, bidding.Admitted))
	require.Equal(t, 8, openAfter(5, 0, bidding.Admitted))
}

func TestAFillerAsksAheadOnQuickLinksOnly(t *testing.T) {
	shelf := stock.NewShelf(listOf(t, 1), math.MaxInt64, nil)
	var filler stock.Filler
	openAfter := func(seconds float64) int {
		for range 10 {
			filler.Timed(0, seconds/2, seconds/2)
		}
		trial, open := filler, 0
		for _, ok := trial.Next(0, shelf); ok; _, ok = trial.Next(0, shelf) {
			open++
		}
		return open
	}
	require.Equal(t, 8, openAfter(0.1))
	require.Equal(t, stock.AtOnce, openAfter(0.8))
}

func TestTabletsOfRelease5GetAsMuchOfALongListAsTheyTake(t *testing.T) {
	const most = 1 << 20
	tracks := []stock.Track{{ID: 7, Bytes: 1, First: 7}, {ID: 8, Bytes: 1, First: 7}}
	list, err := stock.NewList(tracks, []stock.Run{{End: most - 1}, {Track: 1, End: 1}, {Track: 1, End: most}, {End: most}})
	require.NoError(t, err)
	encoded, err := list.Encode()
	require.NoError(t, err)
	decoded, err := stock.DecodeList(encoded)
	require.NoError(t, err)
	require.Equal(t, list, decoded)

	var old struct {
		Tracks [][3]any   `cbor:"1,keyasint"`
		Runs   [][2]int32 `cbor:"2,keyasint"`
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(encoded))
	require.NoError(t, err)
	require.NoError(t, cbor.NewDecoder(unpacked).Decode(&old))
	require.Len(t, old.Tracks, 2)
	require.Equal(t, [][2]int32{{0, most - 1}, {1, 1}}, old.Runs)
}
