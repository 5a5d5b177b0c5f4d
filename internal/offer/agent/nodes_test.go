package agent

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

// The leader gives it 35 s. Drawing each node afresh, one agent in sixteen asks the same silent one twice.
func TestAnAgentAsksASilentNodeOnlyOnceWhileOthersAreUntried(t *testing.T) {
	for range 200 {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int32
			frozen := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == wire.PathReady {
					asked.Add(1)
					<-r.Context().Done()
				}
				node(true)(w, r)
			})
			origin := clientOf(t, frozen, frozen, node(false), node(false), node(false))
			a := New(Config{Origin: origin, Station: &station{}, Log: slog.New(slog.DiscardHandler)})
			var running sync.WaitGroup
			defer running.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			running.Go(func() { a.Run(ctx) })
			time.Sleep(20 * time.Second)
			require.LessOrEqual(t, asked.Load(), int32(1))
			require.True(t, a.Connected())
		})
	}
}

func TestAnAgentThatGoesHomeStaysConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var streams atomic.Int32
		home := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != wire.PathReady && streams.Add(1) == 1 {
				panic(http.ErrAbortHandler)
			}
			time.Sleep(time.Second)
			node(false)(w, r)
		})
		a := New(Config{Origin: clientOf(t, home, node(false)), Station: &station{}, Log: slog.New(slog.DiscardHandler)})
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { a.Run(ctx) })
		require.Eventually(t, a.Connected, patience, poll)
		require.Never(t, func() bool { return !a.Connected() }, 2*homesick, 100*time.Millisecond)
		require.EqualValues(t, 2, streams.Load())
	})
}
