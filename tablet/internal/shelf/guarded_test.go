package shelf

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// stuckShelf stores nothing until it is woken.
type stuckShelf struct {
	Shelf
	woken chan struct{}
}

func (s stuckShelf) Put(hash title.Hash, b []byte) error {
	<-s.woken
	return s.Shelf.Put(hash, b)
}

func TestMemoryHoldsOnlySoMuchForADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit, size = 8, mostUnwritten / 8
		disk, woken := NewMemory(), make(chan struct{})
		s := NewGuarded(stuckShelf{disk, woken})
		for n := range byte(fit) {
			require.NoError(t, s.Put(title.Hash{n}, make([]byte, size)))
		}
		require.True(t, spool.IsHung(s.Put(title.Hash{fit}, []byte{1})))
		s.Remove(title.Hash{0})
		require.NoError(t, s.Put(title.Hash{fit}, []byte{1}))

		close(woken)
		s.writes.Wait()
		require.NotContains(t, disk.(*memory).chunks, title.Hash{0}, "a late write has outlived its deletion")
		for n := range byte(fit) {
			_, err := s.Get(title.Chunk{Hash: title.Hash{n + 1}})
			require.NoError(t, err)
		}
	})
}

func TestAChunkWhoseReadsAreAllLateComesAtTheSecondTry(t *testing.T) {
	for _, fetchedAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, c, content := NewGuarded(lateShelf{NewMemory()}), title.Chunk{Hash: title.Hash{1}}, []byte("a chunk")
			defer s.reads.Wait()
			require.NoError(t, s.Put(c.Hash, content))
			_, err := s.Get(c)
			require.True(t, spool.IsHung(err))
			s.reads.Wait()
			if fetchedAgain {
				s.Remove(c.Hash)
				require.NoError(t, s.Put(c.Hash, content))
			}
			got, err := s.Get(c)
			require.NoError(t, err)
			require.Equal(t, content, got)
		})
	}
}

// lateShelf gives each chunk just after its reader has given up.
type lateShelf struct{ Shelf }

func (s lateShelf) Get(c title.Chunk) ([]byte, error) {
	time.Sleep(ChunkReadWait + time.Second)
	return s.Shelf.Get(c)
}
