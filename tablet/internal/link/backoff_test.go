package link

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/tablet/internal/task"
)

// crowdedOrigin is what tries over cellular meet. Each takes some time, and fails until the origin is sound.
type crowdedOrigin struct {
	*Links
	cap   *readCounter
	takes time.Duration
	// isReached says that its tries bring bytes, as those in a tunnel don't.
	isReached bool
	isSound   atomic.Bool

	tries, inFlight, mostInFlight atomic.Int32
}

func (*readCounter) Around(dial wire.DialFunc) wire.DialFunc      { return dial }
func (*readCounter) UnderOwnCap(dial wire.DialFunc) wire.DialFunc { return dial }

func newCrowdedOrigin(t *testing.T, takes time.Duration, isReached bool) *crowdedOrigin {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	o := &crowdedOrigin{cap: new(readCounter), takes: takes, isReached: isReached}
	o.Links = New(Config{Bundle: authority.Bundle, Tasks: task.NewGroup(), Origins: []string{"origin"}, Cap: o.cap})
	return o
}

func (o *crowdedOrigin) lookUp(ctx context.Context, within time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_, err := LookUp(ctx, o.Links, 0, func(ctx context.Context, _ Way) (bool, error) {
		o.tries.Add(1)
		o.mostInFlight.Store(max(o.mostInFlight.Load(), o.inFlight.Add(1)))
		defer o.inFlight.Add(-1)
		if o.isReached {
			o.cap.reads.Add(1)
		}
		if !pause.For(ctx, o.takes) {
			return false, ctx.Err()
		}
		if !o.isSound.Load() {
			return false, wire.ErrOverloaded
		}
		return true, nil
	})
	return err
}

func TestAPlayerThatKeepsAskingDoesNotEndTheBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newCrowdedOrigin(t, 10*time.Millisecond, true)
		for range 16 { // two minutes
			require.ErrorIs(t, o.lookUp(t.Context(), OpenTimeout), wire.ErrOverloaded, "each is told the cause")
		}
		require.Less(t, o.tries.Load(), int32(35))
		o.isSound.Store(true)
		require.NoError(t, o.lookUp(t.Context(), longestRest+time.Second))
		require.NoError(t, o.lookUp(t.Context(), 2*o.takes), "one answer ends it")
	})
}

func TestLookUpsGoOneAtATimeOnceOneHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newCrowdedOrigin(t, 5*time.Second, true)
		require.Error(t, o.lookUp(t.Context(), o.takes+time.Millisecond))
		var callers sync.WaitGroup
		for range 20 {
			callers.Go(func() { assert.Error(t, o.lookUp(t.Context(), time.Minute)) })
		}
		callers.Wait()
		require.EqualValues(t, 1, o.mostInFlight.Load())
	})
}

func TestLookUpsOnASoundLinkWaitForNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newCrowdedOrigin(t, 300*time.Millisecond, true)
		o.isSound.Store(true)
		var seats sync.WaitGroup
		for range 40 {
			seats.Go(func() { assert.NoError(t, o.lookUp(t.Context(), o.takes+time.Millisecond)) })
		}
		seats.Wait()
	})
}

func TestTheEndOfATunnelIsFoundAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tunnel = 5 * time.Minute
		o := newCrowdedOrigin(t, time.Millisecond, false)
		time.AfterFunc(tunnel, func() { o.isSound.Store(true) })
		require.NoError(t, o.lookUp(t.Context(), tunnel+LookupRetry+2*o.takes))
	})
}

func TestTabletsThatFailTogetherPart(t *testing.T) {
	seconds := map[time.Duration]bool{}
	for range 1000 {
		seconds[backoff(time.Hour, longestRest).Truncate(time.Second)] = true
	}
	require.Len(t, seconds, int(longestRest/2/time.Second))
}
