package ap

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// stuckReads is a disk whose reads wait for their release once it is stuck.
type stuckReads struct {
	disk.FS
	stuck    atomic.Bool
	waiting  atomic.Int32
	released chan struct{}
}

func (s *stuckReads) Open(name string) (disk.File, error) {
	f, err := s.FS.Open(name)
	return stuckFile{f, s}, err
}

type stuckFile struct {
	disk.File
	disk *stuckReads
}

func (f stuckFile) ReadAt(p []byte, off int64) (int, error) {
	if f.disk.stuck.Load() {
		f.disk.waiting.Add(1)
		<-f.disk.released
	}
	return f.File.ReadAt(p, off)
}

func TestABlobWhoseReadHangsIsKeptAgainInMemory(t *testing.T) {
	t.Parallel()
	card := &stuckReads{FS: &disk.Model{}, released: make(chan struct{})}
	b, err := newBlobs(card, blobQuota)
	require.NoError(t, err)
	b.memory, err = openMemoryBlobs()
	require.NoError(t, err)
	defer b.close()
	defer close(card.released)
	const content = "a manifest"
	hash := title.Sum([]byte(content))
	blob := store.Chunk{ID: blobID(hash), Size: int32(len(content)), Digest: hash}
	require.NoError(t, b.keep(blob, strings.NewReader(content)))

	const streets = "an atlas, which is never kept in memory"
	atlas := store.Chunk{ID: blobID(title.Sum([]byte(streets))), Size: int32(len(streets)), Digest: title.Sum([]byte(streets))}
	require.NoError(t, b.put(atlas, strings.NewReader(streets)))

	card.stuck.Store(true)
	for range 2 {
		opened := make(chan error, 1)
		go func() {
			_, err := b.open(blob.ID)
			opened <- err
		}()
		eventually(t, func() bool { return len(opened) > 0 })
		require.Error(t, <-opened)
	}
	require.NoError(t, b.keep(blob, strings.NewReader(content)))
	reader, err := b.open(blob.ID)
	require.NoError(t, err)
	read, err := readWhole(reader)
	require.NoError(t, err)
	require.Equal(t, content, string(read))
	require.EqualValues(t, 1, card.waiting.Load(), "no further read is left behind")

	card.stuck.Store(false) // The other sectors are sound.
	reader, err = b.open(atlas.ID)
	require.NoError(t, err)
	reader.Close()
}
