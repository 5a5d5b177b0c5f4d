// Package shape gives loopback connections the rates, round trips and outages of a scenario's
// links. It needs no root, and knows nothing of the pacing that the daemons do themselves.
//
// A drill scales chunks down, and the rates with them. Everything else keeps its real size, so it
// is charged at the same scale. TLS hides which bytes are which, so shaping has two layers: every
// byte of a connection is charged at the scale, and the body of a chunk pays the rest on top.
package shape

import (
	"context"
	"math"
	"sync"
	"time"
)

// realChunkBytes is the size of the chunks that a scenario's may be scaled down from.
const realChunkBytes = 3e6

// Unlimited is the rate of a pipe that holds nothing back.
const Unlimited = math.MaxFloat32

// Scale is the size of a scenario's chunks, in bytes.
type Scale int64

// control gives what one byte of a connection is charged.
func (s Scale) control() float64 { return min(1, float64(s)/realChunkBytes) }

// piece is the most of a chunk that moves at once. A pipe saves up as much again, which makes the
// quarter of a chunk that a shaper may burst.
func (s Scale) piece() int { return int(min(max(s/8, 1), 64<<10)) }

// Pipe is the capacity of one direction of a link. Those who share it take turns, piece by piece.
type Pipe struct {
	scale Scale
	// Control bytes queue only behind each other. At the real scale they would wait for a packet,
	// and a piece of a small chunk is many packets' time. They still use up the chunks' tokens.
	control, chunks bucket
}

// NewPipe returns a pipe that carries bytesPerSecond, which must be above 0.
func NewPipe(scale Scale, bytesPerSecond float64) *Pipe {
	p := &Pipe{scale: scale}
	p.chunks.burst = float64(scale.piece())
	p.control.burst = p.chunks.burst
	p.SetRate(bytesPerSecond)
	return p
}

// SetRate changes the pipe's rate, which must be above 0. Link.Silence stops a link.
func (p *Pipe) SetRate(bytesPerSecond float64) {
	p.control.setRate(bytesPerSecond)
	p.chunks.setRate(bytesPerSecond)
}

// chargeControl takes n bytes of a connection, and gives how long they have to wait.
func chargeControl(pipes []*Pipe, n int) (wait time.Duration) {
	for _, p := range pipes {
		cost := float64(n) * p.scale.control()
		p.chunks.take(cost)
		wait = max(wait, p.control.take(cost))
	}
	return wait
}

// passChunk waits until n bytes of a chunk have crossed all the pipes.
func passChunk(ctx context.Context, pipes []*Pipe, n int) error {
	var wait time.Duration
	cost := func(p *Pipe) float64 { return float64(n) * (1 - p.scale.control()) }
	for _, p := range pipes {
		if cost(p) > 0 {
			wait = max(wait, p.chunks.take(cost(p)))
		}
	}
	err := sleep(ctx, wait)
	if err != nil {
		for _, p := range pipes {
			p.chunks.take(-cost(p))
		}
	}
	return err
}

// A bucket hands out tokens on credit, in order. x/time/rate counts only whole tokens, and a
// control byte costs a small part of one.
type bucket struct {
	mu                  sync.Mutex
	rate, burst, tokens float64
	at                  time.Time
}

func (b *bucket) refill() {
	now := time.Now()
	b.tokens, b.at = min(b.burst, b.tokens+now.Sub(b.at).Seconds()*b.rate), now
}

func (b *bucket) setRate(rate float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rate = rate
}

// take gives the time until the tokens are paid for.
func (b *bucket) take(tokens float64) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refill()
	b.tokens -= tokens
	return time.Duration(max(0, -b.tokens/b.rate) * float64(time.Second))
}

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return context.Cause(ctx)
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return context.Cause(ctx)
}
