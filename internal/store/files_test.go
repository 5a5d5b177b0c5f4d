package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// fillFiles is the other design: a file for each chunk, named by its ID and hash. A batch is
// written under temporary names, synced, renamed, and then the folder is synced once.
func fillFiles(dir string, chunks, size int) error {
	batch := map[*os.File]string{}
	for n := range chunks {
		c, data := content(n, size)
		name := filepath.Join(dir, fmt.Sprintf("%x-%d-%x", c.ID.Track, c.ID.Index, sha256.Sum256(data)))
		f, err := os.Create(name + ".part")
		if err != nil {
			return err
		}
		if _, err := f.Write(data); err != nil {
			return err
		}
		if batch[f] = name; len(batch) < drillBatch && n < chunks-1 {
			continue
		}
		for f := range batch {
			err = errors.Join(err, f.Sync(), f.Close())
		}
		for f, name := range batch {
			err = errors.Join(err, os.Rename(f.Name(), name))
		}
		clear(batch)
		folder, openErr := os.Open(dir)
		if err = errors.Join(err, openErr, folder.Sync(), folder.Close()); err != nil {
			return err
		}
	}
	return nil
}

func BenchmarkFilesFill(b *testing.B) {
	for b.Loop() {
		var group errgroup.Group
		for range drillStores {
			dir := b.TempDir()
			group.Go(func() error { return fillFiles(dir, drillChunks, drillChunkBytes) })
		}
		require.NoError(b, group.Wait())
	}
	b.ReportMetric(float64(b.N*drillStores*drillChunks)/b.Elapsed().Seconds(), "chunks/s")
}

func BenchmarkFilesOpen(b *testing.B) {
	dir := b.TempDir()
	require.NoError(b, fillFiles(dir, cityChunks, blockBytes))
	for b.Loop() {
		entries, err := os.ReadDir(dir)
		require.NoError(b, err)
		for _, e := range entries {
			_, err := e.Info()
			require.NoError(b, err)
		}
	}
}
