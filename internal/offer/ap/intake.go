package ap

import (
	"context"
	"io"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/base/tally"
)

// backhaulPieceTime is the seconds of the link that move at once. Each piece costs a wake-up.
const backhaulPieceTime = 0.015

func backhaulPiece(rate float64) int64 {
	return max(pieceFor(rate), int64(min(rate*backhaulPieceTime, largestPiece)))
}

// An intake reads a body within a budget, a piece at a time.
type intake struct {
	ctx    context.Context //nolint:containedctx // Read takes none.
	budget *budget
	stands func() standing
	// longestPause, unless it is 0, is how long it may go without a grant.
	longestPause time.Duration
	// took, unless it is nil, hears of each piece.
	took func(bytes int)

	// The transport sets conn from its own goroutine, which can outlive a request that was given up.
	conn atomic.Pointer[link.Conn]

	body  io.Reader
	piece int64
	leave func()
	tally tally.Tally
}

func (b *backhaul) fillIntake(ctx context.Context) *intake {
	return &intake{ctx: ctx, budget: b.fills, stands: alwaysRunning}
}

// follow gives the context for a request whose answer is to be taken in.
func (in *intake) follow(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		in.conn.Store(link.Under(info.Conn))
		in.holdSender()
		in.onSocket(func(fd int) { in.budget.path.connected(stateOf(fd).leastTrip, !info.Reused && !info.WasIdle) })
	}})
}

// begin takes the answer, from a source that gives at most so many bytes a second. The caller must then call end.
func (in *intake) begin(body io.Reader, source int32, rate float64) {
	in.body, in.piece, in.leave = body, backhaulPiece(rate), in.budget.join(source)
}

func (in *intake) end() {
	if in.leave != nil {
		in.leave()
	}
	in.allowAhead(0) // The connection may be kept for another request.
}

func (in *intake) onSocket(use func(fd int)) {
	if conn := in.conn.Load(); conn != nil {
		link.OnSocket(conn, use)
	}
}

func (in *intake) holdSender() { in.allowAhead(in.budget.ahead(in.stands())) }

func (in *intake) allowAhead(bytes int) {
	if conn := in.conn.Load(); conn != nil {
		conn.ReadAhead(bytes)
	}
}

// quiet gives the time since a packet last came, whether or not it can be read yet. It is long if that is not known.
func (in *intake) quiet() (quiet time.Duration) {
	quiet = time.Hour
	in.onSocket(func(fd int) {
		if stateOf(fd).leastTrip > 0 {
			quiet = in.conn.Load().Quiet()
		}
	})
	return quiet
}

func (in *intake) Read(p []byte) (int, error) {
	err := in.budget.await(in.ctx, in.stands, in.longestPause, in.holdSender)
	if err != nil {
		return 0, err
	}
	n, err := in.readPiece(p[:min(int64(len(p)), in.piece)])
	if n > 0 && in.took != nil {
		in.took(n)
	}
	return n, err
}

// readPiece is io.ReadFull, but leaves the body's error as it is, and ends early so that a trickle is measured too.
func (in *intake) readPiece(p []byte) (n int, err error) {
	for began := time.Now(); n < len(p) && err == nil && time.Since(began).Seconds() < pieceTime; {
		var more int
		more, err = in.body.Read(p[n:])
		n += more
		in.tally.Count(more)
		in.budget.pay(more, in.stands())
	}
	return n, err
}
