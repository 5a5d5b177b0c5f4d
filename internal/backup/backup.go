// Package backup copies an origin's titles, blobs and metadata to a folder, and out of it again.
//
// The folder has two stores and a snapshot. The snapshot is written last, so an interrupted backup
// leaves the previous one whole, and the next run copies only what is new or has been damaged.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"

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
	// mostNamed keeps the list of a backup's damaged objects to a screen.
	mostNamed = 20
)

// source reads checked objects.
type source struct {
	chunk          func(context.Context, title.Chunk) ([]byte, error)
	manifest, blob func(context.Context, title.Hash) ([]byte, error)
	// unreadable is told of an object that can't be read. If it returns nil, the copy goes on without it.
	unreadable func(error) error
}

// ErrIncomplete means that all but some damaged objects were copied out of a backup.
var ErrIncomplete = errors.New("the backup is damaged")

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

// Save brings the backup in dir up to date with a running origin. It reads all that the backup
// already holds, and fetches again what is damaged.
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
	from := source{chunk: client.Chunk, manifest: client.Blob, blob: client.Blob, unreadable: func(err error) error { return err }}
	if err := copyAll(ctx, snapshot, from, to.titles, to.blobs); err != nil {
		return snapshot, err
	}
	return snapshot, WriteSnapshot(path, bundle, snapshot)
}

// Unpack checks and copies a backup's objects into two stores, and returns its metadata. It does so
// with ErrIncomplete too.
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
	var lost losses
	err = copyAll(ctx, snapshot, source{
		unreadable: lost.add,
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
	return snapshot, cmp.Or(err, lost.err())
}

// losses gathers the objects that a backup no longer has.
type losses struct {
	mu   sync.Mutex
	errs []error
}

func (l *losses) add(err error) error {
	if !errors.Is(err, title.ErrWrongBytes) && !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.errs = append(l.errs, err)
	return nil
}

func (l *losses) err() error {
	if len(l.errs) == 0 {
		return nil
	}
	named := l.errs[:min(len(l.errs), mostNamed)]
	return fmt.Errorf("%w: %d of its objects can't be read: %w", ErrIncomplete, len(l.errs), errors.Join(named...))
}

// copyAll takes the blobs first, since the origin soon deletes those of a replaced placement.
func copyAll(ctx context.Context, snapshot originapi.Snapshot, from source, titles, blobs blob.Store) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiers)
	for _, digest := range snapshot.Blobs {
		group.Go(func() error {
			_, err := from.copyOne(ctx, digest, from.blob, blobs)
			return err
		})
	}
	for _, digest := range snapshot.Manifests {
		group.Go(func() error { return from.copyTitle(ctx, digest, titles) })
	}
	return group.Wait()
}

// copyOne returns no bytes and no error for an object that the copy goes on without.
func (from source) copyOne(ctx context.Context, digest title.Hash, read func(context.Context, title.Hash) ([]byte, error), to blob.Store) ([]byte, error) {
	if data, err := blob.ReadAll(to.Open(ctx, digest)); err == nil {
		return data, nil
	}
	data, err := read(ctx, digest)
	if err != nil {
		return nil, from.unreadable(fmt.Errorf("object %s: %w", digest, err))
	}
	return data, to.Put(ctx, []blob.Object{{Hash: digest, Data: data}})
}

func (from source) copyTitle(ctx context.Context, digest title.Hash, to blob.Store) error {
	encoded, err := from.copyOne(ctx, digest, from.manifest, to)
	if err != nil || encoded == nil {
		return err
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return err
	}
	for i := range manifest.Tracks {
		chunks := manifest.Tracks[i].Chunks
		_, err := blob.Check(ctx, to, blob.Hashes(chunks))
		if err != nil {
			return err
		}
		lacking, err := blob.Lacking(ctx, to, chunks)
		if err != nil {
			return err
		}
		for batch := range blob.Batches(lacking) {
			if err := from.copyBatch(ctx, manifest.Name, batch, to); err != nil {
				return err
			}
		}
	}
	return nil
}

func (from source) copyBatch(ctx context.Context, name string, batch []title.Chunk, to blob.Store) error {
	var objects []blob.Object
	for _, c := range batch {
		data, err := from.chunk(ctx, c)
		if err == nil {
			objects = append(objects, blob.Object{Hash: c.Hash, Data: data})
			continue
		}
		err = from.unreadable(fmt.Errorf("chunk %s of %q: %w", c.Hash, name, err))
		if err != nil {
			return err
		}
	}
	return to.Put(ctx, objects)
}
