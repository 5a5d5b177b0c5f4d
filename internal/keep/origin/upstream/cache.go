package upstream

import (
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"velmora.example/roadside.git/internal/media/title"
)

// leastBytes is what a file counts for, however small. That bounds their number.
const leastBytes = 16 << 10

// A Cache is a folder of the objects that were last read. Nothing in it is synced or trusted.
type Cache struct {
	dir string

	mu    sync.Mutex
	room  int64
	sizes *simplelru.LRU[title.Hash, int64]
}

// OpenCache empties the folder, which may have what has been purged since.
func OpenCache(dir string, bytes int64) (*Cache, error) {
	c := &Cache{dir: dir, room: bytes}
	c.sizes, _ = simplelru.NewLRU(math.MaxInt32, func(_ title.Hash, size int64) { c.room += size }) // The size is valid.
	return c, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700))
}

func (c *Cache) path(hash title.Hash) string { return filepath.Join(c.dir, hash.String()) }

// open gives nil unless it has a copy that matches the hash.
func (c *Cache) open(hash title.Hash) io.ReadSeekCloser {
	c.mu.Lock()
	_, has := c.sizes.Get(hash)
	c.mu.Unlock()
	if !has {
		return nil
	}
	file, err := os.Open(c.path(hash))
	if err != nil {
		return nil
	}
	sum := sha256.New()
	_, unread := io.Copy(sum, file)
	_, unwound := file.Seek(0, io.SeekStart)
	if unread != nil || unwound != nil || title.Hash(sum.Sum(nil)) != hash {
		_ = file.Close() // Nothing was written.
		return nil
	}
	return file
}

// keep saves an object if the disk takes it. A file is never rewritten, since it may be being sent.
func (c *Cache) keep(object title.Object) {
	file, err := os.CreateTemp(c.dir, "new")
	if err != nil {
		return
	}
	_, err = file.Write(object.Data)
	if errors.Join(err, file.Close()) != nil || os.Rename(file.Name(), c.path(object.Hash)) != nil {
		_ = os.Remove(file.Name()) // The next start does it otherwise.
		return
	}
	for _, oldest := range c.add(object.Hash, max(int64(len(object.Data)), leastBytes)) {
		c.drop(oldest)
	}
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

func (c *Cache) drop(hash title.Hash) {
	c.mu.Lock()
	c.sizes.Remove(hash)
	c.mu.Unlock()
	_ = os.Remove(c.path(hash)) // The next start does it otherwise.
}

// Empty deletes all that it had at the call.
func (c *Cache) Empty() {
	c.mu.Lock()
	hashes := c.sizes.Keys()
	c.mu.Unlock()
	for _, hash := range hashes {
		c.drop(hash)
	}
}
