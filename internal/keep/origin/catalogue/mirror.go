package catalogue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	root = "origin/"
	// headKey is written by every transaction, so that its revision tells how far a mirror must be.
	headKey = root + "head"
	// firstKey sorts before every key.
	firstKey = "\x00"

	// attemptWait bounds one call to etcd, which never answers a write that went to a dead leader.
	attemptWait = 2 * time.Second
	// retryWait bounds all the attempts of one operation. It outlasts an election.
	retryWait  = 6 * time.Second
	retryPause = 20 * time.Millisecond
	// maxOps is the most operations in a transaction: etcd's default limit, less a command's three guards, its receipt and the head.
	maxOps = 123
	// maxWriteBytes is below the 1.5 MB that etcd refuses.
	maxWriteBytes = 1 << 20
)

// ErrRetry marks a failure that another attempt may not meet.
var ErrRetry = errors.New("try again")

// mirror follows etcd into tables, and writes to it. Its lock guards all of them, so that they are of one revision.
type mirror struct {
	// Outside says that etcd does not run in the origin's nodes. Set it before any use.
	Outside bool
	// Clock is the one by which licences and tokens end. Replace it before any use.
	Clock func() time.Time
	// Present gives the bounds of that time, which differ while the nodes' clocks tie.
	Present func() (earliest, latest time.Time)
	// OnCommit is told of versions before the mirror takes them in, which waits for it. Replace it before any use.
	OnCommit func(Committed)

	etcd *clientv3.Client
	full atomic.Bool // whether the last write met etcd's quota

	mu       sync.RWMutex
	revision int64
	advanced chan struct{} // closed when revision rises
	// takers are given each change of any key.
	takers  []func(record *mvccpb.KeyValue, deleted bool) error
	cluster *table[cluster]
	// applied is called after them, once the tables are of one revision again.
	applied func()
	// readings counts those of all records that found a change, behind which others may have gone unseen. It belongs to Follow.
	readings int
}

// mirrored makes a table that a mirror fills.
func mirrored[T any](c *mirror, kind string, index func(string, T, bool)) *table[T] {
	t := newTable(kind, index)
	prefix := []byte(t.prefix)
	c.takers = append(c.takers, func(record *mvccpb.KeyValue, deleted bool) error {
		if !bytes.HasPrefix(record.Key, prefix) {
			return nil
		}
		return t.apply(string(record.Key), record.Value, record.ModRevision, deleted)
	})
	return t
}

func setOrDelete[K comparable, V any](m map[K]V, key K, value V, present bool) {
	if present {
		m[key] = value
	} else {
		delete(m, key)
	}
}

func wake(signal *chan struct{}) {
	close(*signal)
	*signal = make(chan struct{})
}

// Follow keeps the mirror up to date until ctx ends, or it meets a record that it can't read.
func (c *mirror) Follow(ctx context.Context) error {
	known := revisions{}
	for wait := retryWait; ctx.Err() == nil; pause.For(ctx, retryPause) {
		load, cancel := context.WithTimeout(ctx, wait)
		all, err := c.etcd.Get(load, firstKey, clientv3.WithFromKey())
		if load.Err() != nil && c.answers(ctx) { // It is the size that takes the time.
			wait *= 2
		}
		cancel()
		if err != nil {
			continue
		}
		if err := checkRecords(all.Kvs); err != nil {
			return err
		}
		events := reloadEvents(known, all)
		if slices.ContainsFunc(events, changesARecord) {
			c.readings++
		}
		if err := c.apply(known, events, all.Header.Revision); err != nil {
			return err
		}
		if err := c.watch(ctx, known, all.Header.Revision+1); err != nil {
			return err
		}
	}
	return nil
}

// answers reports whether etcd has a majority.
func (c *mirror) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	_, err := c.etcd.Get(ctx, headKey)
	return err == nil
}

// get reads a record that the mirror does not follow. It is zero if there is none.
func (c *mirror) get(ctx context.Context, key string) (*mvccpb.KeyValue, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	found, err := c.etcd.Get(ctx, key)
	if err != nil {
		return nil, c.noMajority(err)
	}
	return append(found.Kvs, new(mvccpb.KeyValue))[0], nil
}

// Revision gives one up to which the mirror has every change.
func (c *mirror) Revision() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.revision
}

// revisions has the revision of each key that a mirror has taken in.
type revisions map[string]int64

// reloadEvents gives the events that bring a mirror of the known keys to a full reading. They are few, since
// requests wait while they are applied.
func reloadEvents(known revisions, all *clientv3.GetResponse) []*clientv3.Event {
	var deletes, puts []*clientv3.Event
	gone := maps.Clone(known)
	for _, kv := range all.Kvs {
		key := string(kv.Key)
		delete(gone, key)
		if strings.HasPrefix(key, root) && known[key] != kv.ModRevision {
			puts = append(puts, &clientv3.Event{Type: clientv3.EventTypePut, Kv: kv})
		}
	}
	for key := range gone {
		deletes = append(deletes, &clientv3.Event{Type: clientv3.EventTypeDelete, Kv: &mvccpb.KeyValue{Key: []byte(key)}})
	}
	return append(deletes, puts...)
}

// changesARecord is false for all that a refusal writes.
func changesARecord(event *clientv3.Event) bool {
	key := string(event.Kv.Key)
	return key != headKey && key != refusedKey
}

// watch returns nil when the watch ends, as it does if etcd has compacted what comes next.
func (c *mirror) watch(ctx context.Context, known revisions, from int64) error {
	// Without RequireLeader, a watch on an etcd node that is cut off stays silent for ever.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	refusals := explainer{known: known, culprits: map[string]bool{}}
	for news := range c.etcd.Watch(ctx, root, clientv3.WithPrefix(), clientv3.WithRev(from)) {
		if len(news.Events) == 0 {
			continue
		}
		explained, err := c.take(refusals, news.Events)
		if err != nil || !explained {
			return err
		}
	}
	return nil
}

// apply takes in whole revisions: etcd never splits one between two watch answers.
func (c *mirror) apply(known revisions, events []*clientv3.Event, revision int64) error {
	c.announceVersions(events)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, event := range events {
		key, deleted := string(event.Kv.Key), event.Type == clientv3.EventTypeDelete
		setOrDelete(known, key, event.Kv.ModRevision, !deleted)
		for _, take := range c.takers {
			if err := take(event.Kv, deleted); err != nil {
				return err
			}
		}
	}
	c.revision = revision
	c.applied()
	wake(&c.advanced)
	return nil
}

// Advanced gives a channel that is closed at the mirror's next change.
func (c *mirror) Advanced() <-chan struct{} {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.advanced
}

// Sync waits until the mirror has every change that was committed before the call. Without a
// majority, its error is a 503.
func (c *mirror) Sync(ctx context.Context) error {
	return c.Update(ctx, func() error { return nil })
}

// Update calls attempt after a Sync, and again for as long as it fails with ErrRetry.
func (c *mirror) Update(ctx context.Context, attempt func() error) error {
	for giveUp := time.Now().Add(retryWait); ; {
		err := c.syncOnce(ctx)
		if err == nil {
			err = attempt()
		}
		if !errors.Is(err, ErrRetry) {
			return err
		}
		if time.Now().After(giveUp) || !pause.For(ctx, retryPause) {
			return wire.Errorf(http.StatusServiceUnavailable, "%s", strings.TrimPrefix(err.Error(), ErrRetry.Error()+": "))
		}
	}
}

// SyncHere waits until the mirror has what this node's etcd has, which needs no majority.
func (c *mirror) SyncHere(ctx context.Context) error {
	return c.syncOnce(ctx, clientv3.WithSerializable())
}

func (c *mirror) syncOnce(ctx context.Context, options ...clientv3.OpOption) error {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	head, err := c.etcd.Get(ctx, headKey, options...)
	if err != nil {
		return c.noMajority(err)
	}
	need := int64(1)
	if len(head.Kvs) > 0 {
		need = head.Kvs[0].ModRevision
	}
	for {
		c.mu.RLock()
		have, advanced := c.revision, c.advanced
		c.mu.RUnlock()
		if have >= need {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("%w: this node's catalogue is behind", ErrRetry)
		}
	}
}

func (c *mirror) noMajority(err error) error {
	if c.Outside {
		return fmt.Errorf("%w: etcd does not answer (%w)", ErrRetry, err)
	}
	return fmt.Errorf("%w: no majority of origin nodes answers (%w)", ErrRetry, err)
}

// write commits ops if the conditions hold. After an error they may or may not have been committed.
func (c *mirror) write(ctx context.Context, conditions []clientv3.Cmp, ops ...clientv3.Op) error {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	ops = append(slices.Clip(ops), clientv3.OpPut(headKey, ""))
	result, err := c.etcd.Txn(ctx).If(conditions...).Then(ops...).Else(refusalOf(conditions)...).Commit()
	return c.outcome(err == nil && result.Succeeded, err)
}

// outcome gives the error of a write, from whether its conditions held and from etcd's own error.
func (c *mirror) outcome(held bool, err error) error {
	if c.noteQuota(err) {
		return ErrQuota
	}
	if err != nil {
		return c.noMajority(err)
	}
	if !held {
		return fmt.Errorf("%w: the catalogue keeps changing", ErrRetry)
	}
	return nil
}

// writeAll commits any number of ops, in as many transactions as they need.
func (c *mirror) writeAll(ctx context.Context, conditions []clientv3.Cmp, ops []clientv3.Op) error {
	for len(ops) > 0 {
		n, size := 1, len(ops[0].ValueBytes())
		for ; n < min(len(ops), maxOps) && size+len(ops[n].ValueBytes()) < maxWriteBytes; n++ {
			size += len(ops[n].ValueBytes())
		}
		if err := c.Update(ctx, func() error { return c.write(ctx, conditions, ops[:n]...) }); err != nil {
			return err
		}
		ops = ops[n:]
	}
	return nil
}

// writeEach commits the writes that due gives, each on its condition, until it gives none. It calls that with the lock held.
func (c *mirror) writeEach(ctx context.Context, due iter.Seq2[clientv3.Cmp, clientv3.Op]) (err error) {
	next := func() (conditions []clientv3.Cmp, ops []clientv3.Op) {
		c.mu.RLock()
		defer c.mu.RUnlock()
		size := 0
		for condition, op := range due {
			if size += len(op.ValueBytes()); len(ops) == maxOps || len(ops) > 0 && size > maxWriteBytes {
				break
			}
			conditions, ops = append(conditions, condition), append(ops, op)
		}
		return conditions, ops
	}
	for conditions, ops := next(); len(ops) > 0 && err == nil; {
		err = c.Update(ctx, func() error {
			if conditions, ops = next(); len(ops) == 0 {
				return nil
			}
			return c.write(ctx, conditions, ops...)
		})
	}
	return err
}

// now is later than the time of every row in the mirror. The caller holds the lock.
func (c *mirror) now() trust.ListVersion {
	return trust.ListVersion{Era: c.cluster.rows[clusterName].value.Era, Revision: c.revision + 1}
}

// writeStep is write for a change that an operator asks for. Outside a command it is just that.
func (c *mirror) writeStep(ctx context.Context, step Step, conditions []clientv3.Cmp, ops ...clientv3.Op) error {
	command := CommandOf(ctx)
	if command == nil {
		return c.write(ctx, conditions, ops...)
	}
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	_, err := command.Write(ctx, step, conditions, ops...)
	return err
}
