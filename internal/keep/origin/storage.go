package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// keepFree is the disk that titles leave for etcd, which stops when it can't write. Placements
// may use half of it, so that a disk full of titles does not stop a repair.
const keepFree = 128 << 20

// stores is a node's folder, locked against other processes, and its two stores.
type stores struct {
	io.Closer
	titles, blobs blob.Store
}

func (s Storage) open(ctx context.Context) (*stores, error) {
	if err := durable.MakeDir(s.Dir); err != nil {
		return nil, err
	}
	lock, err := s.lock(ctx)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("another origin node is using %s", s.Dir)
	} else if err != nil {
		return nil, err
	}
	opened := &stores{Closer: lock}
	if opened.titles, err = s.store(ctx, catalogue.Titles, keepFree); err == nil {
		opened.blobs, err = s.store(ctx, catalogue.Blobs, keepFree/2)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return opened, nil
}

// lock waits a moment, since a lock outlives its holder's close in any child that is just being started.
func (s Storage) lock(ctx context.Context) (*fileutil.LockedFile, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for {
		lock, err := fileutil.TryLockFile(filepath.Join(s.Dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
		if !errors.Is(err, fileutil.ErrLocked) || !pause.For(ctx, 20*time.Millisecond) {
			return lock, err
		}
	}
}

func (s Storage) store(ctx context.Context, shelf catalogue.Shelf, keepFree uint64) (blob.Store, error) {
	if s.S3 != nil {
		return s3.Open(ctx, *s.S3, string(shelf))
	}
	return blob.OpenDisk(filepath.Join(s.Dir, string(shelf)), keepFree)
}
