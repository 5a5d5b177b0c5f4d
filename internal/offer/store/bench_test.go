package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/offer/disk"
)

// The size of a city access point's store, and of a drill's.
const (
	cityChunks, cityChunkBytes   = 66_667, 3_000_000
	drillChunks, drillChunkBytes = 900, 12_000
	drillStores, drillBatch      = 100, 100
)

func realDir(b *testing.B) *disk.Dir {
	dir, err := disk.OpenDir(b.TempDir())
	require.NoError(b, err)
	return dir
}

func fill(s *Store, chunks, size int) error {
	for n := range chunks {
		c, data := content(n, size)
		if err := s.Put(c, Written, bytes.NewReader(data)); err != nil {
			return err
		}
		if n%drillBatch == drillBatch-1 || n == chunks-1 {
			if err := s.Commit(); err != nil {
				return err
			}
		}
	}
	return nil
}

// BenchmarkFill fills a hundred of a drill's stores on one disk at once.
func BenchmarkFill(b *testing.B) {
	for b.Loop() {
		var group errgroup.Group
		for range drillStores {
			s := open(b, realDir(b), 1e9)
			group.Go(func() error { defer s.Close(); return fill(s, drillChunks, drillChunkBytes) })
		}
		require.NoError(b, group.Wait())
	}
	b.ReportMetric(float64(b.N*drillStores*drillChunks)/b.Elapsed().Seconds(), "chunks/s")
}

// BenchmarkOpen opens a store with as many chunks as a city access point has, but small ones.
func BenchmarkOpen(b *testing.B) {
	dir := realDir(b)
	s := open(b, dir, 1e9)
	require.NoError(b, fill(s, cityChunks, blockBytes))
	for b.Loop() {
		require.NoError(b, s.Close())
		s = open(b, dir, 1e9)
	}
}

// BenchmarkRead checks and reads a chunk from the page cache.
func BenchmarkRead(b *testing.B) {
	s := open(b, realDir(b), 1e9)
	id := put(b, s, 1, cityChunkBytes, Spare)
	b.SetBytes(cityChunkBytes)
	for b.Loop() {
		r, err := s.Stream(id)
		require.NoError(b, err)
		for off := int64(0); off < cityChunkBytes; off += pieceBytes {
			_, err := r.Slice(off, pieceBytes)
			require.NoError(b, err)
		}
		r.Close()
	}
}
