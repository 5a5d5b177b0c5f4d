package member

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/base/pause"
)

// firstKey sorts before every key.
const firstKey = "\x00"

var crcTable = crc64.MakeTable(crc64.ECMA)

// checksum covers all of etcd's records at one revision. It is the sum of theirs, so a write changes it in one step.
type checksum struct {
	Revision int64  `json:"revision"`
	Sum      uint64 `json:"sum"`
}

// ledgerEntry is what the ledger keeps of a record.
type ledgerEntry struct {
	revision int64
	sum      uint64
}

func entryOf(kv *mvccpb.KeyValue) ledgerEntry {
	var numbers []byte
	for _, number := range []int64{int64(len(kv.Key)), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease} {
		numbers = binary.BigEndian.AppendUint64(numbers, uint64(number))
	}
	sum := crc64.Checksum(numbers, crcTable)
	sum = crc64.Update(sum, crcTable, kv.Key)
	sum = crc64.Update(sum, crcTable, kv.Value)
	return ledgerEntry{revision: kv.ModRevision, sum: sum}
}

// ledger has the checksums that etcd's database lacks. It takes them from each write as it is
// applied, so a node can tell with no peer's help that its database has changed since.
type ledger struct {
	// KV is etcd's own. The ledger stands in for it, and checks what Get returns.
	clientv3.KV
	// fail takes the node out of its cluster.
	fail context.CancelCauseFunc

	mu       sync.RWMutex
	total    checksum
	entries  map[string]ledgerEntry
	advanced chan struct{} // closed when total changes
}

func newLedger(etcd clientv3.KV, fail context.CancelCauseFunc) *ledger {
	return &ledger{KV: guardedKV{etcd, fail}, fail: fail, advanced: make(chan struct{})}
}

// checksum has a Revision of 0 until the ledger is loaded.
func (l *ledger) checksum() checksum {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.total
}

// read sums up this node's database at a revision, or at its latest for 0.
func (l *ledger) read(ctx context.Context, revision int64) (checksum, map[string]ledgerEntry, error) {
	all, err := l.KV.Get(ctx, firstKey, clientv3.WithFromKey(), clientv3.WithRev(revision), clientv3.WithSerializable())
	if err != nil {
		return checksum{}, nil, err
	}
	total := checksum{Revision: revision}
	if revision == 0 {
		total.Revision = all.Header.Revision
	}
	entries := make(map[string]ledgerEntry, len(all.Kvs))
	for _, kv := range all.Kvs {
		entry := entryOf(kv)
		entries[string(kv.Key)] = entry
		total.Sum += entry.sum
	}
	return total, entries, nil
}

// verify returns ErrDamaged unless the database has what it had. The node must have caught up.
func (l *ledger) verify(ctx context.Context, want checksum) error {
	if want.Revision == 0 {
		return nil
	}
	got, _, err := l.read(ctx, want.Revision)
	switch {
	case errors.Is(err, rpctypes.ErrCompacted):
		return nil // Only the peers can tell now.
	case errors.Is(err, rpctypes.ErrFutureRev) || err == nil && got != want:
		return fmt.Errorf("%w: etcd's database fails its checksum at revision %d", ErrDamaged, want.Revision)
	}
	return err
}

// audit verifies the whole database.
func (l *ledger) audit(ctx context.Context) error { return l.auditAgainst(ctx, l.checksum()) }

// auditAgainst takes the checksum of a revision that this run of etcd has reached.
func (l *ledger) auditAgainst(ctx context.Context, want checksum) error {
	// etcd tells its watchers of a write a moment before it can be read.
	for {
		_, err := l.KV.Get(ctx, firstKey, clientv3.WithRev(want.Revision), clientv3.WithSerializable())
		if !errors.Is(err, rpctypes.ErrFutureRev) {
			break
		}
		if !pause.For(ctx, retryPause) {
			return ctx.Err()
		}
	}
	err := l.verify(ctx, want)
	if errors.Is(err, ErrDamaged) {
		l.fail(err)
	}
	return err
}

// load takes the database's word for what it holds now.
func (l *ledger) load(ctx context.Context) error {
	total, entries, err := l.read(ctx, 0)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = entries
	l.advance(total)
	return nil
}

func (l *ledger) advance(total checksum) {
	l.total = total
	close(l.advanced)
	l.advanced = make(chan struct{})
}

// follow enters each write into a loaded ledger, until ctx ends.
func (l *ledger) follow(ctx context.Context, etcd clientv3.Watcher) {
	for ; ctx.Err() == nil; pause.For(ctx, retryPause) {
		for news := range etcd.Watch(ctx, firstKey, clientv3.WithFromKey(), clientv3.WithRev(l.checksum().Revision+1)) {
			l.enter(news.Events)
			if news.CompactRevision == 0 {
				continue
			}
			// The node fell so far behind that it was sent a peer's database.
			err := l.load(ctx)
			if err != nil {
				l.fail(err)
			}
		}
	}
}

func (l *ledger) enter(events []*clientv3.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	total := l.total
	for _, event := range events {
		key := string(event.Kv.Key)
		total.Revision = event.Kv.ModRevision
		total.Sum -= l.entries[key].sum
		delete(l.entries, key)
		if event.Type == clientv3.EventTypePut {
			l.entries[key] = entryOf(event.Kv)
			total.Sum += l.entries[key].sum
		}
	}
	l.advance(total)
}

// Get implements clientv3.KV, and never returns a damaged record.
func (l *ledger) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	answer, err := l.KV.Get(ctx, key, options...)
	if err != nil {
		return nil, err
	}
	err = l.await(ctx, answer.Header.Revision)
	if err != nil {
		return nil, err
	}
	// A record that the ledger lacks is damaged, or was deleted a moment ago.
	if !l.accountsFor(answer) {
		err = l.audit(ctx)
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}

func (l *ledger) await(ctx context.Context, revision int64) error {
	for {
		l.mu.RLock()
		reached := l.total.Revision >= revision
		advanced := l.advanced
		l.mu.RUnlock()
		if reached {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// accountsFor reports whether each record is as it was written, or has been rewritten since it was read.
func (l *ledger) accountsFor(answer *clientv3.GetResponse) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, kv := range answer.Kvs {
		entry := l.entries[string(kv.Key)]
		if entry.revision <= answer.Header.Revision && entry != entryOf(kv) {
			return false
		}
	}
	return true
}
