package member

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// A machine that is put back to a snapshot with its memory has forgotten writes, and never restarts.
// But its steady clock has lost the time since the snapshot, which any node that stayed running can
// show. Raft's streams end after 5 s of silence. So nodes compare clocks before each new one, and before
// each message that comes without one. A node that has lost time stops etcd, and starts as after a
// restart. A process that is only paused loses no time.
const (
	// slip is the time that a clock may lose at once. It covers a leap second, and a live migration.
	slip = 1500 * time.Millisecond
	// drift is one part in this many: NTP may slew each of two clocks by 500 in a million.
	drift = 1000
)

var errLostTime = errors.New("a machine's clock has lost time, so it may have been put back to a snapshot")

// Clocks is a reading of a machine's two clocks. Uptime can't be set, and stands still with the machine.
type Clocks struct {
	Wall   time.Time
	Uptime time.Duration
	// Generation, where the hypervisor gives one, changes when the machine is put back.
	Generation string
}

// MachineClocks gives a reader of this machine's clocks.
func MachineClocks() func() Clocks {
	began := time.Now()
	return func() Clocks {
		now := time.Now()
		return Clocks{Wall: now.Round(0), Uptime: now.Sub(began)}
	}
}

// WithGeneration adds the contents of a file to each reading. A read that fails changes nothing, since a new
// generation stops the node. That narrows the time in which a restored machine votes, where no clock shows it. It is off
// by default, since hypervisors have no common file: see journal/origin-rollback.md.
func WithGeneration(read func() Clocks, path string) (func() Clocks, error) {
	last, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	return func() Clocks {
		mu.Lock()
		defer mu.Unlock()
		text, err := os.ReadFile(path)
		if err == nil {
			last = text
		}
		now := read()
		now.Generation = string(last)
		return now
	}, nil
}

// clockWatch compares this node's steady clock with its wall clock, and with the other nodes' steady clocks.
type clockWatch struct {
	read func() Clocks

	mu   sync.Mutex
	life string
	last Clocks
	// lost is set once this life is known to have lost time.
	lost  bool
	peers map[string]comparison
}

// comparison is what a node knows of another's clock.
type comparison struct {
	life string
	// The other's clock read theirs while this one's was between asked and answered.
	theirs, asked, answered time.Duration
	lagging                 bool
}

func newClockWatch(read func() Clocks) *clockWatch {
	if read == nil {
		read = MachineClocks()
	}
	return &clockWatch{read: read, life: rand.Text(), last: read(), peers: map[string]comparison{}}
}

// startAfresh begins a new life if this one has lost time. Call it only while etcd is stopped.
func (t *clockWatch) startAfresh() {
	if !t.lostTime() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.life = rand.Text()
	t.lost = false
	clear(t.peers) // They would show the same loss again.
}

// lostTime reports whether a peer or the hypervisor has said so, or the wall clock has been set forward to make up for it.
func (t *clockWatch) lostTime() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.read()
	if now.Generation != t.last.Generation || fellBehind(now.Uptime-t.last.Uptime, now.Wall.Sub(t.last.Wall)) {
		t.lost = true
	}
	t.last = now
	return t.lost
}

// fellBehind reports whether a clock has lost time, given how far it went while another went at least so far.
func fellBehind(went, other time.Duration) bool { return went < other-slip-other/drift }

func (t *clockWatch) describe(own *admit.Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own.Life = t.life
	own.Uptime = t.read().Uptime
	for _, other := range t.peers {
		if other.lagging {
			own.Lagging = append(own.Lagging, other.life)
		}
	}
}

// hear takes a peer's answer to a question that was asked at the given uptime.
func (t *clockWatch) hear(answer admit.Report, asked time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(answer.Lagging, t.life) {
		t.lost = true
	}
	before, met := t.peers[answer.Name]
	now := comparison{life: answer.Life, theirs: answer.Uptime, asked: asked, answered: t.read().Uptime}
	if met && now.life != "" && now.life == before.life {
		went := now.theirs - before.theirs
		now.lagging = before.lagging || fellBehind(went, asked-before.answered)
		t.lost = t.lost || fellBehind(now.answered-before.asked, went)
	}
	t.peers[answer.Name] = now
}

// inStep reports whether neither this node nor a peer had lost time when they last compared clocks.
func (t *clockWatch) inStep(name string) bool {
	lost := t.lostTime()
	t.mu.Lock()
	defer t.mu.Unlock()
	other, met := t.peers[name]
	return met && !other.lagging && !lost
}

// watchClocks stops etcd once this node has lost time.
func (m *Member) watchClocks(ctx context.Context, stop context.CancelCauseFunc) {
	for len(m.Group.All) > 1 && pause.For(ctx, lookEvery) {
		if m.times.lostTime() {
			stop(errLostTime)
		}
	}
}
