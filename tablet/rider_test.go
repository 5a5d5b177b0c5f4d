package tablet

import (
	"bytes"
	"context"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/publish"
)

// rider is a tablet that a test moves by hand, with all that it reports.
type rider struct {
	*engine
	whole
	w     *world
	moves chan *Contact
	// halt returns once the tablet has stopped.
	halt func()

	// The tablet's lock guards these.
	transfers []Transfer
	verdicts  []time.Duration
	joins     []int32

	// disk writes the tablet's small files, some of them outside that lock.
	disk atomic.Pointer[writeFile]

	// Not every event is noted under that lock.
	eventsMu sync.Mutex
	events   []history.Event
}

type writeFile func(path string, b []byte, mode fs.FileMode) error

func (r *rider) replaceWrite(write writeFile) { r.disk.Store(&write) }

// readOnlyWhile fails the writes of small files for as long as a flag is set.
func (r *rider) readOnlyWhile(unwritable *atomic.Bool) {
	write := *r.disk.Load()
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if unwritable.Load() {
			return syscall.EROFS
		}
		return write(path, b, mode)
	})
}

func (r *rider) keepEvent(e history.Event) {
	r.eventsMu.Lock()
	defer r.eventsMu.Unlock()
	r.events = append(r.events, e)
}

func (r *rider) eventsSoFar() []history.Event {
	r.eventsMu.Lock()
	defer r.eventsMu.Unlock()
	return r.events
}

func withCellular(w *world) func(*Config) { return func(c *Config) { c.Origins = []string{w.origin} } }

func withRoom(chunks float64) func(*Config) {
	return func(c *Config) { c.Physics.TabletGB = chunks * chunkBytes / 1e9 }
}

func (w *world) rider(options ...func(*Config)) *rider {
	r := &rider{w: w, moves: make(chan *Contact)}
	cfg := Config{
		Bundle: w.authority.Bundle, Locator: r, Physics: DefaultPhysics(),
		History: r.keepEvent,
		Observer: Observer{
			Transfer: func(t Transfer) { r.transfers = append(r.transfers, t) },
			Verdict:  func(d time.Duration) { r.verdicts = append(r.verdicts, d) },
			Joined:   func(ap int32) { r.joins = append(r.joins, ap) },
		},
	}
	cfg.Physics.ChunkBytes = chunkBytes
	for _, option := range options {
		option(&cfg)
	}
	var err error
	r.Tablet, err = New(cfg)
	require.NoError(w, err)
	r.engine = r.Tablet.engine
	r.replaceWrite(r.spool.WriteFile)
	r.spool.WriteFile = func(path string, b []byte, mode fs.FileMode) error { return (*r.disk.Load())(path, b, mode) }
	ctx, cancel := context.WithCancel(w.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- r.Run(ctx) }()
	r.halt = sync.OnceFunc(func() {
		cancel()
		require.NoError(w, <-stopped)
	})
	w.Cleanup(r.halt)
	return r
}

// Locate implements Locator.
func (r *rider) Locate(ctx context.Context, visit func(context.Context, Contact)) {
	for at := (*Contact)(nil); ctx.Err() == nil; {
		inRange, leave := context.WithCancel(ctx)
		var visiting sync.WaitGroup
		if at != nil {
			c := *at
			visiting.Go(func() { visit(inRange, c) })
		}
		select {
		case at = <-r.moves:
		case <-ctx.Done():
		}
		leave()
		visiting.Wait()
	}
}

// goTo moves the tablet to an access point, or out of range.
func (r *rider) goTo(a *fakeAP) *rider { return r.move(a.contact()) }

// goToSite moves the tablet to an access point that behaves, which in a town is a real one.
func (r *rider) goToSite() *rider {
	if r.w.town == nil {
		return r.goTo(r.w.ap(&fakeAP{}))
	}
	return r.move(r.w.realSite())
}

func (r *rider) move(to *Contact) *rider {
	r.moves <- to
	r.until(func() bool { return to == nil && r.radio == nil || to != nil && r.radio != nil && r.radio.ap == to.AP })
	return r
}

// locked runs f under the tablet's lock.
func (r *rider) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rider) until(condition func() bool) {
	r.w.Helper()
	require.Eventually(r.w, func() (met bool) {
		r.locked(func() { met = condition() })
		return met
	}, longEnough, 5*time.Millisecond)
}

func (r *rider) limit() context.Context {
	ctx, cancel := context.WithTimeout(r.w.Context(), longEnough)
	r.w.Cleanup(cancel)
	return ctx
}

func (r *rider) watch(first int32) *View {
	r.w.Helper()
	v, err := r.Open(r.limit(), Start{Title: "film", First: first})
	require.NoError(r.w, err)
	return v
}

// play checks that chunks from up to to are those of p.
func (r *rider) play(v *View, p *publish.Package, from, to int32) {
	r.w.Helper()
	for i := from; i < to; i++ {
		got, err := v.Chunk(r.limit(), i)
		require.NoError(r.w, err)
		want, err := p.Chunk(0, int(i))
		require.NoError(r.w, err)
		require.True(r.w, bytes.Equal(want, got), "chunk %d", i)
	}
}

// brought adds up the reported bytes by source, and by access point.
func (r *rider) brought() (bySource map[Source]int64, byAP map[int32]int64) {
	bySource, byAP = map[Source]int64{}, map[int32]int64{}
	r.locked(func() {
		for _, t := range r.transfers {
			bySource[t.Source] += t.Bytes
			byAP[t.AP] += t.Bytes
		}
	})
	return bySource, byAP
}
