package originapi

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/guide"
)

var question = &guide.Ask{Tracks: []chunk.TrackID{1}, Count: 10}

// slowNode answers each request only when it is told to, and notes the connection that it came by.
type slowNode struct {
	asked, answer chan struct{}
	connections   sync.Map
}

func newSlowNode() *slowNode {
	return &slowNode{asked: make(chan struct{}), answer: make(chan struct{})}
}

func (n *slowNode) serve(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	n.connections.Store(r.RemoteAddr, true)
	n.asked <- struct{}{}
	select {
	case <-n.answer:
		_, _ = w.Write(content)
	case <-r.Context().Done():
	}
}

// giveUp makes a call, and gives up on it once the node has it.
func (n *slowNode) giveUp(t *testing.T, call func(context.Context) error) {
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-n.asked
		cancel()
	}()
	require.ErrorIs(t, call(ctx), context.Canceled)
}

func guideFrom(client *Client) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := client.Guide(ctx, question)
		return err
	}
}

func TestALateAnswerCostsNoConnection(t *testing.T) {
	t.Parallel()
	node := newSlowNode()
	client := clientOf(t, node.serve)
	for _, call := range []func(context.Context) error{
		guideFrom(client),
		func(ctx context.Context) error { _, err := client.Lookup(ctx, "film", "n"); return err },
		func(ctx context.Context) error { _, err := client.Track(ctx, 1); return err },
		func(ctx context.Context) error { _, err := client.Describe(ctx, chunk.ID{}); return err },
		guideFrom(client),
	} {
		node.giveUp(t, call)
		require.Equal(t, 1, client.late.count())
		node.answer <- struct{}{}
		require.Eventually(t, func() bool { return client.late.count() == 0 }, time.Minute, time.Millisecond)
	}
	connections := 0
	node.connections.Range(func(_, _ any) bool { connections++; return true })
	require.Equal(t, 1, connections)
}

func TestNoGuideIsSentToAnOriginThatIsBehind(t *testing.T) {
	t.Parallel()
	node := newSlowNode()
	client := clientOf(t, node.serve)
	defer client.Close()
	for range mostOverdue {
		node.giveUp(t, guideFrom(client))
	}
	require.True(t, wire.Overloaded(guideFrom(client)(t.Context())))
}

func TestAShedGuideIsNotRepeatedAndHoldsBackTheNextFew(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	overloaded := wire.Handler(func(http.ResponseWriter, *http.Request) error {
		asked.Add(1)
		return wire.ErrOverloaded
	})
	client := clientOf(t, overloaded.ServeHTTP, overloaded.ServeHTTP, overloaded.ServeHTTP)
	const rounds = 5
	for range rounds * (1 + droppedForEach) {
		require.True(t, wire.Overloaded(guideFrom(client)(t.Context())))
	}
	require.EqualValues(t, rounds, asked.Load())

	_, err := client.Lookup(t.Context(), "film", "n")
	require.True(t, wire.Overloaded(err))
	require.EqualValues(t, rounds+3, asked.Load(), "no view begins without a lookup, so it tries every node")
}
