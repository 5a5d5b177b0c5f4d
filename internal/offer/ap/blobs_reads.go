package ap

import (
	"errors"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// blobReadWait is how long a viewer waits for one piece of a blob. It leaves time to fetch that again.
const blobReadWait = 2 * time.Second

// guardedReads is a folder whose reads of a piece fail once they hang. So a blob on a slow card still comes, however large.
type guardedReads struct {
	disk.FS
	guard *diskcall.Guard
}

func (g guardedReads) Open(name string) (disk.File, error) {
	if name == store.TagsName { // Blobs have few, and those are then no further read that could hang.
		return disk.Memory{}.Open(name)
	}
	f, err := g.FS.Open(name)
	if err != nil || name != store.DataName { // Only a start reads the others, and it may wait.
		return f, err
	}
	return guardedFile{f, g.guard}, nil
}

type guardedFile struct {
	disk.File
	guard *diskcall.Guard
}

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadAt reads into a buffer of its own, since a read that is left behind may yet fill that.
func (f guardedFile) ReadAt(p []byte, off int64) (int, error) {
	own := readBuffers.Get().(*[]byte)
	*own = slices.Grow((*own)[:0], len(p))[:len(p)]
	n, err := diskcall.Get(f.guard, off, func() (int, error) { return f.File.ReadAt(*own, off) }, nil)
	if !errors.Is(err, diskcall.ErrHung) {
		copy(p, (*own)[:n])
		readBuffers.Put(own)
	}
	return n, err
}

// ReadAhead leaves that to the kernel, since the call might hang as a read does.
func (guardedFile) ReadAhead(int64, int64) {}
