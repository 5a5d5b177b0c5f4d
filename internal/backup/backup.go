// Package backup copies an origin's titles, blobs and metadata to a folder, and out of it again.
//
// The folder has two stores and a snapshot. The snapshot is written last, so an interrupted backup
// leaves the previous one whole, and the next run copies only what is new.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

const (
	snapshotFile = "snapshot.cbor"
	// copiers is how many titles are copied at once.
	copiers = 8
)

// source reads checked objects.
type source struct {
	chunk          func(context.Context, title.Chunk) ([]byte, error)
	manifest, blob func(context.Context, title.Hash) ([]byte, error)
}

// folder is an open backup.
type folder struct {
	*fileutil.LockedFile
	titles, blobs *blob.Disk
}

func open(dir string) (f folder, err error) {
	if f.LockedFile, err = fileutil.TryLockFile(filepath.Join(dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return f, fmt.Errorf("lock the backup in %s: %w", dir, err)
	}
	if f.titles, err = blob.OpenDisk(filepath.Join(dir, "titles"), 0); err == nil {
		f.blobs, err = blob.OpenDisk(filepath.Join(dir, "blobs"), 0)
	}
	if err != nil {
		return f, errors.Join(err, f.Close())
	}
	return f, nil
}

// Save brings the backup in dir up to date with a running origin.
func Save(ctx context.Context, client *originapi.Client, bundle *trust.Bundle, dir string) (snapshot originapi.Snapshot, err error) {
	path := filepath.Join(dir, snapshotFile)
	if _, err := ReadSnapshot(path, bundle); errors.Is(err, errOtherCluster) {
		return snapshot, err
	}
	if err := durable.MakeDir(dir); err != nil {
		return snapshot, err
	}
	to, err := open(dir)
	if err != nil {
		return snapshot, err
	}
	defer to.Close()
	if err := client.Call(ctx, wire.CBOR, http.MethodGet, originapi.PathBackup, nil, &snapshot); err != nil {
		return snapshot, err
	}
	if err := copyAll(ctx, snapshot, source{chunk: client.Chunk, manifest: client.Blob, blob: client.Blob}, to.titles, to.blobs); err != nil {
		return snapshot, err
	}
	return snapshot, WriteSnapshot(path, bundle, snapshot)
}

// Unpack checks and copies a backup's objects into two stores, and returns its metadata.
func Unpack(ctx context.Context, dir string, bundle *trust.Bundle, titles, blobs blob.Store) (originapi.Snapshot, error) {
	snapshot, err := ReadSnapshot(filepath.Join(dir, snapshotFile), bundle)
	if errors.Is(err, fs.ErrNotExist) {
		return snapshot, fmt.Errorf("%s holds no finished backup: it has no %s", dir, snapshotFile)
	} else if err != nil {
		return snapshot, err
	}
	f, err := open(dir)
	if err != nil {
		return snapshot, err
	}
	defer f.Close()
	return snapshot, copyAll(ctx, snapshot, source{
		chunk: func(ctx context.Context, c title.Chunk) ([]byte, error) {
			return blob.ReadAll(f.titles.Open(ctx, c.Hash))
		},
		manifest: func(ctx context.Context, hash title.Hash) ([]byte, error) {
			return blob.ReadAll(f.titles.Open(ctx, hash))
		},
		blob: func(ctx context.Context, hash title.Hash) ([]byte, error) {
			return blob.ReadAll(f.blobs.Open(ctx, hash))
		},
	}, titles, blobs)
}

// copyAll takes the blobs first, since the origin soon deletes those of a replaced placement.
func copyAll(ctx context.Context, snapshot originapi.Snapshot, from source, titles, blobs blob.Store) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiers)
	for _, digest := range snapshot.Blobs {
		group.Go(func() error {
			_, err := copyOne(ctx, digest, from.blob, blobs)
			return err
		})
	}
	for _, digest := range snapshot.Manifests {
		group.Go(func() error { return copyTitle(ctx, digest, from, titles) })
	}
	return group.Wait()
}

func copyOne(ctx context.Context, digest title.Hash, read func(context.Context, title.Hash) ([]byte, error), to blob.Store) ([]byte, error) {
	if data, err := blob.ReadAll(to.Open(ctx, digest)); err == nil {
		return data, nil
	}
	data, err := read(ctx, digest)
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", digest, err)
	}
	return data, to.Put(ctx, []blob.Object{{Hash: digest, Data: data}})
}

func copyTitle(ctx context.Context, digest title.Hash, from source, to blob.Store) error {
	encoded, err := copyOne(ctx, digest, from.manifest, to)
	if err != nil {
		return err
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return err
	}
	for i := range manifest.Tracks {
		lacking, err := blob.Lacking(ctx, to, manifest.Tracks[i].Chunks)
		if err != nil {
			return err
		}
		for batch := range blob.Batches(lacking) {
			objects := make([]blob.Object, len(batch))
			for j, c := range batch {
				objects[j].Hash = c.Hash
				if objects[j].Data, err = from.chunk(ctx, c); err != nil {
					return fmt.Errorf("chunk %s of %q: %w", c.Hash, manifest.Name, err)
				}
			}
			if err := to.Put(ctx, objects); err != nil {
				return err
			}
		}
	}
	return nil
}
