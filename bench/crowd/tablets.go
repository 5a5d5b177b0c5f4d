package main

import (
	"context"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/tablet"
)

// patience is how long a player waits for its view to open.
const patience = 7500 * time.Millisecond

// A crowd is tablets on cellular, in this process.
type crowd struct {
	config tablet.Config
	// kept is empty if each view has a new tablet.
	kept   []*tablet.Tablet
	atSite *tablet.Tablet

	mu sync.Mutex
	tally
}

// A tally counts the views that have ended since the last sample, whenever they began.
type tally struct {
	waits         []time.Duration
	failed, dials int
}

// A sample has rates a second, and the waits of the views that opened.
type sample struct {
	Offered float64 `json:"offered"`
	Opened  float64 `json:"opened"`
	Failed  float64 `json:"failed"`
	Dials   float64 `json:"dials,omitzero"`
	P50S    float64 `json:"p50_s"`
	P90S    float64 `json:"p90_s"`
	// LateS is how late this process began the latest tenth of the views. Over about 0.5, it is itself short of processor time.
	LateS float64 `json:"late_s,omitzero"`
}

func (t tally) sample(offered int, length time.Duration) sample {
	rate := func(count int) float64 { return round(float64(count) / length.Seconds()) }
	return sample{
		Offered: rate(offered), Opened: rate(len(t.waits)), Failed: rate(t.failed), Dials: rate(t.dials),
		P50S: quantile(t.waits, 0.5), P90S: quantile(t.waits, 0.9),
	}
}

// nowhere is a tablet.Locator that never finds an access point.
type nowhere struct{}

func (nowhere) Locate(ctx context.Context, _ func(context.Context, tablet.Contact)) { <-ctx.Done() }

func newCrowd(ctx context.Context, c *city, kept int) *crowd {
	bundle := must(tablet.LoadBundle(filepath.Join(c.dir, "keys", "bundle.pem")))
	w := &crowd{config: tablet.Config{Bundle: bundle, Locator: nowhere{}, Physics: tablet.DefaultPhysics(), Origins: c.origins}}
	w.atSite = must(tablet.New(tablet.Config{Bundle: bundle, Locator: tablet.Gateway{Address: c.address(voters)}, Physics: tablet.DefaultPhysics()}))
	go w.atSite.Run(ctx) //nolint:errcheck // It gives nil.
	for range kept {
		w.kept = append(w.kept, w.newTablet(ctx))
		must(watch(ctx, w.kept[len(w.kept)-1]))
	}
	return w
}

// newTablet gives one that vanishes, with its connections, when ctx ends.
func (w *crowd) newTablet(life context.Context) *tablet.Tablet {
	config := w.config
	config.Cellular.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if life.Err() != nil {
			return nil, life.Err()
		}
		w.mu.Lock()
		w.dials++
		w.mu.Unlock()
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			context.AfterFunc(life, func() { _ = conn.Close() })
		}
		return conn, err
	}
	t := must(tablet.New(config))
	go t.Run(life) //nolint:errcheck // It gives nil.
	return t
}

// watch opens a view, and gives the time until its first chunk has been verified.
func watch(ctx context.Context, t *tablet.Tablet) (time.Duration, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	view, err := t.Open(ctx, tablet.Start{Title: film})
	if err != nil {
		return 0, err
	}
	defer view.Close()
	_, err = view.Chunk(ctx, 0)
	return time.Since(began), err
}

func (t *tally) add(wait time.Duration, err error) {
	if err != nil {
		t.failed++
	} else {
		t.waits = append(t.waits, wait)
	}
}

func (w *crowd) view(ctx context.Context) {
	ctx, vanish := context.WithCancel(ctx)
	defer vanish()
	var t *tablet.Tablet
	if len(w.kept) > 0 {
		t = w.kept[rand.IntN(len(w.kept))]
	} else {
		t = w.newTablet(ctx)
	}
	wait, err := watch(ctx, t)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(wait, err)
}

// offer begins views at random times, whatever becomes of them.
func (w *crowd) offer(ctx context.Context, perSecond float64, length time.Duration) sample {
	var late []time.Duration
	for due, end := time.Now(), time.Now().Add(length); due.Before(end) && ctx.Err() == nil; {
		pause.For(ctx, time.Until(due))
		late = append(late, time.Since(due))
		go w.view(ctx)
		due = due.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.sample(len(late), length)
	w.tally, s.LateS = tally{}, quantile(late, 0.9)
	return s
}

// throughSite has a tablet with no cellular open one view after another.
func (w *crowd) throughSite(ctx context.Context, length time.Duration) sample {
	var t tally
	for began := time.Now(); time.Since(began) < length && pause.For(ctx, 500*time.Millisecond); {
		t.add(watch(ctx, w.atSite))
	}
	return t.sample(len(t.waits)+t.failed, length)
}
