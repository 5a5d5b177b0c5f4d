package upstream

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// leastBytes is what a file counts for, however small. That bounds their number.
const leastBytes = 16 << 10

const (
	// diskWait is how long a request waits for each call to the disk. It can do without, since the voting nodes have every object.
	diskWait  = 2 * time.Second
	mostCalls = 32
)

// A Cache is a folder of the objects that were last read. Nothing in it is synced or trusted.
type Cache struct {
	dir           string
	reads, writes *diskcall.Guard
	warning       rate.Sometimes

	mu    sync.Mutex
	room  int64
	sizes *simplelru.LRU[title.Hash, int64]
}

// OpenCache takes over what the folder has. The caller must Forget what has been purged since.
func OpenCache(dir string, bytes int64) (*Cache, error) {
	c := &Cache{dir: dir, room: bytes, warning: rate.Sometimes{Interval: time.Minute}}
	c.reads, c.writes = diskcall.NewGuard(diskWait, mostCalls), diskcall.NewGuard(diskWait, mostCalls)
	c.sizes, _ = simplelru.NewLRU(math.MaxInt32, func(_ title.Hash, size int64) { c.room += size }) // The size is valid.
	return c, errors.Join(durable.MakeDirUnsynced(dir), c.recall())
}

func (c *Cache) recall() error {
	files, err := os.ReadDir(c.dir)
	for _, file := range files {
		hash, unfinished := title.ParseHash(file.Name())
		info, err := file.Info()
		if unfinished != nil || err != nil {
			remove(filepath.Join(c.dir, file.Name()))
			continue
		}
		c.drop(c.add(hash, max(info.Size(), leastBytes)))
	}
	return err
}

func (c *Cache) path(hash title.Hash) string { return filepath.Join(c.dir, hash.String()) }

// has counts as a read of the object.
func (c *Cache) has(hash title.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, has := c.sizes.Get(hash)
	return has
}

// open gives nil unless it has a copy that matches the hash.
func (c *Cache) open(hash title.Hash) io.ReadSeekCloser {
	if !c.has(hash) {
		return nil
	}
	open := func() (io.ReadSeekCloser, error) { return c.openChecked(hash) }
	file, err := diskcall.Try(context.Background(), c.reads, hash, open, func(late io.ReadSeekCloser) { _ = late.Close() })
	c.warnIfHung(err)
	return file
}

func (c *Cache) warnIfHung(err error) {
	if errors.Is(err, diskcall.ErrHung) {
		c.warning.Do(func() {
			slog.Warn("doing without the cache, and asking the voting nodes", "folder", c.dir, "error", err.Error())
		})
	}
}

func (c *Cache) openChecked(hash title.Hash) (io.ReadSeekCloser, error) {
	file, err := os.Open(c.path(hash))
	if err != nil {
		return nil, err
	}
	sum := sha256.New()
	_, unread := io.Copy(sum, file)
	_, unwound := file.Seek(0, io.SeekStart)
	if unread != nil || unwound != nil || title.Hash(sum.Sum(nil)) != hash {
		_ = file.Close() // Nothing was written.
		return nil, title.ErrWrongBytes
	}
	return file, nil
}

// keep saves an object if the disk takes it. A file is never rewritten, since it may be being sent.
func (c *Cache) keep(object title.Object) {
	write := func() (string, error) { return c.path(object.Hash), c.write(object) }
	_, err := diskcall.Try(context.Background(), c.writes, object.Hash, write, remove) // One that ends late may have been purged meanwhile.
	if err != nil {
		c.warnIfHung(err)
		return
	}
	c.drop(c.add(object.Hash, max(int64(len(object.Data)), leastBytes)))
}

// remove leaves a file that it can't delete to the next start.
func remove(path string) { _ = os.Remove(path) }

func (c *Cache) write(object title.Object) error {
	file, err := durable.CreateTemp(c.dir, "new")
	if err != nil {
		return err
	}
	_, err = file.Write(object.Data)
	err = errors.Join(err, file.Close())
	if err == nil {
		err = os.Rename(file.Name(), c.path(object.Hash))
	}
	if err != nil {
		remove(file.Name())
	}
	return err
}

// add gives the objects that must go to make room.
func (c *Cache) add(hash title.Hash, size int64) (oldest []title.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sizes.Remove(hash)
	c.sizes.Add(hash, size)
	c.room -= size
	for c.room < 0 {
		next, _, _ := c.sizes.RemoveOldest()
		oldest = append(oldest, next)
	}
	return oldest
}

// drop deletes the files of objects that are no longer listed.
func (c *Cache) drop(hashes []title.Hash) {
	if len(hashes) == 0 {
		return
	}
	c.writes.Insist(hashes[0], func() {
		for _, hash := range hashes {
			remove(c.path(hash))
		}
	})
}

// Hashes lists what it has.
func (c *Cache) Hashes() []title.Hash {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sizes.Keys()
}

// Forget gives up some objects at once, and deletes them as soon as the disk lets it.
func (c *Cache) Forget(hashes []title.Hash) {
	c.mu.Lock()
	for _, hash := range hashes {
		c.sizes.Remove(hash)
	}
	c.mu.Unlock()
	c.drop(hashes)
}
