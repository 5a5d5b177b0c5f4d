package catalog

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// A rotation's third step voids what the old key signed. So from the second on, the tablet looks up again the title of
// each view whose pass is the old key's. If that version is no longer open, it asks the origin to renew the pass itself.

const (
	passesFile = "passes"
	// renewWithin bounds a round of look-ups, and is the time until the next if one was left.
	renewWithin = 30 * time.Second
	// renewHeadStart spares cellular, since a pass is in no hurry.
	renewHeadStart = time.Second
)

// renewer keeps the passes of a tablet's views good. Its lock is taken last.
type renewer struct {
	*lookups
	spool    *spool.Store
	editions *edition.Cache
	views    Views
	// due is sent to when the keys have changed.
	due chan struct{}
	// hopeless has as its keys the manifests for which the origin gives no pass.
	hopeless sync.Map
	saver    *durable.Saver

	mu sync.Mutex
	// renewed has passes by their manifest. It is replaced, and never changed.
	renewed map[title.Hash]originapi.Pass
}

func newRenewer(l *lookups, store *spool.Store, known *edition.Cache, views Views) *renewer {
	r := &renewer{lookups: l, spool: store, editions: known, views: views, due: make(chan struct{}, 1)}
	r.saver = durable.NewSaver(r.save, func(err error) { slog.Warn("a renewed pass can't be saved yet", "error", err) })
	_ = store.Load(passesFile, &r.renewed) // What is lost is asked for again.
	return r
}

func (r *renewer) of(manifest title.Hash) originapi.Pass {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.renewed[manifest]
}

// orRenewed gives the pass that has taken one's place, if any has.
func (r *renewer) orRenewed(manifest title.Hash, pass originapi.Pass) originapi.Pass {
	renewed, bundle := r.of(manifest), r.bundle
	if pass == nil || pass.IsOfKeyInUse(bundle) || !renewed.IsOfKeyInUse(bundle) {
		return pass
	}
	return renewed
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
	return r.spool.Keep(passesFile, renewed)
}

func (r *renewer) run(life context.Context) {
	for life.Err() == nil {
		again := time.After(renewWithin)
		if r.round(life) {
			again = nil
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
	outgoing := r.outgoing()
	if len(outgoing) > 0 && r.isStillRefused(ctx) {
		return false
	}
	finished = true
	for manifest, old := range outgoing {
		if r.isHopeless(manifest) || r.of(manifest).IsOfKeyInUse(r.bundle) {
			continue
		}
		pass, err := r.renew(ctx, old)
		switch {
		case errors.Is(err, link.ErrRefused):
			r.hopeless.Store(manifest, true)
		case err != nil || !pass.IsOfKeyInUse(r.bundle): // That node may have yet to take the step.
			finished = false
		default:
			r.keep(manifest, pass, outgoing)
		}
	}
	return finished
}

// isStillRefused asks the origin once, if that has refused the tablet. A look-up would go on asking for the whole round.
func (r *renewer) isStillRefused(ctx context.Context) bool {
	return r.links.IsRefusedByOrigin() && r.links.Origin != nil && wire.CredentialRefused(r.askIfAccepted(ctx))
}

func (r *renewer) isHopeless(manifest title.Hash) bool {
	_, isHopeless := r.hopeless.Load(manifest)
	return isHopeless
}

// renew gives ErrRefused only for the origin's own word, since an access point's refusal is not signed.
func (r *renewer) renew(ctx context.Context, old signedLookup) (originapi.Pass, error) {
	current, err := r.lookUp(ctx, old.Name, renewHeadStart)
	if err != nil || current.Manifest == old.Manifest {
		return current.signed, err
	}
	inRange := r.links.InRange()
	pass, err := originapi.Pass(nil), link.ErrNoAccessPoint
	if inRange != nil {
		pass, err = r.renewBy(ctx, inRange.Client.RenewPass, old)
	}
	if err == nil || r.links.Origin == nil {
		return pass, err
	}
	pass, err = r.renewBy(ctx, r.links.Origin.RenewPass, old)
	if wire.Status(err) == http.StatusGone {
		return nil, link.ErrRefused
	}
	return pass, err
}

func (r *renewer) renewBy(ctx context.Context, ask func(context.Context, originapi.Pass) (originapi.Pass, error), old signedLookup) (originapi.Pass, error) {
	ctx, cancel := context.WithTimeout(ctx, link.OpenTimeout)
	defer cancel()
	pass, err := ask(ctx, old.signed)
	if err != nil {
		return nil, err
	}
	renewed, err := pass.Verify(r.bundle)
	if err == nil && renewed.Manifest != old.Manifest {
		err = errors.New("the renewed pass is for another version")
	}
	return pass, err
}

// asOutgoing reports a pass that is an earlier key's, and may still be good.
func (r *renewer) asOutgoing(pass originapi.Pass) (old signedLookup, isOutgoing bool) {
	bundle := r.bundle
	if bundle.Step().Generation() == 1 || pass.IsOfKeyInUse(bundle) {
		return old, false
	}
	lookup, err := pass.Verify(bundle.WithRetired())
	old = signedLookup{Lookup: lookup, signed: pass}
	later := r.of(lookup.Manifest)
	renewed, _ := later.Verify(bundle.WithRetired())
	if renewed.At > lookup.At {
		old = signedLookup{Lookup: renewed, signed: later}
	}
	return old, err == nil && time.Since(time.Unix(old.At, 0)) < originapi.PassLife
}

// outgoing gives the latest such pass for each manifest.
func (r *renewer) outgoing() map[title.Hash]signedLookup {
	passes := map[title.Hash]signedLookup{}
	for _, pass := range r.inViews() {
		old, isOutgoing := r.asOutgoing(pass)
		if isOutgoing && old.At > passes[old.Manifest].At {
			passes[old.Manifest] = old
		}
	}
	return passes
}

// unlessRenewable takes the origin's answer to a request with a pass. A 404 is not final while that pass may be renewed.
func (r *renewer) unlessRenewable(pass originapi.Pass, err error) error {
	if wire.Status(err) != http.StatusNotFound {
		return err
	}
	old, isOutgoing := r.asOutgoing(pass)
	if !isOutgoing || r.isHopeless(old.Manifest) {
		return err
	}
	r.wake()
	return errors.New("the view's pass has yet to be renewed under the origin's new keys")
}

// inViews gives the passes of the views that players know by their URLs, and of any other that is playing.
func (r *renewer) inViews() []originapi.Pass {
	return append(r.views.SavedPasses(), r.views.PlayingPasses()...)
}

// keep gives a pass to its views, and forgets those that are no longer wanted.
func (r *renewer) keep(manifest title.Hash, pass originapi.Pass, wanted map[title.Hash]signedLookup) {
	renewed := map[title.Hash]originapi.Pass{}
	r.mu.Lock()
	maps.Copy(renewed, r.renewed)
	maps.DeleteFunc(renewed, func(other title.Hash, _ originapi.Pass) bool { return wanted[other].signed == nil })
	renewed[manifest] = pass
	r.renewed = renewed
	r.mu.Unlock()
	// An outline is filed under its own hash.
	for _, e := range r.editions.Find(func(e *edition.Edition) bool { return e.Digest == manifest }) {
		e.TakePass(r.bundle, pass)
	}
	r.saver.Changed()
	r.views.PassRenewed(manifest)
}
