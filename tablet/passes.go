package tablet

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// A rotation's third step voids what the old key signed. So from the second on, the tablet looks up again the title of
// each view whose pass is the old key's. journal/embargo.md says why the origin doesn't just sign the old pass again.

const (
	passesFile = "passes"
	// renewWithin bounds a round of look-ups, and is the pause before the next if one was left.
	renewWithin = 30 * time.Second
	// renewHeadStart spares cellular, since a pass is in no hurry.
	renewHeadStart = time.Second
)

// renewer keeps the passes of a tablet's views good. Its lock is taken last.
type renewer struct {
	tablet *Tablet
	// due is sent to when the keys have changed.
	due chan struct{}
	// hopeless has the manifests that the origin no longer names. It belongs to run.
	hopeless map[title.Hash]bool
	saver    *durable.Saver

	mu sync.Mutex
	// renewed has passes by their manifest. It is replaced, and never changed.
	renewed map[title.Hash]originapi.Pass
}

func newRenewer(t *Tablet) *renewer {
	r := &renewer{tablet: t, due: make(chan struct{}, 1), hopeless: map[title.Hash]bool{}}
	r.saver = durable.NewSaver(r.save, func(err error) { slog.Warn("a renewed pass can't be saved yet", "error", err) })
	if t.cfg.Spool != "" {
		_ = t.spool.load(passesFile, &r.renewed) // What is lost is asked for again.
	}
	return r
}

func (r *renewer) of(manifest title.Hash) originapi.Pass {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.renewed[manifest]
}

func (r *renewer) wake() {
	select {
	case r.due <- struct{}{}:
	default:
	}
}

func (r *renewer) save() error {
	r.mu.Lock()
	renewed := r.renewed
	r.mu.Unlock()
	return r.tablet.spool.keep(passesFile, renewed)
}

func (r *renewer) run() {
	r.tablet.tasks.Go(func() { r.saver.Run(r.tablet.life) })
	for life := r.tablet.life; life.Err() == nil; {
		var again <-chan time.Time
		if !r.round(life) {
			again = time.After(renewWithin)
		}
		select {
		case <-life.Done():
		case <-r.due:
		case <-again:
		}
	}
}

// round reports whether it has renewed all that it can.
func (r *renewer) round(ctx context.Context) (finished bool) {
	ctx, cancel := context.WithTimeout(ctx, renewWithin)
	defer cancel()
	t, outgoing := r.tablet, r.outgoing()
	finished = true
	for manifest, name := range outgoing {
		if r.hopeless[manifest] || r.of(manifest).IsOfKeyInUse(t.cfg.Bundle) {
			continue
		}
		answer, err := t.lookUp(ctx, name, renewHeadStart)
		switch {
		case err != nil:
			return false
		case answer.State != originapi.Live || answer.Manifest != manifest:
			r.hopeless[manifest] = true
		case !originapi.Pass(answer.signed).IsOfKeyInUse(t.cfg.Bundle): // That node has yet to take the step.
			finished = false
		default:
			r.keep(manifest, answer.signed, outgoing)
		}
	}
	return finished
}

// outgoing gives the titles' names, by manifest, for the passes that are an earlier key's and may still be good.
func (r *renewer) outgoing() map[title.Hash]string {
	bundle, names := r.tablet.cfg.Bundle, map[title.Hash]string{}
	if bundle.Step().Generation() == 1 {
		return nil
	}
	for _, pass := range r.inViews() {
		lookup, err := pass.Verify(bundle.WithRetired())
		if err != nil || pass.IsOfKeyInUse(bundle) {
			continue
		}
		renewed, _ := r.of(lookup.Manifest).Verify(bundle.WithRetired())
		at := max(lookup.At, renewed.At)
		if time.Since(time.Unix(at, 0)) < originapi.PassLife {
			names[lookup.Manifest] = lookup.Name
		}
	}
	return names
}

// inViews gives the passes of the views that players know by their URLs, and of any other that is playing.
func (r *renewer) inViews() []originapi.Pass {
	t := r.tablet
	passes := t.names.passes()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.streams {
		passes = append(passes, s.view.edition.pass())
	}
	return passes
}

// keep gives a pass to its views, and forgets those that are no longer wanted.
func (r *renewer) keep(manifest title.Hash, pass originapi.Pass, wanted map[title.Hash]string) {
	t, renewed := r.tablet, map[title.Hash]originapi.Pass{}
	r.mu.Lock()
	maps.Copy(renewed, r.renewed)
	maps.DeleteFunc(renewed, func(other title.Hash, _ originapi.Pass) bool { return wanted[other] == "" })
	renewed[manifest] = pass
	r.renewed = renewed
	r.mu.Unlock()
	// An outline is filed under its own hash.
	for _, e := range t.cfg.Shared.editions.find(func(e *edition) bool { return e.digest == manifest }) {
		e.takePass(t.cfg.Bundle, pass)
	}
	r.saver.Changed()
}

// takePass keeps the better of a pass and the edition's own: that of the key in use, or else the later.
func (e *edition) takePass(bundle *trust.Bundle, pass originapi.Pass) {
	own := e.pass()
	offered, _ := pass.Verify(bundle)
	held, _ := own.Verify(bundle)
	isBetter := offered.At > held.At
	if pass.IsOfKeyInUse(bundle) != own.IsOfKeyInUse(bundle) {
		isBetter = pass.IsOfKeyInUse(bundle)
	}
	if pass != nil && (own == nil || isBetter) {
		e.lookup.Store((*[]byte)(&pass))
	}
}
