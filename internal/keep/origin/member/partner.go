package member

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// A node whose partner is away can't go on with the third, so nothing is written. But its log, or the third's, has
// every acknowledged write. So that node's database is current for each key that no unapplied entry touches.

var errNotAlone = errors.New("this node can't show that it has every acknowledged write")

// unapplied is the last reading of the entries at the end of the log. Calls that wait share the next.
type unapplied struct {
	mu      pause.Lock
	began   time.Time
	entries [][]byte
	err     error
}

// Current reports whether, with no majority, the database is known to have every write to the keys
// under some prefixes that was acknowledged before the call. While there is a majority it says no at once.
func (m *Member) Current(ctx context.Context, prefixes ...string) bool {
	asked := time.Now()
	if !m.self.keptApart() {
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

// readUnapplied asks the other node first, whose clock would show a machine that was put back with its seal.
func (m *Member) readUnapplied(ctx context.Context) ([][]byte, error) {
	own := m.self.report()
	live := m.live.Load()
	other := m.self.beside()
	if live == nil || other == "" {
		return nil, errNotAlone
	}
	question := own
	question.Running = own.Links.Stage == admit.Sealed // Without a seal, this node needs the other's log.
	answer, err := m.surveyor.swap(ctx, m.surveyor.named(other), question)
	if err != nil {
		return nil, err
	}
	own.Log, err = live.logEnd()
	if err != nil {
		return nil, err
	}
	v := admit.View{Self: &own, Heard: []*admit.Report{&answer}}
	for _, node := range m.Group.Others() {
		if node.Name != other {
			v.Absent = append(v.Absent, node.Name)
		}
	}
	if !v.HoldsAll() || !m.times.inStep(other) {
		return nil, errNotAlone
	}
	return live.unapplied()
}
