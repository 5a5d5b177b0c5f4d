package ap

import (
	"bytes"
	"errors"
	"io"
	"time"

	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// memoryQuota holds the manifests of some dozens of titles, more than a radio's viewers watch at once.
const memoryQuota = 4 << 20

// writeWait is how long a viewer waits for the disk to take a blob. Blobs aren't synced, so a sound one needs far less.
const writeWait = time.Second

// openMemoryBlobs makes the cache that stands in while the disk takes no writes. It takes no memory until then.
func openMemoryBlobs() (*blobs, error) { return newBlobs(disk.Memory{}, memoryQuota) }

// keep stores a blob that a viewer waits for. No view can begin without its manifest, so it goes to memory
// if the disk is full or read-only, or hangs.
func (b *blobs) keep(c store.Chunk, body io.Reader) error {
	if c.Size <= 0 || c.Size > memoryQuota {
		return b.put(c, body)
	}
	content := make([]byte, c.Size)
	_, err := io.ReadFull(body, content)
	if err != nil {
		return err
	}
	if b.putPromptly(c, content) {
		return nil
	}
	return b.memory.put(c, bytes.NewReader(content))
}

// putPromptly reports whether the disk has taken a blob within writeWait. A write can't be interrupted, so a slower
// one is left behind, and no more are begun until it ends. Nor is one that could not be read back.
func (b *blobs) putPromptly(c store.Chunk, content []byte) bool {
	if b.writes.Longest() >= writeWait || b.reads.IsHung() {
		return false
	}
	return b.puts.Do(c.ID, func() error { return b.put(c, bytes.NewReader(content)) }) == nil
}

func (b *blobs) close() error { return errors.Join(b.store.Close(), b.memory.store.Close()) }
