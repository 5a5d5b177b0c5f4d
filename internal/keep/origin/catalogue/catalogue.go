// Package catalogue is the origin's metadata in etcd: titles and their versions, blobs, enrolment
// tokens, revocations and the audit log. Each node follows it into a mirror in memory.
//
// A read is linearizable if it comes after Sync. A write is a transaction that compares the
// revisions which it read from the mirror, so a stale mirror costs a retry and nothing else.
package catalogue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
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
)

// ErrRetry marks a failure that another attempt may not meet.
var ErrRetry = errors.New("try again")

// Catalogue is one node's view of the metadata. It is safe for concurrent use.
type Catalogue struct {
	// Outside says that etcd does not run in the origin's nodes. Set it before any use.
	Outside bool

	etcd *clientv3.Client
	full atomic.Bool // whether the last write met etcd's quota
	// lease and running serve commands.
	lease    sharedLease
	running  turns
	lastPart atomic.Pointer[unpacked]

	mu       sync.RWMutex
	revision int64
	advanced chan struct{} // closed when revision rises
	retitled chan struct{} // closed when a title changes

	cluster  *table[cluster]
	titles   *table[originapi.Title]
	versions *table[version]
	blobs    *table[title.Hash]
	garbage  *table[struct{}]
	sweepers *table[sweeper]
	tokens   *table[token]
	serials  *table[string]
	// ended repeats the rows of serials whose subjects have had a credential ended.
	ended *table[string]
	// since has the time of each row of serials. Unlike the row's revision, it outlives a restore.
	since        *table[trust.ListVersion]
	holders      *table[holder]
	keySteps     *table[trust.Step]
	restorations *table[restoration]
	audit        auditIndex
	auditParts   *table[auditPart]
	// endedAt has the step of the keys at which each row of ended was written. An earlier release kept none.
	endedAt *table[trust.Step]
	// newlyEnded has the subjects whose rows of ended the publisher has yet to take.
	newlyEnded map[string]bool
	publisher  publisher
	// reinstating keeps a fleet that hands back the same list from spoiling each other's transactions.
	reinstating sync.Mutex

	manifestOfTrack map[chunk.TrackID]title.Hash
	manifests       map[title.Hash]string // to its row of versions
	subjectOfToken  map[string]string
	// purged is when the mirror last lost a version, or else was made.
	purged time.Time
}

// New makes an empty mirror, which Follow fills. It keeps revocations up to date.
func New(etcd *clientv3.Client, revocations *trust.Revocations) *Catalogue {
	c := &Catalogue{
		purged: time.Now(), etcd: etcd, advanced: make(chan struct{}), retitled: make(chan struct{}), newlyEnded: map[string]bool{},
		manifestOfTrack: map[chunk.TrackID]title.Hash{}, manifests: map[title.Hash]string{}, subjectOfToken: map[string]string{},
	}
	c.cluster = newTable[cluster]("cluster", nil)
	c.titles = newTable("title", func(string, originapi.Title, bool) { wake(&c.retitled) })
	c.versions = newTable("version", func(name string, v version, present bool) {
		setOrDelete(c.manifests, v.Manifest, name, present)
		for _, id := range v.Tracks {
			setOrDelete(c.manifestOfTrack, id, v.Manifest, present)
		}
	})
	c.versions.lost = func() { c.purged = time.Now() }
	c.blobs = newTable[title.Hash]("blob", nil)
	c.garbage = newTable[struct{}]("garbage", nil)
	c.sweepers = newTable[sweeper]("sweeper", nil)
	c.tokens = newTable("token", func(subject string, t token, present bool) {
		for digest := range t.expiries() {
			setOrDelete(c.subjectOfToken, digest, subject, present)
		}
	})
	c.serials = newTable("serial", func(subject, serial string, present bool) {
		if present {
			revocations.Only(subject, serial)
		}
	})
	c.ended = newTable("ended", func(subject, _ string, present bool) { setOrDelete(c.newlyEnded, subject, true, present) })
	c.endedAt = newTable[trust.Step]("endedat", nil)
	c.since = newTable[trust.ListVersion]("since", nil)
	c.holders = newTable[holder]("holder", nil)
	c.keySteps = newTable[trust.Step]("keys", nil)
	c.restorations = newTable[restoration]("restoration", nil)
	c.auditParts = newTable("auditpart", func(last string, _ auditPart, _ bool) { c.audit.dropThrough(last) })
	return c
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
func (c *Catalogue) Follow(ctx context.Context) error {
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
		if err := c.apply(known, reloadEvents(known, all), all.Header.Revision); err != nil {
			return err
		}
		if err := c.watch(ctx, known, all.Header.Revision+1); err != nil {
			return err
		}
	}
	return nil
}

// answers reports whether etcd has a majority.
func (c *Catalogue) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	_, err := c.etcd.Get(ctx, headKey)
	return err == nil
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

// watch returns nil when the watch ends, as it does if etcd has compacted what comes next.
func (c *Catalogue) watch(ctx context.Context, known revisions, from int64) error {
	// Without RequireLeader, a watch on an etcd node that is cut off stays silent for ever.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	for news := range c.etcd.Watch(ctx, root, clientv3.WithPrefix(), clientv3.WithRev(from)) {
		if len(news.Events) == 0 {
			continue
		}
		explained, err := c.take(known, news.Events)
		if err != nil || !explained {
			return err
		}
	}
	return nil
}

// apply takes in whole revisions: etcd never splits one between two watch answers.
func (c *Catalogue) apply(known revisions, events []*clientv3.Event, revision int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, event := range events {
		key, deleted := string(event.Kv.Key), event.Type == clientv3.EventTypeDelete
		setOrDelete(known, key, event.Kv.ModRevision, !deleted)
		if !deleted {
			if err := c.audit.add(event.Kv); err != nil {
				return err
			}
		}
		for _, apply := range []func(string, []byte, int64, bool) error{
			c.cluster.apply, c.titles.apply, c.versions.apply, c.blobs.apply, c.garbage.apply, c.sweepers.apply, c.tokens.apply,
			c.serials.apply, c.ended.apply, c.endedAt.apply, c.since.apply, c.holders.apply, c.keySteps.apply, c.restorations.apply, c.auditParts.apply,
		} {
			if err := apply(key, event.Kv.Value, event.Kv.ModRevision, deleted); err != nil {
				return err
			}
		}
	}
	c.revision = revision
	wake(&c.advanced)
	return nil
}

// Advanced gives a channel that is closed at the mirror's next change.
func (c *Catalogue) Advanced() <-chan struct{} {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.advanced
}

// Sync waits until the mirror has every change that was committed before the call. Without a
// majority, its error is a 503.
func (c *Catalogue) Sync(ctx context.Context) error {
	return c.Update(ctx, func() error { return nil })
}

// Update calls attempt after a Sync, and again for as long as it fails with ErrRetry.
func (c *Catalogue) Update(ctx context.Context, attempt func() error) error {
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
func (c *Catalogue) SyncHere(ctx context.Context) error {
	return c.syncOnce(ctx, clientv3.WithSerializable())
}

func (c *Catalogue) syncOnce(ctx context.Context, options ...clientv3.OpOption) error {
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

func (c *Catalogue) noMajority(err error) error {
	if c.Outside {
		return fmt.Errorf("%w: etcd does not answer (%w)", ErrRetry, err)
	}
	return fmt.Errorf("%w: no majority of origin nodes answers (%w)", ErrRetry, err)
}

// write commits ops if the conditions hold. After an error they may or may not have been committed.
func (c *Catalogue) write(ctx context.Context, conditions []clientv3.Cmp, ops ...clientv3.Op) error {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	ops = append(slices.Clip(ops), clientv3.OpPut(headKey, ""))
	result, err := c.etcd.Txn(ctx).If(conditions...).Then(ops...).Else(refusalOf(conditions)...).Commit()
	return c.outcome(err == nil && result.Succeeded, err)
}

// outcome gives the error of a write, from whether its conditions held and from etcd's own error.
func (c *Catalogue) outcome(held bool, err error) error {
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
