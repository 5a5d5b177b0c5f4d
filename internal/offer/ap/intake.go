package ap

import (
	"context"
	"errors"
	"io"
	"time"

	"velmora.example/roadside.git/internal/base/tally"
	"velmora.example/roadside.git/internal/offer/serve"
)

// backhaulPieceTime is the seconds of the link that move at once. Each piece costs a wake-up, and takes its time from windowSlack.
const backhaulPieceTime = 0.015

func backhaulPiece(rate float64) int64 {
	return max(pieceFor(rate), int64(min(rate*backhaulPieceTime, largestPiece)))
}

// An intake reads a body through a valve, a piece at a time.
type intake struct {
	ctx    context.Context //nolint:containedctx // Read takes none.
	body   io.Reader
	valve  *valve
	piece  int64
	window *window
	// bulk bytes are paid for even if they came without a grant.
	bulk bool
	// longestPause, unless it is 0, is how long the valve may stay shut.
	longestPause time.Duration

	// The rest of the settings may be nil.
	measure  func(u serve.Usage, pace float64)
	progress func(int)
	// free reports whether a piece needs no grant now. It is asked again after each recheck.
	free    func() bool
	recheck time.Duration

	// prepaid is the unread bytes that came while it was held. The grant of that time has gone unused.
	prepaid int
	used    serve.Usage // by the valve, up to the last read
	tally   tally.Tally
}

func (in *intake) Read(p []byte) (int, error) {
	came, held := in.window.awaitSounding(in.ctx, in.bulk)
	in.prepaid = max(in.prepaid, 0) + came
	prepaid := in.prepaid > 0
	owed, paced := prepaid || in.window.owed.Load() > 0, false
	var err error
	if !owed {
		paced, err = in.awaitTurn()
	}
	if err != nil {
		return 0, err
	}
	isFirst := len(in.tally) == 0
	pays := paced || in.bulk && !prepaid
	n, err := in.readPiece(p[:min(int64(len(p)), in.piece)], pays)
	if n == 0 {
		return 0, err
	}
	in.prepaid -= n
	used, pace := in.valve.usage()
	more := serve.Usage{Allowed: used.Allowed - in.used.Allowed, Moved: used.Moved - in.used.Moved}
	if !paced {
		more.Moved = float64(n)
	}
	in.window.follow(n, pace, in.bulk)
	if !isFirst && !owed && !held && in.measure != nil {
		in.measure(more, pace)
	}
	in.used = used
	if in.progress != nil {
		in.progress(n)
	}
	return n, err
}

// awaitTurn returns when a piece may move, and reports whether that is by the valve's grant.
func (in *intake) awaitTurn() (paced bool, err error) {
	if in.free == nil {
		return true, in.valve.waitUnlessShut(in.ctx, in.longestPause)
	}
	for began := time.Now(); !in.free(); {
		err = in.valve.waitUnlessShut(in.ctx, in.recheck)
		tooLong := in.longestPause > 0 && time.Since(began) >= in.longestPause
		if !errors.Is(err, errPaused) || tooLong {
			return true, err
		}
	}
	return false, nil
}

// readPiece is io.ReadFull, but leaves the body's error as it is, and ends early so that a trickle is measured too.
// Bytes are paid for as they come, since a valve that owes nothing lets the time until the next ones go unused.
func (in *intake) readPiece(p []byte, pays bool) (n int, err error) {
	for began := time.Now(); n < len(p) && err == nil && time.Since(began).Seconds() < pieceTime; {
		var more int
		more, err = in.body.Read(p[n:])
		n += more
		in.tally.Count(more)
		if pays {
			in.valve.pay(more)
		}
	}
	return n, err
}
