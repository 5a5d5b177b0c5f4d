package fleet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// timeouts has the calls of a fleet to etcd and to its blobs time out, as on starved cores.
type timeouts struct {
	// oneIn is how rare they are, or 0 for never. planted counts them.
	oneIn, planted atomic.Int64
	late           sync.WaitGroup
	// failsNextSave has the first write of the next save of viewing time fail.
	failsNextSave atomic.Bool

	mu  sync.Mutex
	rng *rand.Rand
}

// call makes a call, or else says that it has timed out. It is then never made, was made already, or is made later.
func (f *timeouts) call(ctx context.Context, do func(context.Context) error) error {
	oneIn := f.oneIn.Load()
	f.mu.Lock()
	fails, how, delay := oneIn > 0 && f.rng.Int64N(oneIn) == 0, f.rng.IntN(3), time.Duration(f.rng.IntN(1000))*time.Millisecond
	f.mu.Unlock()
	if !fails {
		return do(ctx)
	}
	f.planted.Add(1)
	switch how {
	case 1:
		_ = do(ctx)
		pause.For(ctx, delay)
	case 2:
		f.late.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), delay+time.Second)
			defer cancel()
			time.Sleep(delay)
			_ = do(ctx)
		})
	}
	return context.DeadlineExceeded
}

// timingOut is call for one with a result.
func timingOut[T any](ctx context.Context, f *timeouts, do func(context.Context) (T, error)) (none T, err error) {
	var result T
	err = f.call(ctx, func(ctx context.Context) (err error) {
		result, err = do(ctx)
		return err
	})
	if err != nil {
		return none, err
	}
	return result, nil
}

type timingOutKV struct {
	clientv3.KV
	faults *timeouts
}

func (kv timingOutKV) Txn(ctx context.Context) clientv3.Txn { return &timingOutTxn{kv: kv, ctx: ctx} }

type timingOutTxn struct {
	kv         timingOutKV
	ctx        context.Context //nolint:containedctx // A clientv3.Txn has one.
	conditions []clientv3.Cmp
	ops, other []clientv3.Op
}

func (t *timingOutTxn) If(conditions ...clientv3.Cmp) clientv3.Txn {
	t.conditions = conditions
	return t
}

func (t *timingOutTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	t.ops = ops
	return t
}

func (t *timingOutTxn) Else(ops ...clientv3.Op) clientv3.Txn {
	t.other = ops
	return t
}

func (t *timingOutTxn) Commit() (*clientv3.TxnResponse, error) {
	if len(t.ops) > 0 && bytes.Contains(t.ops[0].KeyBytes(), []byte("viewing")) && t.kv.faults.failsNextSave.Swap(false) {
		return nil, context.DeadlineExceeded
	}
	return timingOut(t.ctx, t.kv.faults, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return t.kv.KV.Txn(ctx).If(t.conditions...).Then(t.ops...).Else(t.other...).Commit()
	})
}

type timingOutServices struct {
	origin.Services
	faults *timeouts
}

func (s timingOutServices) PutBlob(ctx context.Context, data []byte) (title.Hash, error) {
	return timingOut(ctx, s.faults, func(ctx context.Context) (title.Hash, error) { return s.Services.PutBlob(ctx, data) })
}

func (s timingOutServices) GetBlob(ctx context.Context, digest title.Hash) ([]byte, error) {
	return timingOut(ctx, s.faults, func(ctx context.Context) ([]byte, error) { return s.Services.GetBlob(ctx, digest) })
}

func (s timingOutServices) NeverPublished(ctx context.Context, names []string) ([]string, error) {
	return timingOut(ctx, s.faults, func(ctx context.Context) ([]string, error) { return s.Services.NeverPublished(ctx, names) })
}

// newTimingOutOrigin starts with no faults, and has the title "film".
func newTimingOutOrigin(t *testing.T, nodes int, seed uint64) (*rig, *timeouts) {
	r, faults := &rig{t: t, Cluster: origintest.New(t, nodes)}, &timeouts{rng: rand.New(rand.NewPCG(seed, 0))}
	for i := range r.Configs {
		r.Configs[i].Mount = func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
			etcd := clientv3.NewCtxClient(ctx)
			etcd.KV, etcd.Watcher, etcd.Lease = timingOutKV{host.Etcd.KV, faults}, host.Etcd.Watcher, host.Etcd.Lease
			host.Etcd, host.Services = etcd, timingOutServices{host.Services, faults}
			return fleet.Config{Keep: 2 * time.Second}.Mount(ctx, host)
		}
	}
	r.StartAll()
	t.Cleanup(faults.late.Wait)
	r.client = fleetapi.NewClient(r.Operator)
	r.publish("film", 1)
	return r, faults
}

// A stockMeter claims as a tablet does, and knows how much the origin has acknowledged.
type stockMeter struct {
	viewing.Meter
	watched, acknowledged float64
}

func (m *stockMeter) watch(seconds float64) {
	m.Add(viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: "film", Seconds: seconds})
	m.watched += seconds
}

func (m *stockMeter) claim(ctx context.Context, r *rig) {
	m.CloseAll()
	receipt, err := r.Operator.ClaimViewing(ctx, &m.Claim)
	if err == nil && receipt.Saved > 0 {
		m.Settle(receipt)
		m.acknowledged = max(m.acknowledged, float64(receipt.Saved-viewing.NewMeter(0).Last)/1000)
	}
}

func TestNoAcknowledgedViewingIsLostOrReadStaleWhileEtcdTimesOut(t *testing.T) {
	t.Parallel()
	const seed = 1
	r, faults := newTimingOutOrigin(t, 3, seed)
	ctx, rng := t.Context(), rand.New(rand.NewPCG(seed, 1))
	meters := []*stockMeter{{Meter: viewing.NewMeter(1)}, {Meter: viewing.NewMeter(2)}, {Meter: viewing.NewMeter(3)}}
	var lastRead float64
	// read reports whether the count is whole.
	read := func() bool {
		var watched, acknowledged float64
		for _, m := range meters {
			watched, acknowledged = watched+m.watched, acknowledged+m.acknowledged
		}
		rows, err := r.client.Viewing(ctx, "")
		if err != nil {
			return false
		}
		rows = append(rows, fleetapi.Viewing{})
		require.False(t, rows[0].Incomplete)
		require.GreaterOrEqual(t, rows[0].Seconds, max(acknowledged, lastRead))
		require.LessOrEqual(t, rows[0].Seconds, watched)
		lastRead = rows[0].Seconds
		return lastRead == watched
	}

	faults.oneIn.Store(15)
	for round := range 80 {
		m := meters[rng.IntN(len(meters))]
		m.watch(float64(1 + rng.IntN(9)))
		m.claim(ctx, r)
		switch rng.IntN(4) {
		case 0: // Any command that rewrites the settings carries the totals along.
			_ = r.Operator.Command(ctx, fleetapi.PathHold, fleetapi.Hold{Held: round%2 == 0}, nil)
		case 1, 2:
			read()
		}
		switch round {
		case 40:
			r.Isolate(rng.IntN(3))
		case 43:
			r.Reconnect()
		}
	}
	faults.oneIn.Store(0)
	require.Positive(t, faults.planted.Load())
	r.Await(func() error {
		for _, m := range meters {
			m.claim(ctx, r)
		}
		if !read() {
			return fmt.Errorf("only %g s are counted", lastRead)
		}
		return nil
	})
}

// This is how a test that claims just once reads too little: an answer to a claim acknowledges only what its receipt covers.
func TestAClaimThatNoReceiptCoversCountsWhenItIsSentToTheNextLeader(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, faults := newTimingOutOrigin(t, 1, 0)
		m := &stockMeter{Meter: viewing.NewMeter(1)}
		m.watch(4)
		m.claim(t.Context(), r)
		require.False(t, m.IsSettled())

		faults.failsNextSave.Store(true)
		r.requireViewing([]fleetapi.Viewing{})
		r.Await(func() error {
			m.claim(t.Context(), r)
			rows, err := r.client.Viewing(t.Context(), "")
			if err == nil && len(rows) == 0 {
				return errors.New("it has not been counted")
			}
			return err
		})
		r.requireViewing(filmWatched(4))
	})
}
