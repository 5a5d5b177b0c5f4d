package blob

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAHungReadIsDamageAndASlowOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &Disk{reads: newReads()}
		back := make(chan struct{})
		hung := func(*atomic.Bool) (io.ReadSeekCloser, error) {
			<-back
			return InMemory(nil), nil
		}
		for slot := range uint32(mostHung) {
			_, err := readCopy(t.Context(), disk, location{Pack: 1, Slot: slot}, hung, nil)
			require.ErrorIs(t, err, title.ErrWrongBytes)
			require.False(t, Lost(err), "a restore must not go on without it")
			synctest.Wait()
		}
		_, err := readCopy(t.Context(), disk, location{}, hung, nil)
		require.Equal(t, diskcall.ErrShut, err, "no further thread is given to the disk")

		close(back)
		synctest.Wait()
		_, err = readCopy(t.Context(), disk, location{}, func(moved *atomic.Bool) (io.ReadSeekCloser, error) {
			for range 100 {
				time.Sleep(5 * time.Second)
				moved.Store(true)
			}
			return InMemory(nil), nil
		}, nil)
		require.NoError(t, err)
	})
}

func TestACrowdAtOneHungSectorLeavesTheRestReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &Disk{reads: newReads()}
		var crowd sync.WaitGroup
		back := make(chan struct{})
		defer close(back)
		ask := func(at location) {
			crowd.Go(func() {
				_, err := readCopy(t.Context(), disk, at, func(*atomic.Bool) (io.ReadSeekCloser, error) {
					<-back
					return InMemory(nil), nil
				}, nil)
				assert.ErrorIs(t, err, title.ErrWrongBytes)
			})
		}
		for range 2 * mostHung {
			ask(location{})
		}
		crowd.Wait()
		synctest.Wait()
		_, err := readCopy[int](t.Context(), disk, location{}, nil, nil)
		require.Equal(t, errHungRead, err)
		require.NoError(t, disk.reads.Refusal(location{Slot: 1}))
		require.False(t, disk.Hangs())

		for slot := range uint32(mostHung - 1) {
			ask(location{Slot: 1 + slot})
		}
		crowd.Wait()
		synctest.Wait()
		require.True(t, disk.Hangs())
	})
}

func TestWritesThatHangAreGivenUpAndLeaveNoPack(t *testing.T) {
	disk, err := OpenDisk(t.TempDir(), 0)
	require.NoError(t, err)
	disk.writes = diskcall.NewGuard(100*time.Millisecond, mostWrites)
	var calls atomic.Int32
	back := make(chan struct{})
	disk.syncDir = func(string) error {
		calls.Add(1)
		<-back
		return nil
	}
	var crowd sync.WaitGroup
	for i := range 2 * mostWrites {
		crowd.Go(func() {
			object := title.NewObject(make([]byte, smallPutBytes-4+i))
			assert.ErrorIs(t, disk.Put(t.Context(), []title.Object{object}), diskcall.ErrHung)
		})
	}
	crowd.Wait()

	close(back)
	require.NoError(t, disk.Close())
	require.LessOrEqual(t, int(calls.Load()), mostWrites)
	left, err := os.ReadDir(disk.dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAPatientStoreKeepsASlowWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, err := OpenPatient(t.TempDir(), "")
		require.NoError(t, err)
		defer func() { require.NoError(t, disk.Close()) }()
		disk.syncDir = func(string) error {
			time.Sleep(10 * writeWait)
			return nil
		}
		require.NoError(t, disk.Put(t.Context(), []title.Object{title.NewObject([]byte("chunk"))}))
	})
}
