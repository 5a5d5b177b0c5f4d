package revocation

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

// newRotatingBench also gives a function that takes one step of a rotation.
func newRotatingBench(t *testing.T) (b *bench, step func()) {
	dir := t.TempDir()
	first, err := trust.Init(dir)
	require.NoError(t, err)
	b = &bench{t: t, authority: first, path: filepath.Join(t.TempDir(), "revocations")}
	require.NoError(t, b.restart())
	return b, func() {
		folder, err := trust.OpenFolder(dir)
		require.NoError(t, err)
		_, err = folder.Advance()
		require.NoError(t, err)
		b.authority = folder.Authority
		require.NoError(t, b.restart())
	}
}

func TestARevocationByTheOldKeyAtTheSwitchOutlastsTheThirdStep(t *testing.T) {
	b, step := newRotatingBench(t)
	step()
	byTheOldKey := b.sign(at(1, 5), at(1, 6), "", "stolen")
	step()
	atTheSwitch := b.sign(whole, at(1, 5), "")
	require.NoError(t, b.Take(atTheSwitch, byTheOldKey))
	step()
	require.NoError(t, b.Take(atTheSwitch), "as the stolen one has it")
	require.True(t, b.refuses("stolen", "1"))
}

func TestWhatAThiefSignedGoesWithTheFirstListFromTheThirdStep(t *testing.T) {
	b, step := newRotatingBench(t)
	step()
	forged := b.sign(whole, at(9, math.MaxInt32), "", "sound")
	step()
	atTheSwitch := b.sign(whole, at(1, 5), "")
	require.NoError(t, b.Take(forged))
	step()
	require.NoError(t, b.Take(atTheSwitch))
	require.Zero(t, b.Wants())
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "")))
	require.False(t, b.refuses("sound", "1"))
	require.Equal(t, at(1, 5), b.Wants())
}

func TestAnAccessPointFetchesThatListForItsTablets(t *testing.T) {
	b, step := newRotatingBench(t)
	step()
	step()
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "")))
	require.Equal(t, at(1, 5), b.Wants())
	step()
	require.Zero(t, b.Wants())
}
