package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/tablet/internal/task"
)

// A Way leads to the origin: directly, or through an access point. Neither needs to be trusted.
type Way interface {
	Lookup(ctx context.Context, name, nonce string) ([]byte, error)
}

// LookUp is Race for a call that the origin must answer itself. All such calls share each link's path.
func LookUp[T any](ctx context.Context, l *Links, headStart time.Duration, call func(context.Context, Way) (T, error)) (T, error) {
	return Race(ctx, l, headStart, func(ctx context.Context, w Way) (answer T, err error) {
		p, longest := &l.overCellular, longestRest
		if s, isRadio := w.(*apapi.Client); isRadio {
			p, longest = l.pathTo(s), longestRetry
		}
		leave, err := p.enter(ctx)
		if err != nil {
			return answer, err
		}
		defer leave()
		began, reached := time.Now(), l.watchForOrigin()
		answer, err = call(ctx, w)
		switch {
		case err == nil || isVerdict(err):
			p.worked()
		case errors.Is(ctx.Err(), context.Canceled): // The other link has won, or the caller has left.
		case p != &l.overCellular || reached():
			p.failed(err, began, longest)
		}
		return answer, err
	})
}

// Race repeats a call through the access point in range and over cellular, side by side, until one succeeds or ctx ends.
// Cellular holds back for headStart if there is an access point. Each link backs off, unless its tries reach nobody:
// those cost nothing, and the end of a tunnel must be found at once.
func Race[T any](ctx context.Context, l *Links, headStart time.Duration, call func(context.Context, Way) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make(chan T, 2), make(chan error, 2)
	// keepTrying begins afresh after a try that has not counted, or once news has come.
	keepTrying := func(try func() (answer T, counts bool, news <-chan struct{}, err error)) {
		var last error
		for since := time.Now(); ; {
			answer, counts, news, err := try()
			if err == nil {
				answers <- answer
				return
			}
			if ctx.Err() == nil || last == nil {
				last = err
			}
			if !counts {
				since = time.Now()
			}
			if !pause.Unless(ctx, backoff(time.Since(since), longestRetry), news) {
				since = time.Now()
			}
			if ctx.Err() != nil {
				failures <- last
				return
			}
		}
	}

	if l.InRange() == nil {
		headStart = 0
	}
	go keepTrying(func() (T, bool, <-chan struct{}, error) {
		joined := l.nextJoin()
		answer, err := ByRadio(ctx, l, call)
		return answer, true, joined, err
	})
	go keepTrying(func() (answer T, counts bool, _ <-chan struct{}, err error) {
		if l.Origin == nil {
			return answer, true, nil, errors.New("there is no cellular")
		}
		pause.For(ctx, headStart)
		headStart = 0
		reached := l.watchForOrigin()
		answer, err = call(ctx, l.Origin)
		l.NoteOriginsAnswer(err)
		if err != nil {
			err = fmt.Errorf("over cellular: %w", err)
		}
		return answer, reached(), nil, err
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
