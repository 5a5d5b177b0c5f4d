package outgoing

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

const chunkSize = 2*small + 1

func chunkOf(seed byte) []byte {
	b := make([]byte, chunkSize)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

// fill spoils the bytes that it is given back, as their next user would.
func fill(p *Parcel, seed byte, moved func(*os.File)) io.Reader {
	return p.Fill(chunkOf(seed), func(b []byte) { clear(b) }, moved)
}

func ignore(*os.File) {}

func TestAnswersShareTheMemoryAndEachIsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		room := NewRoom(3*chunkSize, folder)
		var answers sync.WaitGroup
		for n := range byte(40) {
			answers.Go(func() {
				p := room.Parcel(n)
				defer p.Empty()
				began := time.Now()
				assert.NoError(t, p.AwaitRoom(t.Context(), chunkSize))
				assert.Zero(t, time.Since(began), "nobody waits for another's player")
				inMemory, _, _ := room.Usage()
				assert.LessOrEqual(t, inMemory, room.capacity)
				chunk, start := fill(p, n, ignore), make([]byte, 1000*int(n))
				_, err := io.ReadFull(chunk, start)
				assert.NoError(t, err)
				time.Sleep(time.Hour)
				rest, err := io.ReadAll(chunk)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(chunkOf(n), append(start, rest...)))
			})
		}
		synctest.Wait()
		names, err := os.ReadDir(folder)
		require.NoError(t, err)
		require.Empty(t, names, "a crash would leave nothing")
		answers.Wait()
		inMemory, onDisk, waiting := room.Usage()
		require.Zero(t, inMemory+onDisk+int64(waiting+len(room.owned)))
	})
}

func TestWithoutADiskRequestsWaitInOrderAndHoldNothing(t *testing.T) {
	for name, folder := range map[string]string{"none": "", "one that fails": filepath.Join(t.TempDir(), "absent")} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				room := NewRoom(chunkSize, folder)
				first := room.Parcel(0)
				require.True(t, first.TryRoom(chunkSize))
				chunk := fill(first, 0, ignore)
				var order []int
				var answers sync.WaitGroup
				for n, patience := range []time.Duration{time.Hour, time.Second, time.Hour} {
					answers.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), patience)
						defer cancel()
						p := room.Parcel(n + 1)
						defer p.Empty()
						if p.AwaitRoom(ctx, chunkSize) == nil {
							order = append(order, n)
						}
					})
					synctest.Wait()
				}
				time.Sleep(time.Minute)
				require.True(t, room.Parcel(0).TryRoom(small), "its sound still comes")
				inMemory, _, waiting := room.Usage()
				require.EqualValues(t, chunkSize, inMemory)
				require.Equal(t, 2, waiting)
				got, err := io.ReadAll(chunk)
				require.NoError(t, err)
				require.True(t, bytes.Equal(chunkOf(0), got))
				first.Empty()
				answers.Wait()
				require.Equal(t, []int{0, 2}, order)
				time.Sleep(retryAfter)
			})
		})
	}
}

func TestOneOwnerCannotFillTheDiskOrKeepOthersWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit = 2 * ownShare
		room := NewRoom(fit*chunkSize, t.TempDir())
		var flood sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer flood.Wait()
		defer cancel()
		ask := func(owner int) {
			flood.Go(func() {
				p := room.Parcel(owner)
				defer p.Empty()
				if p.AwaitRoom(ctx, chunkSize) == nil {
					fill(p, 0, ignore)
					<-ctx.Done()
				}
			})
			synctest.Wait()
		}
		for range 3 * fit {
			ask(0)
		}
		ask(1)
		inMemory, onDisk, waiting := room.Usage()
		require.EqualValues(t, (fit+1)*chunkSize, inMemory+onDisk)
		require.Equal(t, 2*fit, waiting)
	})
}

func TestNoByteThatTheDiskHasChangedIsSent(t *testing.T) {
	room := NewRoom(chunkSize, t.TempDir())
	p := room.Parcel(0)
	defer p.Empty()
	require.True(t, p.TryRoom(chunkSize))
	chunk := fill(p, 0, func(file *os.File) {
		_, err := file.WriteAt([]byte("wrong"), pieceBytes+9)
		assert.NoError(t, err)
	})
	require.NoError(t, room.Parcel(1).AwaitRoom(t.Context(), chunkSize))
	got, err := io.ReadAll(chunk)
	require.ErrorIs(t, err, title.ErrWrongBytes)
	require.True(t, bytes.Equal(chunkOf(0)[:pieceBytes], got))
}

func TestAPlayerWithManySoundsOpenDoesNotWaitForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := NewRoom(64*chunkSize, t.TempDir())
		take := func(owner int) *Parcel {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			p := room.Parcel(owner)
			require.NoError(t, p.AwaitRoom(ctx, chunkSize))
			fill(p, 0, ignore)
			return p
		}
		for paused := range 64 {
			defer take(1 + paused).Empty()
		}
		for range 18 {
			defer take(0).Empty()
		}
	})
}

func TestAnAnswerOfSeveralChunksGoesOnWhileOthersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := NewRoom(4*chunkSize, "")
		begun := room.Parcel(0)
		require.True(t, begun.TryRoom(chunkSize))
		fill(begun, 0, ignore)
		for paused := range 5 {
			go func() { _ = room.Parcel(1+paused).AwaitRoom(t.Context(), chunkSize) }()
		}
		for range 3 {
			synctest.Wait()
			begun.Empty()
			require.True(t, begun.TryRoom(chunkSize))
			fill(begun, 0, ignore)
		}
		inMemory, _, _ := room.Usage()
		require.EqualValues(t, 5*chunkSize, inMemory)
	})
}
