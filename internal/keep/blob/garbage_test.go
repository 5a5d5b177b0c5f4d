package blob_test

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

func spareNone(time.Time) bool { return false }

func (s *saved) hold(objects ...title.Object) *blob.Hold {
	hold, err := s.Hold(s.t.Context(), hashesOf(objects))
	require.NoError(s.t, err)
	return hold
}

// sweep calls meanwhile before it erases each step.
func (s *saved) sweep(meanwhile func(*blob.Step)) error {
	for step, err := range s.Garbage(s.t.Context(), spareNone) {
		require.NoError(s.t, err)
		meanwhile(step)
		if _, err := step.Erase(); err != nil {
			return err
		}
	}
	return nil
}

func TestAStepIsNotCountedAndSaysWhenItLastWas(t *testing.T) {
	s, objects := newSaved(t), blobtest.Objects(1, 10, 20, 30)
	require.NoError(t, s.Put(t.Context(), objects))
	voided := s.EndPeriod()
	for step, err := range s.Garbage(t.Context(), spareNone) {
		require.NoError(t, err)
		require.LessOrEqual(t, step.Counted, voided)
	}
	require.Equal(t, objects, counted(t, s, objects), "a step that is not erased counts again")

	require.NoError(t, s.sweep(func(step *blob.Step) {
		require.Greater(t, step.Counted, voided)
		require.Empty(t, counted(t, s, objects))
		require.True(t, s.hold(objects[0]).Whole(), "a publish had committed")
		require.NoError(t, s.Put(t.Context(), objects[1:2]), "another sends its chunk again")
	}))
	blobtest.RequireHolds(t, s, objects[:2]...)
}

func TestASweepSparesTheCopyThatHasMendedAHeldOne(t *testing.T) {
	s, objects := newSaved(t), blobtest.Objects(1, 100, 200)
	require.NoError(t, s.Put(t.Context(), objects))
	hold := s.hold(objects...)
	flipLastByte(t, s.packs, objects[0])
	other := blobtest.Objects(2, 100)
	require.NoError(t, s.Put(t.Context(), other))
	otherHold := s.hold(other...)
	require.NoError(t, s.Put(t.Context(), objects))

	require.ErrorIs(t, s.sweep(func(*blob.Step) {}), blob.ErrStale)
	require.False(t, hold.Whole())
	require.True(t, otherHold.Whole(), "only the title with the damage is checked again")
	blobtest.RequireHolds(t, s, append(objects, other...)...)
}

func TestASweepSparesWhatAHoldLacks(t *testing.T) {
	s, objects := newSaved(t), blobtest.Objects(1, 100, 200)
	require.NoError(t, s.Put(t.Context(), objects[:1]))
	path, whole := onlyPack(t, s.packs)
	require.NoError(t, os.Truncate(path, 0))
	require.False(t, s.hold(objects...).Whole())
	require.NoError(t, s.Put(t.Context(), objects[1:]))

	require.NoError(t, s.sweep(func(*blob.Step) {}))
	require.FileExists(t, path)
	require.NoError(t, os.WriteFile(path, whole, 0o600))
	blobtest.RequireHolds(t, s, objects...)
}

func TestASweepLeavesExactlyWhatIsHeld(t *testing.T) {
	s, pool := newSaved(t), blobtest.Objects(1, slices.Repeat([]int{16}, 60)...)
	random := rand.New(rand.NewPCG(1, 1))
	var titles [][]title.Object
	var holds []*blob.Hold
	for round := range 60 {
		var objects []title.Object
		for range 2 {
			first := random.IntN(len(pool) - 8)
			objects = append(objects, pool[first:first+1+random.IntN(8)]...)
		}
		require.NoError(t, s.Put(t.Context(), objects))
		titles, holds = append(titles, objects), append(holds, s.hold(objects...))
		for len(holds) > random.IntN(8) {
			purged := random.IntN(len(holds))
			holds[purged].Release()
			titles, holds = slices.Delete(titles, purged, purged+1), slices.Delete(holds, purged, purged+1)
		}
		if round%10 == 9 {
			s.restart(func() {})
			for i := range holds {
				holds[i] = s.hold(titles[i]...)
			}
		}
		require.NoError(t, s.sweep(func(*blob.Step) {}))
		named := hashesOf(slices.Concat(titles...))
		blobtest.RequireHolds(t, s, slices.DeleteFunc(slices.Clone(pool), func(o title.Object) bool { return !slices.Contains(named, o.Hash) })...)
	}
	require.Zero(t, s.Losses(), "no deletion is taken for damage")
}

func TestAnUploadIsSparedUntilAllOfItHasBeenHeld(t *testing.T) {
	s, objects := newSaved(t), blobtest.Objects(1, 10, 20)
	steps := func() (n int) {
		for _, err := range s.Garbage(t.Context(), func(time.Time) bool { return true }) {
			require.NoError(t, err)
			n++
		}
		return n
	}
	require.NoError(t, s.Put(t.Context(), objects))
	s.hold(objects[0])
	require.Zero(t, steps())
	s.hold(objects[1]).Release()
	require.Equal(t, 1, steps())
}
