package tablet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

// ErrNoTitle means that the origin has no such title, or has withdrawn it.
var ErrNoTitle = errors.New("no such title")

// errUnreleased is that for a title whose licence has yet to begin.
var errUnreleased = fmt.Errorf("%w", ErrNoTitle)

const (
	lookupRetry = 200 * time.Millisecond
	// A manifest is some 50 kB, so the radio gets a head start before cellular is paid for.
	manifestHeadStart = 250 * time.Millisecond
)

// A way leads to the origin: directly, or through an access point. Neither needs to be trusted.
type way interface {
	Lookup(ctx context.Context, name, nonce string) ([]byte, error)
}

// A resolver is resolve, or its like.
type resolver func(ctx context.Context, name string) (*edition, signedLookup, error)

// resolve gives the current version of a title, and the origin's word on it.
func (t *Tablet) resolve(ctx context.Context, name string) (*edition, signedLookup, error) {
	current, err := t.lookUpLive(ctx, name)
	if err != nil {
		return nil, current, err
	}
	e, err := t.editionOf(ctx, name, current)
	return e, current, err
}

// resolveForPlayer is resolve for a caller that must be told the cause in time. A manifest that is still coming has none.
// The title is looked up only once, since that manifest may fill the link.
func (t *Tablet) resolveForPlayer(ctx context.Context, name string) (*edition, signedLookup, error) {
	first, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	current, err := t.lookUpLive(first, name)
	if err != nil {
		return nil, current, err
	}
	e, err := t.editionOf(first, name, current)
	for try := 1; errors.Is(err, errStillComing) && try < openTries && ctx.Err() == nil; try++ {
		inTime, cancel := context.WithTimeout(ctx, openTimeout)
		e, err = t.editionOf(inTime, name, current)
		cancel()
	}
	return e, current, err
}

// lookUpLive goes by the origin's answer or a lease. Either has the tablet's own nonce, so no access point or cache can
// pass off an older version.
func (t *Tablet) lookUpLive(ctx context.Context, name string) (current signedLookup, err error) {
	err = title.CheckName(name)
	if err != nil {
		return current, fmt.Errorf("%w: %w", ErrNoTitle, err)
	}
	current, err = t.lessee.lookUp(ctx, name)
	t.noteLookUp(name, err)
	t.keys.HearEra(current.Era)
	if err == nil && current.isLeased {
		t.clock.notePassed(time.Unix(current.At, 0))
	} else if err == nil {
		t.noteOriginsClock(time.Unix(current.At, 0))
		t.withheld.startsBy(ctx, current.Lookup)
	}
	switch {
	case err != nil:
		return current, fmt.Errorf("can't ask the origin for the current version of %q: %w", name, err)
	case current.State == originapi.NotYetLicensed:
		return current, fmt.Errorf("%w: %q is %s", errUnreleased, name, current.State)
	case current.State != originapi.Live:
		return current, fmt.Errorf("%w: %q is %s", ErrNoTitle, name, current.State)
	}
	return current, nil
}

func (t *Tablet) editionOf(ctx context.Context, name string, current signedLookup) (*edition, error) {
	pass := originapi.Pass(current.signed)
	if t.withheld.list.Behind(current.List) && t.hasViewOfAnother(current) { // That version may have been purged.
		defer inBackground(func() error { t.withheld.awaitVersion(ctx, current.List); return nil })() //nolint:errcheck // It has none.
	}
	e, err := t.fetchEdition(ctx, wantedBlob{digest: current.Manifest, orOutline: true, isLeased: current.isLeased}, pass)
	if err != nil {
		return nil, fmt.Errorf("can't fetch the manifest of %q: %w", name, err)
	}
	if current.isLeased {
		e.takePass(t.cfg.Bundle, pass)
	} else {
		e.lookup.Store(&current.signed)
	}
	return e, nil
}

// hasViewOfAnother reports a view of the title in another version. It does not decode the views' passes, and a wrong yes costs little.
func (t *Tablet) hasViewOfAnother(current signedLookup) bool {
	return slices.ContainsFunc(t.renewer.inViews(), func(p originapi.Pass) bool {
		return bytes.Contains(p, []byte(current.Name)) && !bytes.Contains(p, current.Manifest[:])
	})
}

type signedLookup struct {
	originapi.Lookup
	signed []byte
	// isLeased says that signed is a lease's pass, and no answer.
	isLeased bool
	// dated is about when the origin's clock read At.
	dated time.Time
}

// lookUp gives an answer that the origin has signed since the call began.
func (t *Tablet) lookUp(ctx context.Context, name string, headStart time.Duration) (signedLookup, error) {
	q := t.newQuestion(name)
	return race(ctx, t, headStart, func(ctx context.Context, w way) (signedLookup, error) { return t.lookUpBy(ctx, w, q) })
}

// A question is one look-up, however often it is sent.
type question struct {
	name, nonce string
	// settings are those that the tablet had before it drew the nonce.
	settings *signedSettings
}

func (t *Tablet) newQuestion(name string) question {
	return question{name: name, settings: t.central.held.Load(), nonce: originapi.NewNonce()}
}

func (t *Tablet) lookUpBy(ctx context.Context, w way, q question) (a signedLookup, err error) {
	a.signed, err = w.Lookup(ctx, q.name, q.nonce)
	if err == nil {
		a.Lookup, err = originapi.OpenLookup(t.cfg.Bundle, a.signed, q.name, q.nonce)
	}
	if err == nil {
		a.dated = time.Now()
		t.central.takeCurrent(a.Settings, q.settings)
		t.withheld.answeredWith(a.List)
	}
	return a, err
}

// fetchEdition spares the links a manifest that another view has, in memory or in the spool.
func (t *Tablet) fetchEdition(ctx context.Context, want wantedBlob, pass originapi.Pass) (*edition, error) {
	known := t.editions.get(want.digest)
	if known != nil && !want.isLeased { // Shared would hide from a drill whether the roadside has the manifest.
		return known, nil
	}
	var saved []byte
	isSaved := t.cfg.Spool != "" && t.spool.load(manifestFile(want.digest), &saved) == nil
	if isSaved && title.Sum(saved) == want.digest {
		return t.editions.decode(saved)
	}
	encoded, err := t.downloads.await(ctx, want, pass)
	if err != nil {
		return nil, err
	}
	return t.editions.decode(encoded)
}

// race repeats a call through the access point in range and over cellular, side by side, until
// one succeeds or ctx ends. Cellular holds back for headStart if there is an access point.
func race[T any](ctx context.Context, t *Tablet, headStart time.Duration, call func(context.Context, way) (T, error)) (T, error) {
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
			if !pause.For(ctx, lookupRetry) {
				failures <- last
				return
			}
		}
	}

	t.mu.Lock()
	if t.radio == nil {
		headStart = 0
	}
	t.mu.Unlock()
	go keepTrying(func() (T, error) { return byRadio(ctx, t, call) })
	go keepTrying(func() (answer T, err error) {
		if t.origin == nil {
			return answer, errors.New("there is no cellular")
		}
		pause.For(ctx, headStart)
		headStart = 0
		answer, err = call(ctx, t.origin)
		t.noteOriginsWord(err)
		if err != nil {
			err = fmt.Errorf("over cellular: %w", err)
		}
		return answer, err
	})

	var none T
	select {
	case answer := <-answers:
		return answer, nil
	case <-t.life.Done():
		return none, ErrClosed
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

// byRadio waits until an access point is in range, and calls it.
func byRadio[T any](ctx context.Context, t *Tablet, call func(context.Context, way) (T, error)) (answer T, err error) {
	t.need.Renew(openTimeout)
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.radio == nil {
		if err := t.await(ctx, &t.joined); err != nil {
			return answer, cmp.Or(t.refusalByAP(), errNoAccessPoint)
		}
	}
	r := t.radio
	t.mu.Unlock()
	answer, err = call(ctx, r.client)
	t.withheld.refusedBy(r.list, err)
	t.mu.Lock()
	if err != nil {
		t.standing.noteSitesWord(err)
		r.check()
		// A refused hello ends the connection, and with it this call, which then knows no reason.
		return answer, fmt.Errorf("through the access point: %w", cmp.Or(t.refusalByAP(), err))
	}
	return answer, err
}
