package link

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
)

// A model is a path with one queue, whose TCP holds nothing back.
type model struct {
	rate float64
	// The round trip is trip and up to jitter more, anew each 50 ms. No packet overtakes another.
	trip, jitter float64
	// mu guards these, which flows share.
	mu         sync.Mutex
	free, last time.Time
}

// A flow is one window's packets on a model.
type flow struct {
	*model
	window
	packets []packet
	// mean is the kernel's round trip, and least its shortest.
	mean, least float64
}

type packet struct{ sent, acknowledged time.Time }

func (m *model) flow() *flow { return &flow{model: m, window: newWindow(), least: m.trip} }

func (f *flow) send(bytes int) (queue float64) {
	m, now := f.model, time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for range bytes / usualPacket {
		if m.free.Before(now) {
			m.free = now
		}
		m.free = m.free.Add(pause.Seconds(usualPacket / m.rate))
		wander := rand.New(rand.NewPCG(uint64(m.free.UnixMilli()/50), 1)).Float64()
		if due := m.free.Add(pause.Seconds(m.trip + m.jitter*wander)); due.After(m.last) {
			m.last = due
		}
		f.packets = append(f.packets, packet{now, m.last})
	}
	f.wrote(now, bytes/usualPacket*usualPacket)
	return m.free.Sub(now).Seconds()
}

func (f *flow) look() {
	now := time.Now()
	for ; len(f.packets) > 0 && !f.packets[0].acknowledged.After(now); f.packets = f.packets[1:] {
		trip := f.packets[0].acknowledged.Sub(f.packets[0].sent).Seconds()
		if f.mean == 0 {
			f.mean = trip
		}
		f.mean += (trip - f.mean) / 16 // Every other packet is acknowledged.
	}
	flight := len(f.packets) * usualPacket
	f.see(now, sight{inFlight: flight, overdue: flight, allowed: largestWindow, trip: f.mean, leastTrip: f.least, longestLeast: f.least, lanes: 1})
}

// run gives the share of the path that the flow has had, and the longest queue that it met.
func (f *flow) run(d time.Duration) (share, longest float64) {
	before := f.arrived
	for began := time.Now(); time.Since(began) < d; {
		if f.lookIsDue(time.Now()) {
			f.look()
		}
		room, wait := f.room(time.Now())
		if room > 0 {
			longest = max(longest, f.send(min(room, 64<<10)))
		}
		time.Sleep(wait)
	}
	return float64(f.arrived-before) / f.model.rate / d.Seconds(), longest
}

func TestAWindowFillsItsPathAndKeepsTheQueueShortAsTheRateChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		path := &model{trip: 0.01}
		f := path.flow()
		for _, path.rate = range []float64{1e6, 4e7, 4e6, 3e5} {
			f.run(time.Second)
			share, queue := f.run(time.Second)
			require.InDelta(t, 1, share, 0.05, "at %v bytes a second", path.rate)
			require.Less(t, queue, 0.08, "at %v bytes a second", path.rate)
		}
	})
}

func TestAWindowFollowsARoundTripThatRisesAndFalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		path := &model{rate: 1e7, trip: 0.002}
		f := path.flow()
		for _, path.trip = range []float64{0.002, 0.1, 0.01, 0.035, 0.06, 0.25, 0.02} {
			f.run(10 * time.Second)
			share, queue := f.run(10 * time.Second)
			require.Greater(t, share, 0.9, "at %v s", path.trip)
			require.Less(t, queue, 0.08+path.trip, "at %v s", path.trip)
		}
	})
}

func TestAWindowCoversJitter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := (&model{rate: 1e7, trip: 0.01, jitter: 0.08}).flow()
		f.run(2 * time.Second)
		share, _ := f.run(20 * time.Second)
		require.Greater(t, share, 0.85)
	})
}

func TestWindowsThatShareAQueueDoNotTakeEachOtherForThePath(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const flows = 4
		path, results := &model{rate: 1e7, trip: 0.01}, make(chan [2]float64)
		for i := range flows {
			go func() {
				time.Sleep(time.Duration(i)*3*time.Second + time.Duration(i))
				f := path.flow()
				f.run(time.Duration(30-3*i) * time.Second)
				share, queue := f.run(30 * time.Second)
				results <- [2]float64{share, queue}
			}()
		}
		total := 0.0
		for range flows {
			r := <-results
			assert.Greater(t, r[0], 0.25/flows, "none starves")
			assert.Less(t, r[1], 0.3, "the longest queue, which would otherwise grow without end")
			total += r[0]
		}
		require.Greater(t, total, 0.9)
	})
}

func TestAWriterThatWasSlowIsNotKeptSo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := (&model{rate: 1e7, trip: 0.03}).flow()
		for range 600 {
			f.send(usualPacket)
			time.Sleep(100 * time.Millisecond)
			f.look()
		}
		share, _ := f.run(time.Second)
		require.Greater(t, share, 0.7)
	})
}

// A verdict is given up after 0.9 s.
func TestAWindowOnACrawlingPathDoesNotTakeItsFewPacketsForALongRoundTrip(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{5e4, 1.2e5, 2.5e5} {
		for _, expected := range []float64{0.5, 4, 16} {
			synctest.Test(t, func(t *testing.T) {
				f := (&model{rate: rate, trip: 0.01}).flow()
				f.restart(expected * rate)
				_, first := f.run(2 * time.Second)
				share, later := f.run(30 * time.Second)
				assert.Less(t, first, 0.1+1.6*max(leastFirst, expected*rate*firstTime)/rate, "%v times %v", expected, rate)
				assert.Less(t, later, 0.05+1.6*leastWindow/rate, "%v times %v", expected, rate)
				assert.Greater(t, share, 0.9)
			})
		}
	}
}
