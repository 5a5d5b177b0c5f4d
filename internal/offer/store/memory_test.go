package store

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/offer/disk"
)

func TestASnapshotIsNeverWholeInMemory(t *testing.T) {
	const chunks = 20_000
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	s := open(t, dir, 1e9)
	for n := range chunks {
		put(t, s, n, 8, Written)
	}
	copies := commit(t, s)

	s.SetState([]byte("placement 2"))
	s.index.end = 0
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, s.Commit())
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(s.snapshotBytes(nil)/2))

	require.NoError(t, s.Close())
	s = open(t, dir, 1e9)
	defer s.Close()
	require.Equal(t, copies, s.Copies())
	require.Equal(t, "placement 2", string(s.State()))
}

func TestAReaderThatRestsHoldsNoBufferAndGoesOn(t *testing.T) {
	s := open(t, &disk.Model{}, 1e6)
	r, err := s.Open(put(t, s, 1, 1000, Spare))
	require.NoError(t, err)
	defer r.Close()
	r.Rest()
	require.Nil(t, r.buf)
	got, err := readAll(r)
	require.NoError(t, err)
	_, want := content(1, 1000)
	require.Equal(t, want, got)
}
