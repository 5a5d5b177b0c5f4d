//go:build unix

package revocation

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/trust"
)

func TestARevocationIsOnTheDiskBeforeItIsInForce(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "")))
	require.NoError(t, os.Remove(b.path))
	require.NoError(t, syscall.Mkfifo(b.path, 0o600)) // Writing to it hangs until it is read.
	began, taken := time.Now(), make(chan error)
	go func() { taken <- b.Take(b.sign(at(1, 5), at(1, 6), "", "stolen")) }()
	require.Eventually(t, func() bool { return b.refuses("stolen", "1") }, time.Minute, time.Millisecond, "a disk that hangs only puts it off")
	waited := time.Since(began)
	pipe, err := os.Open(b.path)
	require.NoError(t, err)
	defer pipe.Close()
	_, err = io.Copy(io.Discard, pipe)
	require.NoError(t, err)
	require.NoError(t, <-taken)
	require.GreaterOrEqual(t, waited, time.Second)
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
	dir := t.TempDir()
	first, err := trust.Init(dir)
	require.NoError(t, err)
	b := &bench{t: t, authority: first, path: filepath.Join(t.TempDir(), "revocations")}
	require.NoError(t, b.restart())
	step := func() {
		folder, err := trust.OpenFolder(dir)
		require.NoError(t, err)
		_, err = folder.Advance()
		require.NoError(t, err)
		b.authority = folder.Authority
		require.NoError(t, b.restart())
	}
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
