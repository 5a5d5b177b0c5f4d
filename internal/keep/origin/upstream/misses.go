package upstream

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// queueWait is how long a fetch may wait to begin, or be shed by the voting nodes, before its callers are refused.
	queueWait = 10 * time.Second
	// fetchWait ends a fetch that only trickles.
	fetchWait = 2 * time.Minute
	// shedPause is the least wait before voting nodes that shed a fetch are asked again.
	shedPause = 250 * time.Millisecond
	// tellEvery is how often a caller may be told to wait on, and stillAfter how long after the voting nodes were last heard.
	tellEvery, stillAfter = 250 * time.Millisecond, time.Second
)

// Misses fetches each object once, for all who ask while it is on its way. While the voting nodes are heard from, it
// tells those callers to wait on: each who left would ask a voting node for the same bytes, and for its next hits too.
type Misses struct {
	turns *semaphore.Weighted
	shed  func()
	pulse pulse

	mu      sync.Mutex
	fetches map[string]*fetch
}

type fetch struct {
	// callers is guarded by the lock of Misses. When the last has left, abandon takes the fetch out of the queue.
	callers int
	abandon context.CancelFunc
	isBegun bool
	pulse   pulse

	// data and err are set before done is closed.
	done chan struct{}
	data []byte
	err  error
}

// NewMisses has so many fetches under way at once. It calls shed for each that it gives up for overload.
func NewMisses(atOnce int, shed func()) *Misses {
	return &Misses{turns: semaphore.NewWeighted(int64(atOnce)), shed: shed, fetches: map[string]*fetch{}}
}

// Await gives what get does, in bytes that must not be changed. isJoined says that it was another caller's get.
// One that has begun goes on when its callers have left, since the next will want it.
func (m *Misses) Await(ctx context.Context, key string, get func(context.Context) ([]byte, error)) (data []byte, isJoined bool, err error) {
	f, isJoined := m.join(key, get) //nolint:contextcheck // It outlasts the caller.
	defer m.leave(key, f)
	tell := time.NewTicker(tellEvery)
	defer tell.Stop()
	for {
		select {
		case <-f.done:
			return f.data, isJoined, f.err
		case <-ctx.Done():
			return nil, isJoined, ctx.Err()
		case <-tell.C:
			if cmp.Or(f.pulse.last.Load(), m.pulse.last.Load()).isRecent() { // Until its own bytes come, it is behind others'.
				wire.Progress(ctx)
			}
		}
	}
}

func (m *Misses) join(key string, get func(context.Context) ([]byte, error)) (f *fetch, isJoined bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, isJoined = m.fetches[key]
	if !isJoined {
		wanted, abandon := context.WithTimeout(context.Background(), queueWait)
		f = &fetch{abandon: abandon, done: make(chan struct{})}
		m.fetches[key] = f
		go func() {
			f.data, f.err = m.inTurn(wanted, f, get)
			m.mu.Lock()
			defer m.mu.Unlock()
			m.forget(key, f)
			close(f.done)
		}()
	}
	f.callers++
	return f, isJoined
}

func (m *Misses) leave(key string, f *fetch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f.callers--
	if f.callers == 0 && !f.isBegun {
		m.forget(key, f)
	}
}

// forget needs the lock.
func (m *Misses) forget(key string, f *fetch) {
	f.abandon()
	if m.fetches[key] == f {
		delete(m.fetches, key)
	}
}

// inTurn calls get, and again while it is shed and still wanted.
func (m *Misses) inTurn(wanted context.Context, f *fetch, get func(context.Context) ([]byte, error)) ([]byte, error) {
	if m.turns.Acquire(wanted, 1) != nil {
		m.shed()
		return nil, wire.ErrOverloaded
	}
	defer m.turns.Release(1)
	m.mu.Lock()
	f.isBegun = true
	m.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.WithValue(context.WithoutCancel(wanted), fetchKey{}, f), fetchWait)
	defer cancel()
	for {
		data, err := get(ctx)
		if !wire.Overloaded(err) {
			return data, err
		}
		m.pulse.beat()
		if !pause.For(wanted, shedPause+rand.N(shedPause)) {
			m.shed()
			return nil, err
		}
	}
}

type fetchKey struct{}

// watcher takes the bytes of an object as they come, in a context that may be a fetch's.
func (m *Misses) watcher(ctx context.Context) io.Writer {
	f, isFetch := ctx.Value(fetchKey{}).(*fetch)
	if !isFetch {
		return &m.pulse
	}
	return io.MultiWriter(&m.pulse, &f.pulse)
}

// A pulse knows when the voting nodes were last heard from.
type pulse struct{ last atomic.Pointer[beat] }

type beat struct{ at time.Time }

func (p *pulse) beat() { p.last.Store(&beat{at: time.Now()}) }

func (p *pulse) Write(part []byte) (int, error) {
	p.beat()
	return len(part), nil
}

func (b *beat) isRecent() bool { return b != nil && time.Since(b.at) < stillAfter }
