//go:build unix

package revocation

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hang has writes to the ledger's file hang until the test ends.
func (b *bench) hang() {
	require.NoError(b.t, b.Take(b.sign(whole, at(1, 5), "")))
	require.NoError(b.t, os.Remove(b.path))
	require.NoError(b.t, syscall.Mkfifo(b.path, 0o600))
	b.t.Cleanup(func() {
		pipe, err := os.Open(b.path)
		require.NoError(b.t, err)
		defer pipe.Close()
		require.Eventually(b.t, func() bool { return b.Take(b.sign(whole, at(1, 99), "")) == nil }, time.Minute, time.Millisecond)
	})
}

func TestARevocationIsOnTheDiskBeforeItIsInForce(t *testing.T) {
	b := newBench(t)
	b.hang()
	began := time.Now()
	var taking sync.WaitGroup
	defer taking.Wait()
	taking.Go(func() { _ = b.Hear(b.sign(at(1, 5), at(1, 6), "", "stolen")) })
	require.Eventually(t, func() bool { return b.refuses("stolen", "1") || len(b.Notices(at(1, 5))) > 0 }, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, time.Since(began), time.Second, "it waited for the disk")
}

func TestRevocationsTakeEffectWhileTheDiskHangs(t *testing.T) {
	b := newBench(t)
	b.hang()
	require.Error(t, b.Hear(b.sign(at(1, 5), at(1, 6), "", "sold")))
	require.NoError(t, b.Flush())
	require.Error(t, b.Hear(b.sign(at(1, 6), at(1, 7), "", "stolen")))
	require.True(t, b.refuses("sold", "1") && b.refuses("stolen", "1"))
}

func TestWhatIsEnforcedWhileTheDiskHangsIsInTheSpareCopy(t *testing.T) {
	b := newBench(t)
	b.hang()
	require.Error(t, b.Hear(b.sign(at(1, 5), at(1, 6), "", "sold")))
	require.Error(t, b.Hear(b.sign(at(1, 6), at(1, 7), "", "stolen")))
	require.Eventually(t, func() bool { return len(b.spare.read(b.bundle, true)) == 3 }, time.Minute, time.Millisecond)
}

func TestAListThatTheDiskRefusedIsNotTakenForWholeAfterARestart(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "", "earlier")))
	obstacle := filepath.Join(b.path+".new", "no list can be written")
	require.NoError(t, os.MkdirAll(obstacle, 0o700))
	require.Error(t, b.Take(b.sign(whole, at(1, 5), "", "earlier")))
	require.NoError(t, b.restart(), "it lacks nothing")

	newer := b.sign(whole, at(1, 6), "", "earlier", "stolen")
	require.Error(t, b.Take(newer))
	require.True(t, b.refuses("stolen", "1"))
	require.NoError(t, os.RemoveAll(filepath.Dir(obstacle)))
	for range 2 {
		require.Error(t, b.restart())
		require.NoError(t, b.Flush())
		require.True(t, b.inForce.Unknown.Load())
		require.Zero(t, b.Wants())
	}
	require.NoError(t, b.Take(newer))
	require.NoError(t, b.restart())
	require.False(t, b.inForce.Unknown.Load())
	require.True(t, b.refuses("stolen", "1"))
}

func TestNoOlderListReplacesARevocationAtTheThirdStep(t *testing.T) {
	b, step := newRotatingBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "")))
	step()
	step()
	atTheSwitch, revoking := b.sign(whole, at(1, 5), ""), b.sign(at(1, 5), at(1, 6), "", "stolen")
	require.NoError(t, b.Take(revoking))
	step()
	require.NoError(t, b.Take(atTheSwitch), "as the stolen one has it")
	require.True(t, b.refuses("stolen", "1"))

	require.NoError(t, b.Take(atTheSwitch, revoking, b.sign(at(1, 6), at(1, 7), "", "next")), "as a sound one has it")
	require.Equal(t, at(1, 7), b.Version())
	require.True(t, b.refuses("stolen", "1") && b.refuses("next", "1"))
}
