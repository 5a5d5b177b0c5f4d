package tablet

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// downloadRetry is the pause after a failed download of the atlas or the revocations.
	downloadRetry = 5 * time.Second
	// answerWithin bounds a wait on an access point that shows signs of life but never answers.
	answerWithin = 3 * time.Second
	// aliasLife is how long access points can tell that they are meeting the same tablet.
	aliasLife = time.Hour
)

// radio is one connection to one access point.
type radio struct {
	client *apapi.Client
	ctx    context.Context //nolint:containedctx // the connection's life, which ends all its calls
	leave  context.CancelFunc
	ap     int32
	hailed bool
	// manifests has the editions that have been sent, or are on their way. Each channel is closed at the end.
	manifests map[*edition]chan struct{}
}

// visit stays connected to the access point for as long as the contact lasts.
func (t *Tablet) visit(ctx context.Context, c Contact) {
	dialling := apapi.Config{Address: c.Address, Trust: t.cfg.Bundle, Revoked: t.revoked.Revoked, Dial: c.Link.Dial, WrapTransport: c.Link.Wrap}
	t.followKeysAt(ctx, dialling)
	apapi.Visit(ctx, dialling, func(client *apapi.Client) { t.stay(ctx, c, client) })
}

// stay returns when the contact ends or the connection fails.
func (t *Tablet) stay(ctx context.Context, c Contact, client *apapi.Client) {
	if client.Shunned() {
		t.hearOut(ctx, client)
		return
	}
	r := &radio{client: client, ap: c.AP}
	r.ctx, r.leave = context.WithCancel(ctx)
	defer r.leave()

	t.enter(r, c.Route)
	if c.AP == Unknown {
		client.Attend(r.ctx, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.hello(nil, nil)
		})
		r.leave()
	}
	<-r.ctx.Done()

	t.mu.Lock()
	defer t.mu.Unlock()
	t.lose(r)
}

func (t *Tablet) enter(r *radio, route []int32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.aliased) > aliasLife {
		t.alias, t.aliased = bidding.Tablet(rand.Uint64()), time.Now()
	}
	t.radio = r
	t.trip.Enter(t.now(), r.ap)
	if route != nil {
		t.trip.SetRoute(route)
	}
	t.announce(r)
	t.stepStreams()
	if !r.hailed { // even an idle tablet keeps up with the placement, and counts as traffic
		t.hello(nil, nil)
	}
	t.joined.raise()
}

func (t *Tablet) announce(r *radio) {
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
func (t *Tablet) lose(r *radio) {
	if r.leave(); t.radio == r {
		t.radio = nil
		t.trip.Leave()
		t.stepStreams()
	}
}

// check leaves an access point after a failed call, if the connection is to blame.
func (t *Tablet) check(r *radio) {
	if r.ctx.Err() != nil || r.client.Err() != nil {
		t.lose(r)
	}
}

func (t *Tablet) verdict(sent time.Time) {
	if t.cfg.Observer.Verdict != nil {
		t.cfg.Observer.Verdict(time.Since(sent))
	}
}

// hello greets the access point in range, with a look on behalf of s unless that is nil.
func (t *Tablet) hello(s *stream, looks []bidding.Look) {
	r, sent := t.radio, time.Now()
	if r == nil {
		return
	}
	hello := apapi.Hello{Tablet: t.alias, Record: t.record, Proof: t.proofs.of(r.ap, t.number()), Looks: looks, Views: t.watched, Report: t.dueReport()}
	if s != nil {
		hello.Pass = s.view.edition.pass()
	}
	r.hailed, t.watched = true, nil
	t.spawn(func() {
		ctx, cancel := context.WithTimeout(r.ctx, answerWithin)
		defer cancel()
		welcome, err := r.client.Hello(ctx, hello)
		if err == nil {
			t.follow(welcome.Record)
		}
		if err == nil && welcome.WantsManifest && s != nil {
			t.awaitManifest(ctx, r, s.view.edition) // before the offer, and so before any request to relay
		}

		t.mu.Lock()
		defer t.mu.Unlock()
		t.noteRefusal(err)
		t.standing.overruled = t.standing.overruled && err != nil
		switch {
		case err != nil:
			slog.Debug("an access point did not welcome the tablet", "ap", r.client.Identity().Name, "error", err)
			t.report(hello.Views...)
			t.reporter.putBack(hello.Report)
			t.lose(r) // a new connection looks again
		case t.radio == r:
			t.welcomed(welcome)
			if s != nil {
				s.offered(r, welcome, sent)
			}
		}
	})
}

func (t *Tablet) welcomed(w apapi.Welcome) {
	if r := t.radio; r.ap == Unknown && w.AP >= 0 {
		r.ap = w.AP
		t.trip.Identify(r.ap)
		t.announce(r)
	}
	if t.worksUnder(w.Number) { // it may have caught up with the tablet
		t.lookAgain()
	}
	t.refreshRevocations(w.Revocations)
}

// lookAgain replaces the offers that the access point in range made under another placement.
func (t *Tablet) lookAgain() {
	for _, s := range t.streams {
		if s.offeredBy != nil && s.offeredBy == t.radio && s.offeredUnder != t.number() {
			s.offeredBy = nil
			s.fetch.Offered(nil)
			t.hello(s, s.looks())
		}
	}
}

// number is the placement that the tablet works under. It takes placed copies under no other.
func (t *Tablet) number() placement.Number {
	if t.record == nil {
		return placement.Number{}
	}
	return t.record.Number
}

func (t *Tablet) worksUnder(n placement.Number) bool { return !n.IsZero() && n == t.number() }

func (s *stream) offered(r *radio, w apapi.Welcome, sent time.Time) {
	t := s.view.tablet
	if s.stopped || s.outlined {
		return
	}
	for i, rung := range s.feed.rungs {
		if t.worksUnder(w.Number) {
			t.note(history.Event{
				Kind: history.Offered, AP: r.ap, Number: w.Number, Track: rung.ID, Chunks: w.Offers[i].Placed, Took: time.Since(sent).Seconds(),
			})
		} else {
			w.Offers[i].Placed = nil
		}
	}
	s.offeredBy, s.offeredUnder = r, w.Number
	s.fetch.Offered(w.Offers)
	s.step()
}

// stage asks an access point ahead, through the one in range, to pull chunks.
func (s *stream) stage(staging bidding.Staging) {
	t := s.view.tablet
	r, request := t.radio, apapi.Stage{Tablet: t.alias, Staging: staging}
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

// report queues what was played for the next access point, which passes it on to the planner.
func (t *Tablet) report(views ...apapi.View) {
	const most = 32
	t.watched = append(t.watched, views...)
	t.watched = t.watched[max(0, len(t.watched)-most):]
}
