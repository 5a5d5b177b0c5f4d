package cut

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// mostSilence is how long a job may go without a line of output. Each writes some as it gets on, and one that spins on
// its input doesn't. The slack is for the 200 MB that ffprobe may read from a slow share before it speaks.
const mostSilence = 2 * time.Minute

// silence ends jobs that have all stopped speaking.
type silence struct{ ticks atomic.Int32 }

func (s *silence) heard() { s.ticks.Store(0) }

// through gives a reader whose every read breaks the silence.
func (s *silence) through(r io.Reader) io.Reader { return io.TeeReader(r, s) }

func (s *silence) Write(b []byte) (int, error) {
	s.heard()
	return len(b), nil
}

// watchSilence gives a context that ends after a silence. It counts ticks, so a pause of our own process is one tick.
func watchSilence(ctx context.Context, limit time.Duration) (context.Context, *silence, func()) {
	const steps = 20
	ctx, cancel := context.WithCancelCause(ctx)
	s := new(silence)
	go func() {
		ticker := time.NewTicker(limit / steps)
		defer ticker.Stop()
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-ticker.C:
				if s.ticks.Add(1) > steps {
					cancel(fmt.Errorf("ffmpeg has made no progress for %v, and was stopped: it can't read this file, or its disk hangs", limit))
				}
			}
		}
	}()
	return ctx, s, func() { cancel(nil) }
}
