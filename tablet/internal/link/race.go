package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/tablet/internal/task"
)

// LookupRetry is the pause before a call that has failed is repeated.
const LookupRetry = 200 * time.Millisecond

// A Way leads to the origin: directly, or through an access point. Neither needs to be trusted.
type Way interface {
	Lookup(ctx context.Context, name, nonce string) ([]byte, error)
}

// Race repeats a call through the access point in range and over cellular, side by side, until
// one succeeds or ctx ends. Cellular holds back for headStart if there is an access point.
func Race[T any](ctx context.Context, l *Links, headStart time.Duration, call func(context.Context, Way) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make(chan T, 2), make(chan error, 2)
	keepTrying := func(next func() (T, error)) {
		var last error
		for {
			answer, err := next()
			if err == nil {
				answers <- answer
				return
			}
			if ctx.Err() == nil || last == nil {
				last = err
			}
			if !pause.For(ctx, LookupRetry) {
				failures <- last
				return
			}
		}
	}

	if l.InRange() == nil {
		headStart = 0
	}
	go keepTrying(func() (T, error) { return ByRadio(ctx, l, call) })
	go keepTrying(func() (answer T, err error) {
		if l.Origin == nil {
			return answer, errors.New("there is no cellular")
		}
		pause.For(ctx, headStart)
		headStart = 0
		answer, err = call(ctx, l.Origin)
		l.NoteOriginsAnswer(err)
		if err != nil {
			err = fmt.Errorf("over cellular: %w", err)
		}
		return answer, err
	})

	var none T
	select {
	case answer := <-answers:
		return answer, nil
	case <-l.cfg.Tasks.Life.Done():
		return none, task.ErrClosed
	case <-ctx.Done():
		cause := ctx.Err()
		for range 2 {
			select {
			case answer := <-answers:
				return answer, nil
			case err := <-failures:
				cause = fmt.Errorf("%w; %w", cause, err)
			}
		}
		return none, cause
	}
}

// ByRadio waits until an access point is in range, and calls it.
func ByRadio[T any](ctx context.Context, l *Links, call func(context.Context, Way) (T, error)) (answer T, err error) {
	l.Need.Renew(OpenTimeout)
	s := l.awaitSite(ctx)
	if s == nil {
		return answer, cmp.Or(l.refusalsNow().standingBySite(), ErrNoAccessPoint)
	}
	answer, err = call(ctx, s.Client)
	if err != nil {
		s.Failed(err)
		// A refused hello ends the connection, and with it this call, which then knows no reason.
		return answer, fmt.Errorf("through the access point: %w", cmp.Or(l.refusalsNow().standingBySite(), err))
	}
	return answer, nil
}
