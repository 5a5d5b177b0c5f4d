package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

func TestChunksPassThroughMemoryForAsLongAsItHasRoom(t *testing.T) {
	const size = chunk.PassingBytes/2 - 1
	fs := &disk.Model{}
	s := open(t, fs, 100e6)
	var ids []chunk.ID
	for n := range 3 {
		c, b := content(n, size)
		require.ErrorIs(t, s.Pass(c, bytes.NewReader(make([]byte, size))), ErrMismatch)
		before := s.space.top
		require.NoError(t, s.Pass(c, bytes.NewReader(b)))
		require.Equal(t, n < 2, s.space.top == before, "only the third takes blocks")
		ids = append(ids, c.ID)
	}

	r, err := s.Open(ids[0])
	require.NoError(t, err)
	s.Evict(ids[0])
	got, err := readAll(r)
	require.NoError(t, err)
	_, want := content(0, size)
	require.Equal(t, want, got)
	r.Close()
	s.Evict(ids[2])

	require.True(t, s.Keep(ids[1]))
	require.Zero(t, s.passing.bytes)
	require.Equal(t, ids[1:2], commit(t, s))
	require.EqualValues(t, size, s.Usage().Used)
	require.NoError(t, open(t, fs.Crash(nil), 100e6).Verify(ids[1]))
}
