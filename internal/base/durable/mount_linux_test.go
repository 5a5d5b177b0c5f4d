package durable_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/durable/mounttest"
)

// makeAll tries each way to make something in a folder.
func makeAll(dir string) []error {
	closed := func(file *os.File, err error) error {
		if err != nil {
			return err
		}
		return file.Close()
	}
	return []error{
		durable.MakeDir(filepath.Join(dir, "a", "b")),
		durable.MakeDirUnsynced(filepath.Join(dir, "c")),
		durable.WriteFile(filepath.Join(dir, "d"), nil, 0o600),
		durable.WriteUnsynced(filepath.Join(dir, "e"), nil),
		closed(durable.OpenFile(filepath.Join(dir, "f"), os.O_WRONLY|os.O_CREATE, 0o600)),
		closed(durable.CreateTemp(dir, "g")),
	}
}

func TestNothingIsMadeUnderABareMountPoint(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	for name, folderOn := range map[string]func(disk string) string{
		"the mount point": func(disk string) string { return disk },
		"a new folder":    func(disk string) string { return filepath.Join(disk, "roadside", "ap") },
		"a link": func(disk string) string {
			link := filepath.Join(t.TempDir(), "link")
			require.NoError(t, os.Symlink(disk, link))
			return link
		},
		"a relative path": func(disk string) string {
			t.Chdir(filepath.Dir(disk))
			return filepath.Base(disk)
		},
	} {
		disk := t.TempDir()
		unplug := mounttest.Plug(t, disk)
		dir := folderOn(disk)
		pin, err := durable.PinFolder(dir)
		require.NoError(t, err, name)
		require.Equal(t, make([]error, 6), makeAll(dir), name)

		unplug()
		for _, err := range makeAll(dir) {
			require.ErrorIs(t, err, durable.ErrUnmounted, name)
		}
		flash, err := os.ReadDir(disk)
		require.NoError(t, err)
		require.Empty(t, flash, name)
		require.Equal(t, make([]error, 6), makeAll(t.TempDir()), "other folders are not affected")
		pin.Release(true)
		_, err = durable.PinFolder(dir)
		require.ErrorIs(t, err, durable.ErrUnmounted, "a restart knows it too: %s", name)

		mounttest.Plug(t, disk)
		pin, err = durable.PinFolder(dir)
		require.NoError(t, err, name)
		require.Equal(t, make([]error, 6), makeAll(dir), name)
		pin.Release(true)
	}
}

func TestOnlyADaemonThatWasToldToStopMayPinTheDiskBelow(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	for _, toldToStop := range []bool{false, true} {
		disk := t.TempDir()
		unplug := mounttest.Plug(t, disk)
		pin, err := durable.PinFolder(disk)
		require.NoError(t, err)
		pin.Release(toldToStop)
		unplug()
		_, err = durable.PinFolder(disk)
		require.Equal(t, toldToStop, err == nil, err)
	}
}

func TestACrashLeavesWordOfTheDiskAndAKillDoesNot(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	for _, crashed := range []bool{true, false} {
		disk := t.TempDir()
		unplug := mounttest.Plug(t, disk)
		_, err := durable.PinFolder(disk)
		require.NoError(t, err)
		if crashed {
			durable.NoteCrash()
		}
		unplug()
		_, err = durable.PinFolder(disk)
		require.Equal(t, crashed, err != nil, err)
	}
}

func TestAStartKnowsThatTheLastOneHadADisk(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	disk := t.TempDir()
	absent := func() error {
		pin, err := durable.PinFolder(filepath.Join(disk, "ap"))
		require.NoError(t, err)
		pin.Release(true)
		return pin.Absent()
	}
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	require.NoError(t, absent())
	unplug := mounttest.Plug(t, disk)
	require.NoError(t, absent())
	unplug()
	t.Setenv("TMPDIR", t.TempDir()) // A reboot empties that.
	require.ErrorIs(t, absent(), durable.ErrUnmounted)
	require.ErrorIs(t, absent(), durable.ErrUnmounted)
	mounttest.Plug(t, disk)
	require.NoError(t, absent())
}

// A daemon that began before its disk would go on with its open files below, and make new ones above.
func TestADiskThatIsMountedOverARunningDaemonEndsIt(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	dir := t.TempDir()
	pin, err := durable.PinFolder(dir)
	require.NoError(t, err)
	pin.HoldFiles()
	mounttest.Plug(t, dir)
	for _, err := range makeAll(dir) {
		require.ErrorIs(t, err, durable.ErrRemounted)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.ErrorIs(t, pin.Watch(ctx), durable.ErrRemounted)
}

func TestAFolderThatWasMovedToAnotherDiskStartsThere(t *testing.T) {
	if !mounttest.Inside(t) {
		return
	}
	dead, spare, link := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "link")
	unplug := mounttest.Plug(t, dead)
	require.NoError(t, os.Symlink(dead, link))
	pin, err := durable.PinFolder(link)
	require.NoError(t, err)
	unplug()
	pin.Release(false)

	mounttest.Plug(t, spare)
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(spare, link))
	_, err = durable.PinFolder(link)
	require.NoError(t, err)
}
