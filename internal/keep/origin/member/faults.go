package member

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"velmora.example/roadside.git/internal/base/durable"
)

// etcd meets damage and a full disk with a panic. Where that can be caught, it becomes the cause for
// which etcd is stopped. A panic may leave a lock held, so the stop then has a limit.

// stuckWait is how long etcd gets to stop after a panic, before the node gives up its process.
const stuckWait = 20 * time.Second

// The messages with which etcd logs two failed writes. The tests provoke both.
const (
	noSnapshot = "failed to save snapshot"
	noSegment  = "failed to preallocate space when creating a new WAL"
)

var (
	errPanicked  = errors.New("etcd panicked")
	errStuck     = errors.New("etcd does not stop after it met damage: start the node again")
	errNoSegment = fmt.Errorf("stopped: etcd can't make the next file of its log: %w", syscall.ENOSPC)
)

// faults takes the failures of one run of etcd.
type faults struct {
	// ctx ends with the first one as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// stuck is closed stuckWait after the first panic, and stopping once etcd schedules no more work.
	stuck, stopping chan struct{}
	panicked        sync.Once
}

func newFaults() *faults {
	f := &faults{stuck: make(chan struct{}), stopping: make(chan struct{})}
	f.ctx, f.cancel = context.WithCancelCause(context.Background())
	return f
}

func (f *faults) report(err error) {
	if errors.Is(err, errPanicked) {
		f.panicked.Do(func() { time.AfterFunc(stuckWait, func() { close(f.stuck) }) })
	}
	f.cancel(err)
}

// listen has a logger of etcd's report to f.
func (f *faults) listen(log *zap.Logger) *zap.Logger {
	held := zap.WrapCore(func(core zapcore.Core) zapcore.Core { return zapcore.NewTee(core, senderHold{f.stopping}) })
	return log.WithOptions(held, zap.WithPanicHook(f), zap.Hooks(func(entry zapcore.Entry) error {
		// etcd tries only once, and ends the process when it needs the file, hours later.
		if entry.Message == noSegment {
			f.report(errNoSegment)
		}
		if entry.Level >= zapcore.PanicLevel {
			durable.NoteCrash()
		}
		return nil
	}))
}

// OnWrite stands in for the logger's panic. A snapshot only shortens the log, so one that can't be
// saved loses nothing. The goroutine that applies entries holds no lock there, and can simply end.
func (f *faults) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, field := range fields {
		err, _ := field.Interface.(error)
		if entry.Message == noSnapshot && shortage(err) {
			f.report(fmt.Errorf("stopped: etcd can't save its snapshot: %w", err))
			<-f.stopping
			runtime.Goexit()
		}
	}
	panic(entry.Message)
}

// guard calls read, which reads etcd's database in this goroutine, and takes a panic for damage.
func guard[T any](fail func(error), read func() (T, error)) (result T, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // A file that is cut short ends before its mapping.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %w: %v", ErrDamaged, errPanicked, cause)
			fail(err)
		}
	}()
	return read()
}

// guardedKV guards the calls that etcd may answer in the caller's goroutine.
type guardedKV struct {
	clientv3.KV
	fail func(error)
}

func (g guardedKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return guard(g.fail, func() (*clientv3.GetResponse, error) { return g.KV.Get(ctx, key, options...) })
}

func (g guardedKV) Do(ctx context.Context, op clientv3.Op) (clientv3.OpResponse, error) {
	return guard(g.fail, func() (clientv3.OpResponse, error) { return g.KV.Do(ctx, op) })
}

func (g guardedKV) Txn(ctx context.Context) clientv3.Txn { return guardedTxn{g.KV.Txn(ctx), g.fail} }

type guardedTxn struct {
	txn  clientv3.Txn
	fail func(error)
}

func (g guardedTxn) If(conditions ...clientv3.Cmp) clientv3.Txn {
	return guardedTxn{g.txn.If(conditions...), g.fail}
}
func (g guardedTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	return guardedTxn{g.txn.Then(ops...), g.fail}
}
func (g guardedTxn) Else(ops ...clientv3.Op) clientv3.Txn {
	return guardedTxn{g.txn.Else(ops...), g.fail}
}
func (g guardedTxn) Commit() (*clientv3.TxnResponse, error) { return guard(g.fail, g.txn.Commit) }
