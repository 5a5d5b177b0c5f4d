package replica

import (
	"math"
	"strconv"
	"sync"
)

// queryPurge, in a write, gives the last purge that its sender knew of when the write began.
const queryPurge = "purge"

// Purges tells which writes a purge has overtaken. One goes on after a majority has it, and may reach this node after its sweep.
// Purges are numbered in their order.
type Purges struct {
	mu sync.Mutex
	// last is nil where nothing is purged.
	last     func() int64
	earliest *int64
}

// Follow sets what gives the last purge.
func (p *Purges) Follow(last func() int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = last
}

// Overtook reports whether a write that began before a purge has ended here since the last call.
func (p *Purges) Overtook(purge int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	earliest := p.earliest
	p.earliest = nil
	return earliest != nil && *earliest < purge
}

func (p *Purges) now() int64 {
	p.mu.Lock()
	last := p.last
	p.mu.Unlock()
	if last == nil {
		return math.MaxInt64
	}
	return last()
}

// named reads queryPurge. An earlier release sends none, so its writes begin as they arrive.
func (p *Purges) named(text string) int64 {
	purge, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return p.now()
	}
	return purge
}

// ended notes a write, which may have stored some objects even if it failed.
func (p *Purges) ended(beganAfter int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.earliest == nil || beganAfter < *p.earliest {
		p.earliest = &beganAfter
	}
}
