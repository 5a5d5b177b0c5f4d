package replica

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func ask(p *passes, asker Asker) (fresh bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return p.await(ctx, asker)
}

func passesOf(length time.Duration, begun *atomic.Int32) *passes {
	return &passes{read: func() error {
		begun.Add(1)
		time.Sleep(length)
		return nil
	}}
}

func TestAQuestionIsAnsweredByAPassThatBeganAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		p := passesOf(quickPass/2, &begun)
		go func() { _, _ = ask(p, Monitor) }()
		time.Sleep(quickPass / 4)
		fresh, err := ask(p, Operator)
		require.NoError(t, err)
		require.True(t, fresh)
		require.EqualValues(t, 2, begun.Load())
	})
}

func TestALongPassAnswersOnlyUntilItIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 45 * time.Second
		var begun atomic.Int32
		p := passesOf(length, &begun)
		for range 2 {
			_, err := ask(p, Operator)
			require.ErrorIs(t, err, ErrChecking)
			time.Sleep(length)
			fresh, err := ask(p, Operator)
			require.NoError(t, err)
			require.False(t, fresh)
			time.Sleep(time.Hour)
		}
		before := begun.Load()
		for range restsPerPass {
			_, err := ask(p, Monitor)
			require.NoError(t, err)
			time.Sleep(length)
		}
		require.Equal(t, before+1, begun.Load())
	})
}

func TestAPassThatFailsAnswersNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &passes{read: func() error {
			time.Sleep(quickPass * 3 / 2)
			return syscall.EMFILE
		}}
		for range 2 {
			_, err := ask(p, Operator)
			require.ErrorIs(t, err, syscall.EMFILE)
		}
	})
}
