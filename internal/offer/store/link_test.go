package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

func TestALinkTakesNoRoomAndOutlivesItsTwin(t *testing.T) {
	const size = 100_000
	fs := &disk.Model{}
	s := open(t, fs, 2*size)
	old := put(t, s, 1, size, Written)
	successor, want := content(1, size)
	successor.ID.Track = 99
	require.False(t, s.Link(successor), "its twin is not synced yet")
	put(t, s, 2, size, Written)
	commit(t, s)
	changed, _ := content(3, size)
	changed.ID = successor.ID
	require.False(t, s.Link(changed))
	require.True(t, s.Link(successor))
	require.Len(t, commit(t, s), 3)

	full := Usage{Quota: 2 * size, Used: 2 * size, Copies: 2 * size}
	for _, s := range []*Store{open(t, fs.Crash(nil), 2*size), s} {
		require.Equal(t, full, s.Usage())
		s.Delete(old)
		require.Equal(t, full, s.Usage())
		other, _ := content(2, size)
		s.Delete(other.ID)
		commit(t, s)
		put(t, s, 4, size, Spare) // It must not be given the blocks that the successor still uses.
		r, err := s.Open(successor.ID)
		require.NoError(t, err)
		got, err := readAll(r)
		require.NoError(t, err)
		require.Equal(t, want, got)
		r.Close()

		s.Delete(successor.ID)
		commit(t, s)
		require.Equal(t, Usage{Quota: 2 * size, Used: size, Spare: size}, s.Usage())
	}
}

func TestADamagedCopyIsNotLinked(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	put(t, s, 1, 5000, Written)
	commit(t, s)
	_, err := Corrupt(fs, 1, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	successor, _ := content(1, 5000)
	successor.ID = chunk.ID{Track: 99, Index: successor.ID.Index}
	require.False(t, s.Link(successor))
	require.Equal(t, Absent, s.Kind(successor.ID))
}
