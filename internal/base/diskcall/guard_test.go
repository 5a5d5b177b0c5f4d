package diskcall

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAHungCallIsWaitedForOnceAndCostsOnlyItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, answer, began, discarded := NewGuard(time.Second, 2), make(chan int), time.Now(), 0
		for range 3 {
			_, err := Get(g, "bad", func() (int, error) { return <-answer, nil }, func(n int) { discarded = n })
			require.ErrorIs(t, err, ErrHung)
		}
		require.Equal(t, time.Second, time.Since(began))
		require.ErrorIs(t, g.Do("other", func() error { return io.EOF }), io.EOF)

		answer <- 7
		synctest.Wait()
		require.Equal(t, 7, discarded)
		require.NoError(t, g.Do("bad", func() error { return nil }))
	})
}

func TestACrowdTiesUpOnlySoManyThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, answer, began := NewGuard(time.Second, 3), make(chan error), time.Now()
		defer close(answer)
		var calls atomic.Int32
		hang := func() error {
			calls.Add(1)
			return <-answer
		}
		var crowd sync.WaitGroup
		for key := range 100 {
			crowd.Go(func() { assert.ErrorIs(t, g.Do(key, hang), ErrHung) })
		}
		crowd.Wait()
		require.ErrorIs(t, g.Do("later", hang), ErrHung)
		require.EqualValues(t, 3, calls.Load())
		require.Equal(t, time.Second, time.Since(began))
	})
}

func TestADeletionThatIsPutOffKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, answer, made := NewGuard(time.Second, 2), make(chan struct{}), make(chan string, 3)
		write := func() error {
			<-answer
			made <- "write"
			return nil
		}
		require.ErrorIs(t, g.Do("file", write), ErrHung)
		g.Insist("file", func() {
			time.Sleep(time.Second)
			made <- "delete"
		})
		close(answer)
		synctest.Wait()
		require.ErrorIs(t, g.Do("file", write), ErrHung)
		time.Sleep(2 * time.Second)
		require.NoError(t, g.Do("file", write))
		require.Equal(t, []string{"write", "delete", "write"}, []string{<-made, <-made, <-made})
	})
}

func BenchmarkCall(b *testing.B) {
	g := NewGuard(time.Second, 1)
	for b.Loop() {
		_ = g.Do("key", func() error { return nil })
	}
}

func TestACallWhoseCallerHasLeftHangsOnlyAfterThePatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, answer, discarded := NewGuard(time.Minute, 2), make(chan int), 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := Try(ctx, g, "bad", func() (int, error) { return <-answer, nil }, func(n int) { discarded = n })
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, g.IsHung())
		time.Sleep(time.Minute)
		require.ErrorIs(t, g.Refusal("bad"), ErrHung)

		began := time.Now()
		_, err = Try(t.Context(), g, "slow", func() (time.Time, error) { return <-time.After(time.Minute / 2), nil }, nil)
		require.ErrorIs(t, err, ErrHung)
		require.Equal(t, time.Minute/haste, time.Since(began))
		time.Sleep(time.Minute)
		answer <- 7
		g.Wait()
		require.Equal(t, 7, discarded)
	})
}
