package blob

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestSmallPutsThatWaitShareOneWriteAndItsOutcome(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const puts = 10
		var g gatherer
		written, outcomes, results := make(chan int, puts), make(chan error), make(chan error, puts)
		for i := range puts {
			go func() {
				_, err := g.put([]title.Object{title.NewObject([]byte{byte(i)})}, func(objects []title.Object) ([]entry, error) {
					written <- len(objects)
					return nil, <-outcomes
				})
				results <- err
			}()
		}
		synctest.Wait()
		for range smallWriters {
			require.Equal(t, 1, <-written)
			outcomes <- nil
			require.NoError(t, <-results)
		}
		require.Equal(t, puts-smallWriters, <-written)
		synctest.Wait()
		require.Empty(t, results, "a put has returned before its write")
		full := errors.New("the disk is full")
		outcomes <- full
		for range puts - smallWriters {
			require.ErrorIs(t, <-results, full)
		}
	})
}
