package ap

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/durable/mounttest"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/disk"
)

// The test runs again in a process with mounts of its own, where it needs no privilege to make one read-only.
func TestAStartOnAReadOnlyMountServesAndFillsOnceItIsWritable(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	dir := t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, 0)) })
	o := newOrigin(t)
	s := o.site(0, func(c *Config) { c.Dir = dir })
	held, next := o.publish("a", 1, 4, 5000), o.publish("b", 1, 4, 5000)
	record := o.place(0, 1, o.part(duty.Origin, held))
	s.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(dir, "blobs")))
	require.NoError(t, os.Remove(filepath.Join(dir, "lock")))

	require.NoError(t, syscall.Mount("", dir, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
	s.start()
	s.stop()
	s.start()
	require.True(t, s.visit(1, record).mustGet(held, 3))
	reader, _, err := s.blobServer.openBlob(t.Context(), o.store(originapi.PathBlobs, []byte("a manifest")), nil)
	require.NoError(t, err)
	reader.Close()
	eventually(t, func() bool { return disk.ReadOnly(s.ready(t.Context())) })

	require.NoError(t, syscall.Mount("", dir, "", syscall.MS_REMOUNT, ""))
	record = o.place(0, 2, o.part(duty.Origin, next))
	s.stop()
	s.start()
	require.True(t, s.visit(1, record).mustGet(next, 3))
}
