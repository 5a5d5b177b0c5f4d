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
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/scenario"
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

const (
	// longestPiece, in seconds, cuts pieces further on a slow link, where whole ones would look like
	// silence. It is what a piece takes on the reference backhaul.
	longestPiece = 0.16
	// A radio changes hands within airTurn seconds. It saves up airSlack, which covers a late timer.
	airTurn, airSlack = 0.04, 0.02
	// weakest is the share of its rate below which a link carries no chunks, and control bytes as at that share.
	weakest = 1e-3
)

// Pipe is the capacity of one direction of a link. Those who share it take turns, piece by piece.
type Pipe struct {
	scale Scale
	// Control bytes queue only behind each other. At the real scale they would wait for a packet,
	// and a piece of a small chunk is many packets' time. They still use up the chunks' tokens.
	control, chunks *bucket
	// turn is the most seconds that one piece takes.
	turn   float64
	signal Signal
}

// A Signal gives the share of its rate that a link has now.
type Signal func() float64

// NewPipe returns a pipe of bytesPerSecond, which must be above 0. Packets' headers take their part of that.
func NewPipe(scale Scale, bytesPerSecond float64) *Pipe {
	return newPipe(scale, bytesPerSecond, longestPiece, longestPiece)
}

// NewRadio returns a pipe for a radio, which passes short pieces and saves up almost nothing.
func NewRadio(scale Scale, bytesPerSecond float64) *Pipe {
	return newPipe(scale, bytesPerSecond, airTurn, airSlack)
}

// NewModem returns a pipe for a cellular link. It has one user, so its pieces can be long.
func NewModem(scale Scale, bytesPerSecond float64) *Pipe {
	return newPipe(scale, bytesPerSecond, longestPiece, airSlack)
}

func newPipe(scale Scale, bytesPerSecond, turn, slack float64) *Pipe {
	newBucket := func() *bucket { return &bucket{slack: slack, most: float64(scale.piece()), at: time.Now()} }
	p := &Pipe{scale: scale, control: newBucket(), chunks: newBucket(), turn: turn, signal: func() float64 { return 1 }}
	p.SetRate(bytesPerSecond)
	return p
}

// At gives the pipe as one user with a signal finds it. Users share its time, not its bytes.
func (p *Pipe) At(signal Signal) *Pipe {
	faded := *p
	faded.signal = signal
	return &faded
}

// SetRate changes the pipe's rate, which must be above 0. Link.Silence stops a link.
func (p *Pipe) SetRate(bytesPerSecond float64) {
	p.control.setRate(bytesPerSecond * scenario.Payload)
	p.chunks.setRate(bytesPerSecond * scenario.Payload)
}

// cost gives the tokens for some bytes, which are more the weaker the signal.
func (p *Pipe) cost(bytes float64) float64 { return bytes / max(p.signal(), weakest) }

// pieceFor gives the most bytes of a chunk that cross all the pipes at once.
func pieceFor(scale Scale, pipes []*Pipe) int {
	piece := float64(scale.piece())
	for _, p := range pipes {
		piece = min(piece, p.chunks.currentRate()*p.signal()*p.turn)
	}
	return max(int(piece), 1)
}

// chargeControl takes n bytes of a connection, and gives how long they have to wait.
func chargeControl(pipes []*Pipe, n int) (wait time.Duration) {
	for _, p := range pipes {
		cost := p.cost(float64(n) * p.scale.control())
		p.chunks.take(cost)
		wait = max(wait, p.control.take(cost))
	}
	return wait
}

func awaitSignal(ctx context.Context, pipes []*Pipe) error {
	for slices.ContainsFunc(pipes, func(p *Pipe) bool { return p.signal() < weakest }) {
		if err := sleep(ctx, longestPiece*1000*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// book takes a turn at all the pipes for bytes of a chunk. It gives how long they have to wait, and what each pipe has charged.
func book(pipes []*Pipe, bytes float64) (wait time.Duration, costs []float64) {
	costs = make([]float64, len(pipes))
	for i, p := range pipes {
		costs[i] = p.cost(bytes)
		wait = max(wait, p.chunks.take(costs[i]))
	}
	return wait, costs
}

// passChunk waits until bytes of a chunk have crossed all the pipes.
func passChunk(ctx context.Context, pipes []*Pipe, bytes float64) error {
	err := awaitSignal(ctx, pipes)
	if err != nil {
		return err
	}
	wait, costs := book(pipes, bytes)
	err = sleep(ctx, wait)
	if err != nil {
		for i, p := range pipes {
			p.chunks.take(-costs[i])
		}
	}
	return err
}

// A bucket hands out tokens on credit, in order. x/time/rate counts only whole tokens, and a
// control byte costs a small part of one.
type bucket struct {
	// It saves up slack seconds of its rate, and never more than most.
	slack, most float64

	mu           sync.Mutex
	rate, tokens float64
	at           time.Time
}

func (b *bucket) refill() {
	now := time.Now()
	b.tokens, b.at = min(b.most, b.slack*b.rate, b.tokens+now.Sub(b.at).Seconds()*b.rate), now
}

func (b *bucket) setRate(rate float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refill()
	b.rate = rate
}

func (b *bucket) currentRate() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rate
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
