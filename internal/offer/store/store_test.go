package store

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

// content gives chunk n its own bytes.
func content(n int, size int) (Chunk, []byte) {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}).Read(b)
	return Chunk{ID: chunk.ID{Track: chunk.TrackID(n%7 + 1), Index: int32(n)}, Size: int32(size), Digest: sha256.Sum256(b)}, b
}

func open(t testing.TB, fs disk.FS, quota int64) *Store {
	s, err := Open(fs, quota)
	require.NoError(t, err)
	return s
}

func put(t testing.TB, s *Store, n, size int, kind Kind) chunk.ID {
	c, b := content(n, size)
	require.NoError(t, s.Put(c, kind, bytes.NewReader(b)))
	return c.ID
}

func commit(t testing.TB, s *Store) []chunk.ID {
	require.NoError(t, s.Commit())
	return s.Copies()
}

func readAll(r *Reader) (all []byte, err error) {
	for size := int64(r.Chunk().Size); int64(len(all)) < size; {
		b, err := r.Slice(int64(len(all)), min(50_000, size-int64(len(all))))
		if err != nil {
			return all, err
		}
		all = append(all, b...)
	}
	return all, nil
}

func TestCopiesSurviveAPowerCutAndSpareChunksDoNot(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	kept, spare, promoted := put(t, s, 1, 200_000, Written), put(t, s, 2, 5000, Spare), put(t, s, 3, 1, Spare)
	require.True(t, s.Keep(promoted))
	require.Empty(t, s.Copies())
	s.SetState([]byte("placement 7"))
	require.ElementsMatch(t, []chunk.ID{kept, promoted}, commit(t, s))

	after := open(t, fs.Crash(nil), 1e6)
	require.Equal(t, s.Incarnation(), after.Incarnation())
	require.Equal(t, "placement 7", string(after.State()))
	require.Equal(t, Absent, after.Kind(spare))
	require.Equal(t, Usage{Quota: 1e6, Used: 200_001, Copies: 200_001}, after.Usage())
	r, err := after.Open(kept)
	require.NoError(t, err)
	got, err := readAll(r)
	require.NoError(t, err)
	_, want := content(1, 200_000)
	require.Equal(t, want, got)
}

func TestWrongOrShortBytesAreNotStored(t *testing.T) {
	s := open(t, &disk.Model{}, 1e6)
	c, b := content(1, 100_000)
	require.ErrorIs(t, s.Put(c, Written, bytes.NewReader(b[:99_999])), io.ErrUnexpectedEOF)
	b[70_000] ^= 1
	require.ErrorIs(t, s.Put(c, Spare, bytes.NewReader(b)), ErrMismatch)
	require.Equal(t, Absent, s.Kind(c.ID))
	require.Zero(t, s.Usage().Used)
}

func TestQuotaHoldsUntilADeletionIsDurableAndUnread(t *testing.T) {
	s := open(t, &disk.Model{}, 10_000)
	id := put(t, s, 1, 10_000, Written)
	commit(t, s)
	r, err := s.Open(id)
	require.NoError(t, err)
	c, b := content(2, 1)
	s.Evict(id)
	require.Equal(t, Copy, s.Kind(id), "only spare chunks are evicted")
	s.Delete(id)
	require.ErrorIs(t, s.Put(c, Spare, bytes.NewReader(b)), ErrNoRoom)
	commit(t, s)
	require.ErrorIs(t, s.Put(c, Spare, bytes.NewReader(b)), ErrNoRoom)
	r.Close()
	put(t, s, 2, 10_000, Spare)
}

func TestFlippedBitIsFoundBeforeTheFirstByte(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	id := put(t, s, 1, 300_000, Written)
	commit(t, s)
	_, err := Corrupt(fs, 1, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	damaged, err := Audit(fs)
	require.NoError(t, err)
	require.Equal(t, 1, damaged)
	_, err = s.Open(id)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, Absent, s.Kind(id))
}

func TestFlippedBitAfterVerificationIsNotRead(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	id := put(t, s, 1, 300_000, Written)
	commit(t, s)
	r, err := s.Open(id)
	require.NoError(t, err)
	_, err = Corrupt(fs, 1, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	got, err := readAll(r)
	require.ErrorIs(t, err, ErrDamaged)
	_, want := content(1, 300_000)
	require.True(t, bytes.HasPrefix(want, got))
}

func TestFullDiskLeavesNothingBehindAndPassesByItself(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e6)
	old := put(t, s, 1, 8192, Written)
	commit(t, s)
	fs.Limit(0)
	c, b := content(2, 8192)
	require.ErrorIs(t, s.Put(c, Written, bytes.NewReader(b)), syscall.ENOSPC)
	require.Equal(t, int64(8192), s.Usage().Used)

	for i := range 500 { // Enough to fill the index many times over.
		s.SetState(bytes.Repeat([]byte{byte(i)}, 1000))
		commit(t, s)
	}
	s.Delete(old)
	commit(t, s)
	put(t, s, 2, 8192, Written)
	require.Len(t, commit(t, s), 1)
	require.Len(t, open(t, fs, 1e6).Copies(), 1, "it also starts on a full disk")

	fs.Limit(1e6)
	put(t, open(t, fs, 1e6), 3, 8192, Written)
}

func TestChunksThatTheIndexHasNoRoomForAreDropped(t *testing.T) {
	fs := &disk.Model{}
	s := open(t, fs, 1e7)
	for n := range 1200 {
		put(t, s, n, 1, Written)
	}
	fs.Limit(0)
	require.ErrorIs(t, s.Commit(), syscall.ENOSPC)
	require.Zero(t, s.Usage().Used)
}

func TestUnevenChunksNeverOutgrowTheQuota(t *testing.T) {
	const quota = 2e6
	fs, rng := &disk.Model{}, rand.New(rand.NewPCG(2, 2))
	s := open(t, fs, quota)
	var held []chunk.ID
	for n := range 1500 {
		size := (1 + rng.IntN(30)) * blockBytes
		for s.Usage().Used+int64(size) > quota {
			at := rng.IntN(len(held))
			require.NoError(t, s.Verify(held[at]))
			s.Evict(held[at])
			held = append(held[:at], held[at+1:]...)
		}
		held = append(held, put(t, s, n, size, Spare))
	}
	size, err := s.data.Size()
	require.NoError(t, err)
	require.LessOrEqual(t, size-blockBytes, int64(quota), "one block is the stamp's")
}
