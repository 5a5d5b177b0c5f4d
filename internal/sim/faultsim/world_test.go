package faultsim

import (
	"container/heap"
	"fmt"
	"hash/maphash"
	"math/rand/v2"

	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/sim/check"
)

// world is virtual time, the network and everything on it.
type world struct {
	// inSteps has releases go out as those of a large catalogue do.
	inSteps bool
	// reserve is as in plan.Input.
	reserve float64

	// planSeconds is added to the time of each new plan but the first.
	planSeconds float64
	*rand.Rand
	now    float64
	timers timers
	serial int

	weather weather
	// blocked has the one-way cuts between hosts.
	blocked map[[2]*host]bool

	// grace and deadline, if set, are the settings of the leaders that are elected from now on.
	grace, deadline float64

	registry registry
	nodes    []*node
	aps      []*accessPoint
	tablets  []*tablet

	checker *check.Checker
	// fingerprint sums up the history, to show that a seed replays.
	fingerprint uint64
	trace       func(format string, args ...any)
	failure     error
	counts      map[string]int
}

// weather is what the network does to each message.
type weather struct{ lose, repeat, delay float64 }

// host is a machine with a process on it.
type host struct {
	name string
	up   bool
	// life counts its starts. What was begun in an earlier life is void.
	life        int
	pausedUntil float64
	// Its clock reads offset + rate * now.
	offset, rate float64
}

func (w *world) newHost(format string, index int) host {
	return host{name: fmt.Sprintf(format, index), offset: 1e9 + w.between(-30, 30), rate: w.between(0.98, 1.02)}
}

func (w *world) clock(h *host) float64 { return h.offset + h.rate*w.now }

func (w *world) between(low, high float64) float64 { return low + w.Float64()*(high-low) }

func (w *world) chance(p float64) bool { return w.Float64() < p }

func pick[T any](w *world, from []T) T { return from[w.IntN(len(from))] }

func (w *world) after(seconds float64, do func()) {
	w.serial++
	heap.Push(&w.timers, timer{w.now + seconds, w.serial, do})
}

// on runs do in the host's present life, after any pause.
func (w *world) on(h *host, seconds float64, do func()) {
	life := h.life
	w.after(seconds, func() {
		switch {
		case !h.up || h.life != life:
		case w.now < h.pausedUntil:
			w.on(h, h.pausedUntil-w.now+1e-9, do)
		default:
			do()
		}
	})
}

func (w *world) every(h *host, seconds float64, do func()) {
	w.on(h, seconds, func() {
		w.every(h, seconds, do)
		do()
	})
}

// send delivers a message no, one or two times, in any order, to whichever life the host is in then.
func (w *world) send(from, to *host, deliver func()) {
	copies := 1
	if w.blocked[[2]*host{from, to}] || w.chance(w.weather.lose) {
		copies = 0
	} else if w.chance(w.weather.repeat) {
		copies = 2
	}
	for range copies {
		w.after(w.latency(), func() { w.on(to, 0, deliver) })
	}
}

func (w *world) latency() float64 {
	if w.chance(w.weather.delay) {
		return w.ExpFloat64() * 5
	}
	return w.between(0.005, 0.05)
}

var fingerprintSeed = maphash.MakeSeed()

func (w *world) record(e history.Event) {
	e.At = w.now
	w.counts[string(e.Kind)]++
	w.fingerprint = maphash.Comparable(fingerprintSeed, [...]any{w.fingerprint, e.At, e.Kind, e.AP, e.Track, e.Digest})
	w.must(w.checker.Add(e))
}

// note counts something that happened, and traces it.
func (w *world) note(what string, details ...any) {
	w.counts[what]++
	if w.trace != nil {
		w.trace("%8.2f %s %v", w.now, what, details)
	}
}

func (w *world) must(err error) {
	if err != nil && w.failure == nil {
		w.failure = fmt.Errorf("at %.2f: %w", w.now, err)
	}
}

func (w *world) runUntil(end float64) {
	for len(w.timers) > 0 && w.timers[0].at <= end && w.failure == nil {
		t := heap.Pop(&w.timers).(timer)
		w.now = t.at
		t.do()
	}
	w.now = end
}

type timer struct {
	at     float64
	serial int
	do     func()
}

type timers []timer

func (h timers) Len() int { return len(h) }
func (h timers) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}
func (h timers) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *timers) Push(t any)   { *h = append(*h, t.(timer)) }
func (h *timers) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
