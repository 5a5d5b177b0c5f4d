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
	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/packed"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// keepFree is the disk that titles leave for etcd, which stops when it can't write. Placements
// may use half of it, so that a disk full of titles does not stop a repair.
const keepFree = 128 << 20

// The folders of a node that can be made again from its packs.
const (
	IndexName     = "index"
	OutlinesName  = "outlines"
	packIndexName = "bucket-index"
)

// stores is a node's folder, locked against other processes, and its two stores.
type stores struct {
	lock          io.Closer
	titles, blobs blob.Store
	disks         []*blob.Disk
	// packed is set for a node with a bucket, and gives the chunks in its packs too.
	packed *packed.Store
	// reached orders this node's writes of noteReached.
	reached reachedNote
}

func (s Storage) open(ctx context.Context) (*stores, error) {
	return s.openWithIndex(ctx, filepath.Join(s.Dir, IndexName))
}

// openAsItIs keeps the index in memory, for a command that may have to leave the folder unchanged.
func (s Storage) openAsItIs(ctx context.Context) (*stores, error) { return s.openWithIndex(ctx, "") }

// lockFolder opens no store.
func (s Storage) lockFolder(ctx context.Context) (*stores, error) {
	if err := backup.CheckNotBackup(s.Dir); err != nil {
		return nil, err
	}
	if err := durable.MakeDir(s.Dir); err != nil {
		return nil, err
	}
	lock, err := s.lock(ctx)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("another origin node is using %s", s.Dir)
	} else if err != nil {
		return nil, err
	}
	return &stores{lock: lock, reached: reachedNote{writing: semaphore.NewWeighted(1)}}, nil
}

func (s Storage) openWithIndex(ctx context.Context, indexDir string) (*stores, error) {
	opened, err := s.lockFolder(ctx)
	if err != nil {
		return nil, err
	}
	if s.S3 != nil {
		err = opened.openBucket(ctx, *s.S3)
	} else {
		err = opened.openDisks(s.Dir, indexDir)
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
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

func (s *stores) openBucket(ctx context.Context, config s3.Config) (err error) {
	s.titles, err = s3.Open(ctx, config, string(catalogue.Titles))
	if err != nil {
		return err
	}
	s.blobs, err = s3.Open(ctx, config, string(catalogue.Blobs))
	return err
}

// openDisks saves no index of the blobs, which are few.
func (s *stores) openDisks(dir, indexDir string) error {
	titles, err := blob.OpenIndexed(filepath.Join(dir, string(catalogue.Titles)), indexDir, keepFree)
	if err != nil {
		return err
	}
	s.titles, s.disks = titles, append(s.disks, titles)
	blobs, err := blob.OpenDisk(filepath.Join(dir, string(catalogue.Blobs)), keepFree/2)
	if err != nil {
		return err
	}
	s.blobs, s.disks = blobs, append(s.disks, blobs)
	return nil
}

// openTitles makes the titles' shelf, and the outlines of its manifests.
func (n *Node) openTitles(shared bool) {
	c, store := &n.config, n.stores.titles
	n.outlines = outline.NewCache(filepath.Join(c.Dir, OutlinesName), keepFree, func(ctx context.Context, manifest title.Hash) ([]byte, error) {
		return n.titles.Read(packed.OnlyLoose(ctx), manifest)
	})
	if c.S3 != nil {
		n.stores.packed = packed.New(n.stores.bucket(), n.outlines, filepath.Join(c.Dir, packIndexName), keepFree/2)
		store = n.stores.packed
	}
	n.titles = replica.New(string(catalogue.Titles), store, shared, n.group, c.Log)
	if c.S3 != nil {
		n.stores.packed.OnDamage = n.titles.TellDamage
		n.stores.packed.CopyTrack = n.copyTrack
	}
}

// awaitSurvey fails if a disk turns out to be unusable, as with a pack of a later release.
func (s *stores) awaitSurvey(ctx context.Context) error {
	for _, disk := range s.disks {
		err := disk.Surveyed(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (s *stores) Close() (err error) {
	if s.packed != nil {
		s.packed.Close()
	}
	for _, disk := range s.disks {
		err = errors.Join(err, disk.Close())
	}
	return errors.Join(err, s.lock.Close())
}
