package member

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/origin/member/admit"
	"velmora.example/roadside.git/internal/origin/peer"
)

// A node whose partner is away can't go on with the third, so nothing is written. But its log has every
// acknowledged write. So its database is current for each key that no unapplied entry touches.

var errNotAlone = errors.New("this node can't show that it has every acknowledged write")

// unapplied is the last reading of the entries at the end of the log. Calls that wait share the next.
type unapplied struct {
	mu      sync.Mutex
	began   time.Time
	entries [][]byte
	err     error
}

// Current reports whether, with no majority, the database is known to have every write to the keys
// under some prefixes that was acknowledged before the call. While there is a majority it says no at once.
func (m *Member) Current(ctx context.Context, prefixes ...string) bool {
	asked := time.Now()
	if !m.lacksPartner() {
		return false
	}
	last := &m.unapplied
	last.mu.Lock()
	defer last.mu.Unlock()
	if !last.began.After(asked) {
		last.began = time.Now()
		last.entries, last.err = m.readUnapplied(context.WithoutCancel(ctx))
	}
	// A request has its keys as they are, so a write that names none of these bytes changes no such key.
	touches := func(entry []byte) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return bytes.Contains(entry, []byte(prefix)) })
	}
	return last.err == nil && !slices.ContainsFunc(last.entries, touches)
}

func (m *Member) lacksPartner() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.status.links.Stage == admit.Sealed && !m.status.quorum
}

// readUnapplied asks the third node first, whose clock would show a machine that was put back with its seal.
func (m *Member) readUnapplied(ctx context.Context) ([][]byte, error) {
	own := m.report()
	live := m.live.Load()
	others := m.Group.Others()
	third := slices.IndexFunc(others, func(node peer.Peer) bool { return own.Links.ShutsOut(node.Name) })
	if live == nil || third < 0 {
		return nil, errNotAlone
	}
	answer, err := m.swap(ctx, others[third], own)
	if err != nil {
		return nil, err
	}
	v := admit.View{Self: &own, Heard: []*admit.Report{&answer}, Absent: []string{own.Links.Partner}}
	if !v.HoldsAll() || !m.times.inStep(answer.Name) {
		return nil, errNotAlone
	}
	return live.unapplied()
}
