package ap

import (
	"bytes"
	"errors"
	"io"

	"velmora.example/roadside.git/internal/disk"
	"velmora.example/roadside.git/internal/store"
)

// memoryQuota holds the manifests of some dozens of titles, more than a radio's viewers watch at once.
const memoryQuota = 4 << 20

// openMemoryBlobs makes the cache that stands in while the disk takes no writes. It takes no memory until then.
func openMemoryBlobs() (*blobs, error) { return newBlobs(disk.Memory{}, memoryQuota) }

// keep stores a blob that a viewer waits for. No view can begin without its manifest, so it goes to memory
// if the disk is full or read-only.
func (b *blobs) keep(c store.Chunk, body io.Reader) error {
	if c.Size <= 0 || c.Size > memoryQuota {
		return b.put(c, body)
	}
	content := make([]byte, c.Size)
	_, err := io.ReadFull(body, content)
	if err != nil {
		return err
	}
	err = b.put(c, bytes.NewReader(content))
	if err == nil {
		return nil
	}
	return b.memory.put(c, bytes.NewReader(content))
}

func (b *blobs) close() error { return errors.Join(b.store.Close(), b.memory.store.Close()) }
