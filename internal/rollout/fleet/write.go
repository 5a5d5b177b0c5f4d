package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
)

// A writer makes one transaction that holds only while this node leads. It gives the new revision.
type writer func(conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error)

// write is the writer of the leader's own upkeep. With no ops, it shows that this node still leads.
func (t *term) write(conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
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
func (t *term) stepOf(ctx context.Context, step origin.Step) writer {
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

func (t *term) failedToWrite(err error) error {
	t.end(fmt.Errorf("write to etcd: %w", err))
	return wire.Errorf(http.StatusServiceUnavailable, "the leader could not write: %v", err)
}

// lasts gives the fence, unless the term has ended. Its memory may then lack a write, though its claim still stands.
func (t *term) lasts() (clientv3.Cmp, error) {
	if t.ctx.Err() != nil {
		return t.fence, errNoLeader
	}
	return t.fence, nil
}
