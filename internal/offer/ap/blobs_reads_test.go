package ap

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

// hungSector is a disk on which one place of the chunk file never answers a read.
type hungSector struct {
	disk.FS
	at       int64
	released chan struct{}
}

func (d hungSector) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return hungSectorFile{f, d}, err
}

type hungSectorFile struct {
	disk.File
	disk hungSector
}

func (f hungSectorFile) ReadAt(p []byte, off int64) (int, error) {
	if off <= f.disk.at && f.disk.at < off+int64(len(p)) {
		<-f.disk.released
	}
	return f.File.ReadAt(p, off)
}

func TestALargeAtlasOnAHungSectorIsKeptAgainElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		card := hungSector{FS: &disk.Model{}, at: promptBytes / 2, released: make(chan struct{})}
		defer close(card.released)
		b, err := newBlobs(card, blobQuota)
		require.NoError(t, err)
		streets := make([]byte, promptBytes+1)
		atlas := store.Chunk{ID: blobID(title.Sum(streets)), Size: int32(len(streets)), Digest: title.Sum(streets)}
		require.NoError(t, b.put(atlas, bytes.NewReader(streets)))
		began := time.Now()
		_, err = b.open(atlas.ID)
		require.ErrorIs(t, err, store.ErrUnreadable)
		require.NoError(t, b.put(atlas, bytes.NewReader(streets)))
		reader, err := b.open(atlas.ID)
		require.NoError(t, err)
		reader.Close()
		require.Equal(t, blobReadWait, time.Since(began))
	})
}

func TestALargeAtlasIsGivenUpInTimeWhenEveryReadHangs(t *testing.T) {
	for _, size := range []int{promptBytes + 1, 8 * promptBytes} {
		synctest.Test(t, func(t *testing.T) {
			card := &stuckReads{FS: &disk.Model{}, released: make(chan struct{})}
			defer close(card.released)
			b, err := newBlobs(card, blobQuota)
			require.NoError(t, err)
			streets := make([]byte, size)
			atlas := store.Chunk{ID: blobID(title.Sum(streets)), Size: int32(size), Digest: title.Sum(streets)}
			require.NoError(t, b.put(atlas, bytes.NewReader(streets)))
			card.stuck.Store(true)
			began := time.Now()
			_, err = b.open(atlas.ID)
			require.Error(t, err)
			require.Equal(t, blobReadWait, time.Since(began))
		})
	}
}

func TestManifestsAreKeptInMemoryIfTheirFolderCannotBeOpened(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(path, "index.0"), 0o700))
	b, err := openBlobs(path)
	require.NoError(t, err)
	defer b.close()
	hash := title.Sum([]byte("m"))
	require.NoError(t, b.keep(store.Chunk{ID: blobID(hash), Size: 1, Digest: hash}, strings.NewReader("m")))
	require.True(t, b.has(blobID(hash)))
}
