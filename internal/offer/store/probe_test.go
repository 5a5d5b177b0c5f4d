package store_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// deafDisk takes writes, and while it is deaf reads only what is still in memory from those.
type deafDisk struct {
	disk.Model
	deaf bool
}

func (d *deafDisk) Open(name string) (disk.File, error) {
	f, err := d.Model.Open(name)
	return &cachedFile{File: f, disk: d, cached: map[int64]bool{}}, err
}

type cachedFile struct {
	disk.File
	disk   *deafDisk
	cached map[int64]bool
}

func (f *cachedFile) WriteAt(p []byte, off int64) (int, error) {
	f.cached[off] = true
	return f.File.WriteAt(p, off)
}

func (f *cachedFile) ReadAt(p []byte, off int64) (int, error) {
	if f.disk.deaf && !f.cached[off] {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, off)
}

func (f *cachedFile) Uncache() { clear(f.cached) }

func TestADiskThatWritesAndCannotReadFailsItsProbe(t *testing.T) {
	d := new(deafDisk)
	s, err := store.Open(d, 1<<20)
	require.NoError(t, err)
	require.NoError(t, s.Probe())
	d.deaf = true
	require.Error(t, s.Probe())
	d.deaf = false
	require.NoError(t, s.Probe())
	require.NoError(t, s.Close())
}
