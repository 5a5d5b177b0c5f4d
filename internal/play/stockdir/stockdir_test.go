package stockdir_test

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/play/stockdir"
)

// listOf has the tracks from one on, with runs of 32 chunks in turn.
func listOf(t testing.TB, from, tracks, chunks int32, bytes int64) (*stock.List, []byte) {
	var named []stock.Track
	var runs []stock.Run
	for i := range tracks {
		named = append(named, stock.Track{ID: chunk.TrackID(from + i), Bytes: bytes})
	}
	for end := int32(32); end < chunks+32; end += 32 {
		for i := range tracks {
			runs = append(runs, stock.Run{Track: i, End: min(end, chunks)})
		}
	}
	list, err := stock.NewList(named, runs)
	require.NoError(t, err)
	encoded, err := list.Encode()
	require.NoError(t, err)
	return list, encoded
}

// write makes a folder as release 5 did, of files with holes.
func write(t testing.TB, path string, list *stock.List, encoded []byte, bytes int64) {
	require.NoError(t, os.WriteFile(filepath.Join(path, "stock-list"), encoded, 0o600))
	for id := range stock.FullShelf(list, 1<<60).All() {
		file, err := os.Create(filepath.Join(path, stockdir.Name(id)))
		require.NoError(t, err)
		require.NoError(t, file.Truncate(bytes))
		require.NoError(t, file.Close())
	}
}

func load(life context.Context, t testing.TB, path string, room int64) *stockdir.Dir {
	d := stockdir.New(life, path, room)
	sweep, err := d.Load()
	require.NoError(t, err)
	sweep()
	return d
}

func held(d *stockdir.Dir) (ids []chunk.ID, bytes int64) {
	d.Inspect(func(s *stock.Shelf) { ids, bytes = slices.Collect(s.All()), s.Bytes() })
	return ids, bytes
}

func files(t testing.TB, path string) int {
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	return len(entries)
}

func TestAFolderOpensWholeAndLosesOnlyWhatIsNoChunk(t *testing.T) {
	path := t.TempDir()
	list, encoded := listOf(t, 1, 10, 70, 100)
	write(t, path, list, encoded, 90)
	for name, content := range map[string]string{
		"0000000000000001-70.stock.new": "torn", "0000000000000001-2000000000.stock": "unlisted", "1-1.stock": "misnamed", "0000000000000063-0.stock": "",
		"notes.txt": "somebody's",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), []byte(content), 0o600))
	}
	ids, bytes := held(load(t.Context(), t, path, 1e6))
	require.Len(t, ids, 700)
	require.EqualValues(t, 700*90, bytes)
	require.Equal(t, 700+2, files(t, path))

	ids, _ = held(load(t.Context(), t, path, 300*90))
	require.Equal(t, slices.Collect(stock.FullShelf(list, 300*100).All()), ids, "in less room the most useful stay")
	require.Equal(t, 300+2, files(t, path))
}

func TestTheNextStartEndsADeletionThatWasBrokenOff(t *testing.T) {
	path := t.TempDir()
	list, encoded := listOf(t, 1, 4, 40, 100)
	write(t, path, list, encoded, 100)
	life, cut := context.WithCancel(t.Context())
	d := load(life, t, path, 1e6)
	d.Deleted = func(chunk.ID) { cut() }
	_, next := listOf(t, 3, 4, 40, 100)
	require.NoError(t, d.Follow(next))
	require.Equal(t, 160, files(t, path))

	ids, _ := held(load(t.Context(), t, path, 1e6))
	require.Len(t, ids, 80)
	require.Equal(t, 80+1, files(t, path))
}

func TestChunksThatAreSmallerThanListedFillTheRoomAllTheSame(t *testing.T) {
	const room = 10_000
	d := load(t.Context(), t, t.TempDir(), room)
	_, encoded := listOf(t, 1, 4, 100, 1000)
	require.NoError(t, d.Follow(encoded))
	var filler stock.Filler
	for {
		var id chunk.ID
		var ok bool
		d.Inspect(func(s *stock.Shelf) { id, ok = filler.Next(0, s) })
		if !ok {
			break
		}
		require.NoError(t, d.Put(id, make([]byte, 500)))
		filler.Ended(0, id, bidding.Admitted)
	}
	_, bytes := held(d)
	require.InDelta(t, room-500, bytes, 500)
}

// BenchmarkTwoTerabytes has 8,000 titles in 672,000 files. STOCK may name a folder that keeps them, so that a later run can find it cold.
func BenchmarkTwoTerabytes(b *testing.B) {
	path := os.Getenv("STOCK")
	if path == "" {
		path = b.TempDir()
	}
	list, encoded := listOf(b, 1, 8000, 84, 3e6)
	if _, err := os.Stat(filepath.Join(path, "stock-list")); err != nil {
		write(b, path, list, encoded, 3e6)
	}
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	before := heap()
	var d *stockdir.Dir
	for b.Loop() {
		d = load(b.Context(), b, path, 2.1e12)
	}
	b.ReportMetric((heap()-before)/1e6, "heap-MB")
	began := time.Now()
	require.NoError(b, d.Follow(encoded))
	b.ReportMetric(time.Since(began).Seconds()*1e3, "follow-ms")
	ids, _ := held(d)
	require.Len(b, ids, 8000*84)
}

func TestANewVersionWithTheSameChunksKeepsTheirFiles(t *testing.T) {
	const chunks, bytes = 40, 100
	versionOf := func(from int32, contents ...uint64) (*stock.List, []byte) {
		list, _ := listOf(t, from, int32(len(contents)), chunks, bytes)
		list.NameContents(func(id chunk.TrackID) uint64 { return contents[int32(id)-from] })
		encoded, err := list.Encode()
		require.NoError(t, err)
		return list, encoded
	}
	path := t.TempDir()
	first, encoded := versionOf(1, 7, 8, 0)
	write(t, path, first, encoded, bytes)
	marked := []byte("the same bytes")
	require.NoError(t, os.WriteFile(filepath.Join(path, stockdir.Name(chunk.ID{Track: 1, Index: 33})), marked, 0o600))
	d := load(t.Context(), t, path, 1<<20)

	_, encoded = versionOf(11, 0, 9, 7)
	require.NoError(t, d.Follow(encoded))
	for _, d := range []*stockdir.Dir{d, load(t.Context(), t, path, 1<<20)} {
		ids, _ := held(d)
		require.Len(t, ids, chunks)
		require.False(t, slices.ContainsFunc(ids, func(id chunk.ID) bool { return id.Track != 13 }))
		_, err := d.Read(chunk.ID{Track: 13, Index: 33}, title.Chunk{Hash: title.Sum(marked), Size: int32(len(marked))})
		require.NoError(t, err)
	}
	files, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Len(t, files, chunks+1)
}
