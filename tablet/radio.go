package tablet

import (
	"context"
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// downloadRetry is the pause after a failed download of the atlas or the list of what is withheld.
	downloadRetry = 5 * time.Second
	// answerWithin bounds a wait on an access point that shows signs of life but never answers.
	answerWithin = 3 * time.Second
)

// A radio is one contact: a connection to one access point. Its methods but awaitManifest need the tablet's lock.
type radio struct {
	tablet *Tablet
	client *apapi.Client
	ctx    context.Context //nolint:containedctx // the connection's life, which ends all its calls
	leave  context.CancelFunc
	list   *listSource
	ap     int32
	hailed bool
	// manifests has the editions that have been sent, or are on their way. Each channel is closed at the end.
	manifests map[*edition]chan struct{}
}

func (r *radio) enter(route []int32) {
	t := r.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	t.visitor.renewAlias()
	t.radio = r
	t.trip.Enter(t.now(), r.ap)
	if route != nil {
		t.trip.SetRoute(route)
	}
	r.announce()
	t.stepStreams()
	if !r.hailed { // even an idle tablet keeps up with the placement, and counts as traffic
		r.hello(nil, nil)
	}
	t.joined.raise()
}

func (r *radio) announce() {
	t := r.tablet
	t.followTo(r.ap)
	if r.ap == Unknown {
		return
	}
	t.reporter.joined(r.ap, t.trip.Route())
	if t.cfg.Observer.Named != nil {
		t.cfg.Observer.Named(r.client.Identity().Name)
	}
	if t.cfg.Observer.Joined != nil {
		t.cfg.Observer.Joined(r.ap)
	}
}

// lose leaves an access point, unless the tablet has left it already.
func (r *radio) lose() {
	t := r.tablet
	r.leave()
	if t.radio == r {
		t.radio = nil
		t.trip.Leave()
		t.stepStreams()
	}
}

// check leaves an access point after a failed call, if the connection is to blame.
func (r *radio) check() {
	if r.ctx.Err() != nil || r.client.Err() != nil {
		r.lose()
	}
}

// hello greets the access point, with a look on behalf of s unless that is nil.
func (r *radio) hello(s *stream, looks []bidding.Look) {
	t := r.tablet
	sent := time.Now()
	hello := apapi.Hello{Tablet: t.visitor.alias, Record: t.placement.record, Proof: t.visitor.proofs.of(r.ap, t.placement.number()), Looks: looks, Views: t.visitor.watched, Report: t.reporter.due()}
	hello.List = t.withheld.list.Version()
	if s != nil {
		hello.Pass = s.view.edition.pass()
	}
	r.hailed, t.visitor.watched = true, nil
	t.spawn(func() {
		ctx, cancel := context.WithTimeout(r.ctx, answerWithin)
		defer cancel()
		welcome, err := t.central.hello(ctx, r.client, hello)
		t.withheld.refusedBy(r.list, err)
		if err == nil {
			t.placement.follow(welcome.Record)
		}
		if err == nil && welcome.WantsManifest && s != nil {
			r.awaitManifest(ctx, s.view.edition) // before the offer, and so before any request to relay
		}

		t.mu.Lock()
		defer t.mu.Unlock()
		t.standing.noteSitesWord(err)
		t.standing.overruled = t.standing.overruled && err != nil
		switch {
		case err != nil:
			slog.Debug("an access point did not welcome the tablet", "ap", r.client.Identity().Name, "error", err)
			t.visitor.report(hello.Views...)
			t.reporter.putBack(hello.Report)
			r.lose() // a new connection looks again
		case t.radio == r:
			r.welcomed(welcome)
			if s != nil {
				s.offered(r, welcome, sent)
			}
		}
	})
}

func (r *radio) welcomed(w apapi.Welcome) {
	t := r.tablet
	if r.ap == Unknown && w.AP >= 0 {
		r.ap = w.AP
		t.trip.Identify(r.ap)
		r.announce()
	}
	if t.placement.worksUnder(w.Number) { // it may have caught up with the tablet
		t.lookAgain()
	}
	t.withheld.welcomed(r.list, w.List, w.CutOff)
	t.lessee.welcomed(r, w.Leases)
}

// lookAgain replaces the offers that the access point in range made under another placement.
func (t *Tablet) lookAgain() {
	for _, s := range t.streams {
		if s.offeredBy != nil && s.offeredBy == t.radio && s.offeredUnder != t.placement.number() {
			s.offeredBy = nil
			s.fetch.Offered(nil)
			s.look(s.looks())
		}
	}
}

// look asks the access point in range what it has, if there is one.
func (s *stream) look(looks []bidding.Look) {
	r := s.view.tablet.radio
	if r != nil {
		r.hello(s, looks)
	}
}

func (s *stream) offered(r *radio, w apapi.Welcome, sent time.Time) {
	t := s.view.tablet
	if s.stopped || s.outlined {
		return
	}
	for i, rung := range s.feed.rungs {
		if t.placement.worksUnder(w.Number) {
			t.note(history.Event{
				Kind: history.Offered, AP: r.ap, Number: w.Number, Track: rung.ID, Chunks: w.Offers[i].Placed, Took: time.Since(sent).Seconds(),
			})
		} else {
			w.Offers[i].Placed = nil
		}
	}
	s.offeredBy, s.offeredUnder = r, placement.Number{}
	if t.placement.worksUnder(w.Number) {
		s.offeredUnder = w.Number
	}
	s.fetch.Offered(w.Offers)
	s.step()
}

// stage asks an access point ahead, through the one in range, to pull chunks.
func (s *stream) stage(staging bidding.Staging) {
	t := s.view.tablet
	r, request := t.radio, apapi.Stage{Tablet: t.visitor.alias, Staging: staging}
	t.spawn(func() {
		ctx, cancel := context.WithTimeout(r.ctx, answerWithin)
		defer cancel()
		staged, err := r.client.Stage(ctx, request)

		t.mu.Lock()
		defer t.mu.Unlock()
		if err == nil && !s.stopped {
			s.fetch.Staged(staged)
			s.step()
		}
	})
}
