//go:build unix

package withhold

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hang has writes to the list's file hang, until the function that it gives is called or the test ends.
func (b *bench) hang() (release func()) {
	b.take(b.sign(0, b.at(1, 5), ""))
	b.restart()
	require.NoError(b.t, os.Remove(b.path))
	require.NoError(b.t, syscall.Mkfifo(b.path, 0o600))
	release = sync.OnceFunc(func() {
		pipe, err := os.Open(b.path)
		require.NoError(b.t, err)
		defer pipe.Close()
		_, _ = io.Copy(io.Discard, pipe)
	})
	b.t.Cleanup(release)
	return release
}

func TestARevocationIsOnTheDiskBeforeItIsInForce(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.hang()
	began := time.Now()
	var taking sync.WaitGroup
	defer taking.Wait()
	taking.Go(func() { _ = b.Take(b.sign(5, b.at(1, 6), "", "stolen")) })
	require.Eventually(t, func() bool { return b.refuses("stolen", "1") || len(b.After(b.at(1, 5))) > 0 }, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, time.Since(began), time.Second, "it waited for the disk")
}

func TestAPurgeIsOnTheDiskBeforeItIsInForce(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.hang()
	began := time.Now()
	var taking sync.WaitGroup
	defer taking.Wait()
	taking.Go(func() { _ = b.Take(b.purge(5, b.at(1, 6), 7)) })
	require.Eventually(t, func() bool { return b.ends(7) }, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, time.Since(began), time.Second, "it waited for the disk")
}

// A process that is killed makes no last save.
func TestWhatADeadDiskRefusedIsInTheSpareCopyBeforeItIsInForce(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.take(b.sign(0, b.at(1, 5), ""))
	b.restart()
	require.NoError(t, os.Rename(b.dir, filepath.Join(t.TempDir(), "away")))
	for revision := int64(6); revision < 16; revision++ {
		change, began := b.sign(revision-1, b.at(1, revision), "", fmt.Sprint(revision)), time.Now()
		b.take(change)
		content, _ := os.ReadFile(b.files.sparePath)
		require.True(t, bytes.Contains(content, change[0]) || time.Since(began) >= diskWait, "revision %d", revision)
	}
}

func TestWhatIsEnforcedWhileTheDiskHangsIsInTheSpareCopy(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.hang()
	b.take(b.sign(5, b.at(1, 6), "", "stolen"), b.purge(6, b.at(1, 7), 7))
	require.True(t, b.refuses("stolen", "1") && b.ends(7))
	require.Eventually(t, func() bool {
		spare := Open(Config{Bundle: b.authority.Bundle})
		content, _ := os.ReadFile(b.files.sparePath)
		return len(content) > 0 && spare.replay(content[1:], true) == nil && spare.Version() == b.at(1, 7)
	}, time.Minute, time.Millisecond)
}

func TestAStopOutlastsAWriteThatTakeHasGivenUpOn(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	release := b.hang()
	b.take(b.sign(5, b.at(1, 6), "", "stolen"))
	go release()
	b.stop()
	require.NoFileExists(t, b.files.sparePath)
	b.restart()
	require.True(t, b.refuses("stolen", "1"))
}

func TestAListThatTheDiskRefusedIsNotTakenForWholeAfterARestart(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.take(b.sign(0, b.at(1, 5), "", "earlier"))
	b.restart()
	obstacle := filepath.Join(b.path+".new", "no list can be written")
	require.NoError(t, os.MkdirAll(obstacle, 0o700))
	require.NoError(t, os.Remove(b.path))
	b.take(b.sign(5, b.at(1, 6), ""))
	b.restart()
	require.False(t, b.IsLost(), "it lacks nothing that ends a view")

	newer := b.sign(0, b.at(1, 7), "", "stolen")
	b.take(newer)
	require.True(t, b.refuses("stolen", "1"))
	b.stop()
	require.NoError(t, os.RemoveAll(filepath.Dir(obstacle)))
	for range 2 {
		b.restart()
		require.True(t, b.inForce.Unknown.Load())
		require.Zero(t, b.Wants())
	}
	b.take(newer)
	b.restart()
	require.False(t, b.inForce.Unknown.Load())
	require.True(t, b.refuses("stolen", "1"))
}

// takeOnADeadDisk revokes "stolen" and purges 7 while no file can be written, as on a read-only disk. It then stops.
func (b *bench) takeOnADeadDisk() {
	b.take(b.sign(0, b.at(1, 5), ""))
	b.restart()
	away := filepath.Join(b.t.TempDir(), "away")
	require.NoError(b.t, os.Rename(b.dir, away))
	b.take(b.sign(5, b.at(1, 6), "", "stolen"), b.purge(6, b.at(1, 7), 7))
	require.True(b.t, b.refuses("stolen", "1") && b.ends(7))
	saved, isRefused, _ := b.Saved()
	require.Equal(b.t, b.at(1, 5), saved, "a power cut would leave no more")
	require.True(b.t, isRefused)
	b.stop()
	require.NoError(b.t, os.Rename(away, b.dir))
}

func TestWhatNoFileCouldNoteOutlastsARestart(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.takeOnADeadDisk()
	for range 2 {
		b.restart()
		require.True(t, b.refuses("stolen", "1") && b.ends(7))
		b.stop()
		require.NoFileExists(t, b.files.sparePath, "the disk has it now")
		saved, _, _ := b.Saved()
		require.Equal(t, b.at(1, 7), saved)
	}
}

func TestASpareCopyThatIsOldOrDamagedIsPassedOver(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.takeOnADeadDisk()
	old, err := os.ReadFile(b.files.sparePath)
	require.NoError(t, err)
	b.restart()
	b.take(b.sign(7, b.at(1, 8), "", "next"))
	for _, left := range [][]byte{old, old[:len(old)-1], nil} {
		b.stop()
		require.NoError(t, os.WriteFile(b.files.sparePath, left, 0o600))
		b.restart()
		require.Equal(t, b.at(1, 8), b.Version())
	}
}

func TestASpareCopyIsWipedWithItsFolder(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.takeOnADeadDisk()
	require.NoError(t, os.RemoveAll(b.dir))
	require.NoError(t, os.Mkdir(b.dir, 0o700))
	b.restart()
	require.Zero(t, b.Cluster())
	require.False(t, b.refuses("stolen", "1"))
}

func TestASpareCopyStandsInForAListThatTheDiskNeverTook(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	require.NoError(t, os.Remove(b.dir))
	b.take(b.sign(0, b.at(1, 5), "", "stolen"))
	b.stop()
	require.NoError(t, os.Mkdir(b.dir, 0o700))
	b.restart()
	require.True(t, b.refuses("stolen", "1"))
}
