package fleet

import (
	"context"
	"errors"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/rollout"
)

// mirror keeps a copy of the records in memory. It may lag, and goes on answering without a quorum.
type mirror struct {
	host *origin.Host

	mu      sync.Mutex
	current *records
	changed chan struct{}
}

func newMirror(host *origin.Host) *mirror {
	return &mirror{host: host, current: noRecords(), changed: make(chan struct{})}
}

// watch gives the records, and a channel that is closed when they change.
func (m *mirror) watch() (*records, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current, m.changed
}

func (m *mirror) records() *records {
	r, _ := m.watch()
	return r
}

func (m *mirror) set(r *records) {
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.changed)
	m.current, m.changed = r, make(chan struct{})
}

// askMajority makes the smallest request that a majority of etcd must answer.
func (m *mirror) askMajority(ctx context.Context) error {
	_, err := m.host.Etcd.Get(ctx, keyLeader)
	return err
}

// read waits for as long as etcd has no majority.
func (m *mirror) read(ctx context.Context) error {
	r, err := readRecords(ctx, m.host.Etcd)
	for errors.Is(err, errUnread) && pause.For(ctx, retryPause) {
		r, err = readRecords(ctx, m.host.Etcd)
	}
	if err == nil {
		m.set(r)
	}
	return err
}

func (m *mirror) follow(ctx context.Context) {
	for {
		if err := m.apply(ctx); err != nil && ctx.Err() == nil {
			m.host.Log.Warn("lost track of the fleet's records", "error", err)
		}
		for pause.For(ctx, retryPause) && m.read(ctx) != nil {
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// apply follows the changes until the watch fails.
func (m *mirror) apply(ctx context.Context) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	r := m.records()
	for answer := range m.host.Etcd.Watch(ctx, followed, clientv3.WithPrefix(), clientv3.WithRev(r.revision+1)) {
		err := answer.Err()
		if err != nil {
			return err
		}
		writes := make([]*mvccpb.KeyValue, len(answer.Events))
		for i, event := range answer.Events {
			writes[i] = event.Kv
		}
		if r, err = r.with(answer.Header.Revision, writes); err != nil {
			return err
		}
		m.set(r)
	}
	return nil
}

// followState loads the placements of each new state and gives them to the hub. That takes a
// while, so it does not hold up the mirror.
func (n *node) followState(ctx context.Context) {
	loaded := int64(-1)
	for ctx.Err() == nil {
		r, changed := n.mirror.watch()
		if r.stateRevision != loaded {
			snapshot, err := rollout.Load(r.state, blobReader{ctx, n.host}, n.hub.snapshot(), n.leading().proposal())
			if err != nil {
				n.host.Log.Warn("placement not loaded", "error", err)
				pause.For(ctx, 5*retryPause)
				continue
			}
			n.hub.set(snapshot)
			loaded = r.stateRevision
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
