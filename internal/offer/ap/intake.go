package ap

import (
	"context"
	"io"
	"time"

	"velmora.example/roadside.git/internal/base/tally"
	"velmora.example/roadside.git/internal/offer/serve"
)

// An intake reads a body through a valve.
type intake struct {
	ctx    context.Context //nolint:containedctx // Read takes none.
	body   io.Reader
	valve  *valve
	piece  int64
	window *window
	// bulk bytes are paid for even if they came without a grant.
	bulk    bool
	measure func(u serve.Usage, pace float64) // may be nil
	// longestPause, unless it is 0, is how long the valve may stay shut.
	longestPause time.Duration
	progress     func(int) // may be nil

	used  serve.Usage // by the valve, up to the last read
	tally tally.Tally
}

func (in *intake) Read(p []byte) (int, error) {
	paced := in.window.owed.Load() <= 0
	if paced {
		if err := in.valve.waitUnlessShut(in.ctx, in.longestPause); err != nil {
			return 0, err
		}
	}
	n, err := in.body.Read(p[:min(int64(len(p)), in.piece)])
	if n == 0 {
		return 0, err
	}
	if paced || in.bulk {
		in.valve.pay(n)
	}
	used, pace := in.valve.usage()
	if len(in.tally) > 0 && paced && in.measure != nil {
		in.measure(serve.Usage{Allowed: used.Allowed - in.used.Allowed, Moved: used.Moved - in.used.Moved}, pace)
	}
	in.used = used
	in.tally.Count(n)
	in.window.owed.Add(-int64(n))
	if in.progress != nil {
		in.progress(n)
	}
	return n, err
}
