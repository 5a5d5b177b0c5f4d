package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/rollout"
)

// tenure is the right to lead, which all parts of a term share. Every write to etcd is fenced by it. A write
// that fails may yet have happened, so that ends the term, and the next begins from a fresh read.
type tenure struct {
	node  *node
	ctx   context.Context //nolint:containedctx // Commands outlive their requests, but not the term.
	end   context.CancelCauseFunc
	fence clientv3.Cmp
	work  sync.WaitGroup
	state leaderState
}

// leaderState is all that the parts which save and learn may do with the leader. Each call takes term.mu for a moment.
type leaderState interface {
	currentRoster() *roster
	currentCatalogue() *catalogue
	currentSnapshot() *rollout.Snapshot
	setRoster(next *roster)
	setCatalogue(next *catalogue)
	setHeld(held bool)
}

// every does a chore at intervals for as long as the term lasts.
func (t *tenure) every(interval time.Duration, chore func() error) {
	t.work.Go(func() {
		for pause.For(t.ctx, interval) {
			if err := chore(); err != nil && t.ctx.Err() == nil {
				t.node.host.Log.Warn("the leader's upkeep failed", "error", err)
			}
		}
	})
}

// A writer makes one transaction that holds only while this node leads. It gives the new revision.
type writer func(conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error)

// write is the writer of the leader's own upkeep. With no ops, it shows that this node still leads.
func (t *tenure) write(conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
	if len(ops) == 0 { // etcd would judge mere conditions by its own copy, and ask no majority.
		ops = []clientv3.Op{clientv3.OpGet(keyLeader)}
	}
	ctx, cancel := context.WithTimeout(t.ctx, etcdWait)
	defer cancel()
	answer, err := t.node.host.Etcd.Txn(ctx).If(append(conditions, t.fence)...).Then(ops...).Commit()
	if err == nil && !answer.Succeeded {
		err = errDeposed
	}
	if err != nil {
		return 0, t.failedToWrite(err)
	}
	return answer.Header.Revision, nil
}

// stepOf gives the writer of one step of the context's command. Outside a command, that is write.
func (t *tenure) stepOf(ctx context.Context, step origin.Step) writer {
	command := origin.CommandOf(ctx)
	if command == nil {
		return t.write
	}
	return func(conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
		ctx, cancel := context.WithTimeout(t.ctx, etcdWait)
		defer cancel()
		revision, err := command.Write(ctx, step, conditions, ops...)
		if err != nil && !errors.Is(err, origin.ErrUnwritten) {
			return 0, t.failedToWrite(err)
		}
		return revision, err
	}
}

func (t *tenure) failedToWrite(err error) error {
	t.end(fmt.Errorf("write to etcd: %w", err))
	return wire.Errorf(http.StatusServiceUnavailable, "the leader could not write: %v", err)
}

// lasts gives the fence, unless the term has ended. Its memory may then lack a write, though its claim still stands.
func (t *tenure) lasts() (clientv3.Cmp, error) {
	if t.ctx.Err() != nil {
		return t.fence, errNoLeader
	}
	return t.fence, nil
}
