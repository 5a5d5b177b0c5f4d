package ap

import (
	"errors"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// blobReadWait is how long a viewer waits for one piece of a blob. It leaves time to fetch that again.
const blobReadWait = 2 * time.Second

var errBlobReadHangs = errors.New("a read of a blob hangs")

// timedReads is a folder whose reads are noted while they are under way.
type timedReads struct {
	disk.FS
	calls *diskCalls
}

func (t timedReads) Open(name string) (disk.File, error) {
	f, err := t.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return timedReadsFile{f, t.calls}, nil
}

type timedReadsFile struct {
	disk.File
	calls *diskCalls
}

func (f timedReadsFile) ReadAt(p []byte, off int64) (int, error) {
	defer f.calls.end(f.calls.begin())
	return f.File.ReadAt(p, off)
}

func (b *blobs) readHangs() bool { return b.reads.longest() >= blobReadWait }

// openPromptly fails once a read hangs. That can't be interrupted, so it is left behind, and no more are begun until it ends.
func (b *blobs) openPromptly(id chunk.ID) (*store.Reader, error) {
	if b.readHangs() {
		return nil, errBlobReadHangs
	}
	var reader *store.Reader
	opened, left := make(chan error), make(chan struct{})
	defer close(left)
	go func() {
		var err error
		reader, err = b.store.Open(id)
		select {
		case opened <- err:
		case <-left:
			if err == nil {
				reader.Close()
			}
		}
	}()
	for !b.readHangs() {
		select {
		case err := <-opened:
			return reader, err
		case <-time.After(blobReadWait / 8):
		}
	}
	return nil, errBlobReadHangs
}
