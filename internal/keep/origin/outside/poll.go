package outside

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// answer is a node's last report, or why it gave none.
type answer struct {
	report
	err error
	// askedAt and connections are from before the question.
	askedAt     time.Time
	connections int64
	// unsyncedSince is when the node first gave this Unsynced.
	unsyncedSince time.Time
}

// poll has each node's last answer, this node's too.
type poll struct {
	// answers is replaced at each change, so that calls to etcd take no lock.
	answers atomic.Pointer[map[peer.Peer]answer]
	wanted  map[peer.Peer]chan struct{}

	mu      sync.Mutex
	changed chan struct{}
}

func newPoll(group peer.Group) *poll {
	p := &poll{wanted: map[peer.Peer]chan struct{}{}, changed: make(chan struct{})}
	answers := map[peer.Peer]answer{}
	for _, node := range group.All {
		p.wanted[node] = make(chan struct{}, 1)
		answers[node] = answer{err: errors.New(node.Name + " has not checked etcd yet")}
	}
	p.answers.Store(&answers)
	return p
}

// all gives a map that must not be changed.
func (p *poll) all() map[peer.Peer]answer { return *p.answers.Load() }

func (p *poll) record(node peer.Peer, next answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	answers := maps.Clone(p.all())
	next.unsyncedSince = next.askedAt
	if answers[node].Unsynced == next.Unsynced {
		next.unsyncedSince = answers[node].unsyncedSince
	}
	answers[node] = next
	p.answers.Store(&answers)
}

// next gives a channel that the next wake closes.
func (p *poll) next() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.changed
}

func (p *poll) wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.changed)
	p.changed = make(chan struct{})
}

// hurry ends the rest of each node that has given no answer that counts since a time.
func (p *poll) hurry(since time.Time) {
	for node, last := range p.all() {
		if last.countsSince(since) {
			continue
		}
		select {
		case p.wanted[node] <- struct{}{}:
		default:
		}
	}
}

// rest waits until a node is to be asked again.
func (p *poll) rest(ctx context.Context, node peer.Peer, most time.Duration) {
	select {
	case <-p.wanted[node]:
	case <-time.After(most):
	case <-ctx.Done():
	}
}

func (a answer) countsSince(since time.Time) bool {
	return a.err == nil && a.Counts && !a.askedAt.Before(since)
}

// isStuck reports a node whose syncs fail. One that is merely slow gets further within hangWait.
func (a answer) isStuck() bool { return a.Unsynced != 0 && a.askedAt.Sub(a.unsyncedSince) > 2*hangWait }
