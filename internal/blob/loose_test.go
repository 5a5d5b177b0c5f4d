package blob_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/blob/blobtest"
	"velmora.example/roadside.git/internal/durable"
)

// putLoose is the other design: one file for each object, 32 synced at once, and the folder synced once.
func putLoose(dir string, objects []blob.Object) error {
	if err := blob.Verify(objects...); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(32)
	for _, object := range objects {
		group.Go(func() error {
			path := filepath.Join(dir, object.Hash.String())
			file, err := os.Create(path + ".partial")
			if err != nil {
				return err
			}
			defer file.Close()
			if _, err := file.Write(object.Data); err != nil {
				return err
			}
			if err := file.Sync(); err != nil {
				return err
			}
			return os.Rename(file.Name(), path)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}

func BenchmarkPutLoose(b *testing.B) {
	for name, size := range map[string]int{"12kB": 12_000, "3MB": 3_000_000} {
		b.Run(name, func(b *testing.B) {
			var batches [][]blob.Object
			for seed := range byte(8) {
				batches = append(batches, blobtest.Objects(seed, slices.Repeat([]int{size}, 12_000_000/size)...))
			}
			b.SetBytes(8 * 12_000_000)
			for b.Loop() {
				dir := b.TempDir()
				var group errgroup.Group
				group.SetLimit(4)
				for _, batch := range batches {
					group.Go(func() error { return putLoose(dir, batch) })
				}
				require.NoError(b, group.Wait())
			}
		})
	}
}
