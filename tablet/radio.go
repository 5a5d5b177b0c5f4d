package tablet

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

// A radio is one contact: a connection to one access point. Its methods need the engine's lock, unless they say otherwise.
type radio struct {
	engine *engine
	*link.Site
	leave  context.CancelFunc
	list   *withholding.Source
	ap     int32
	hailed bool
	// isKnown is set once a welcome has said whose access point it is. It needs no lock.
	isKnown atomic.Bool
	// forwards bounds the guides and stagings under way. They wait on a backhaul, and would take all the calls that a connection has.
	forwards  *semaphore.Weighted
	manifests manifestLine
}

func (r *radio) enter(route []int32) {
	eng := r.engine
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.visitor.renewAlias()
	eng.radio = r
	eng.links.Join(r.Site)
	eng.trip.Enter(eng.now(), r.ap)
	if route != nil {
		eng.trip.SetRoute(route)
	}
	r.announce()
	eng.stepLoaders()
	if !r.hailed { // even an idle tablet keeps up with the placement, and counts as traffic
		r.hello(nil, nil)
	}
	eng.joined.raise()
}

func (r *radio) announce() {
	eng := r.engine
	eng.followTo(r.ap)
	if r.ap == Unknown {
		return
	}
	eng.reporter.Joined(r.ap, eng.trip.Route())
	if eng.cfg.Observer.Named != nil {
		eng.cfg.Observer.Named(r.Client.Identity().Name)
	}
	if eng.cfg.Observer.Joined != nil {
		eng.cfg.Observer.Joined(r.ap)
	}
}

// lose leaves an access point, unless the tablet has left it already.
func (r *radio) lose() {
	eng := r.engine
	r.leave()
	if eng.radio == r {
		eng.radio = nil
		eng.links.Leave()
		eng.trip.Leave()
		eng.stepLoaders()
	}
}

// check leaves an access point after a failed call, if the connection is to blame.
func (r *radio) check() {
	if r.Ctx.Err() != nil || r.Client.Err() != nil {
		r.lose()
	}
}

// callFailed takes the failure of a call that another part has made. The caller doesn't hold the lock.
func (r *radio) callFailed(err error) {
	eng := r.engine
	eng.withheld.RefusedBy(r.list, err)
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.links.NoteSitesAnswer(err)
	r.check()
}

// hello greets the access point, with a look on behalf of s unless that is nil.
func (r *radio) hello(s *loader, looks []bidding.Look) {
	eng := r.engine
	sent := time.Now()
	hello := apapi.Hello{Tablet: eng.visitor.alias, Record: eng.placement.record, Proof: eng.visitor.proofs.of(r.ap, eng.placement.number()), Looks: looks, Views: eng.visitor.watched, Report: eng.reporter.Due(eng.situation())}
	hello.Awaited = eng.reporter.Awaited()
	hello.List = eng.withheld.List.Version()
	if s != nil {
		hello.Pass = s.view.edition.Pass()
	}
	r.hailed, eng.visitor.watched = true, nil
	eng.spawn(func() {
		ctx, cancel := context.WithTimeout(r.Ctx, link.AnswerWithin)
		defer cancel()
		welcome, err := eng.central.Hello(ctx, r.Client, hello)
		eng.withheld.RefusedBy(r.list, err)
		if err == nil {
			r.SetCluster(welcome.List.Cluster)
			r.isKnown.Store(true)
			eng.placement.follow(r, welcome.Record)
			eng.reporter.Answered(r.ap, hello.Report, hello.Awaited, eng.custodyIn(&welcome))
		}
		if err == nil && welcome.WantsManifest && s != nil {
			r.awaitManifest(ctx, s.view.edition) // before the offer, and so before any request to relay
		}

		eng.mu.Lock()
		defer eng.mu.Unlock()
		eng.links.NoteSitesAnswer(err)
		if err != nil || welcome.List.Cluster.Differs(hello.List.Cluster) {
			eng.visitor.report(hello.Views...)
			eng.reporter.PutBack(hello.Report)
		}
		switch {
		case err != nil:
			slog.Debug("an access point did not welcome the tablet", "ap", r.Client.Identity().Name, "error", err)
			r.lose() // a new connection looks again
		case eng.radio == r:
			r.welcomed(welcome)
			if s != nil {
				s.offered(r, welcome, sent)
			}
		}
	})
}

func (r *radio) welcomed(w apapi.Welcome) {
	eng := r.engine
	if r.ap == Unknown && w.AP >= 0 {
		r.ap = w.AP
		eng.trip.Identify(r.ap)
		r.announce()
	}
	if eng.placement.worksUnder(w.Number) { // it may have caught up with the tablet
		eng.lookAgain()
	}
	w.List.Epoch = w.ListEpoch
	eng.withheld.Welcomed(r.list, w.List, w.CutOff)
	eng.catalog.Welcomed(r.Site, w.Leases)
}

// lookAgain replaces the offers that the access point in range made under another placement.
func (eng *engine) lookAgain() {
	for _, s := range eng.loaders {
		if s.offeredBy != nil && s.offeredBy == eng.radio && s.offeredUnder != eng.placement.number() {
			s.offeredBy = nil
			s.fetch.Offered(nil)
			s.look(s.looks())
		}
	}
}

// look asks the access point in range what it has, if there is one.
func (s *loader) look(looks []bidding.Look) {
	r := s.view.engine.radio
	if r != nil {
		r.hello(s, looks)
	}
}

func (s *loader) offered(r *radio, w apapi.Welcome, sent time.Time) {
	eng := s.view.engine
	if s.stopped || s.outlined {
		return
	}
	for i, rung := range s.feed.rungs {
		if eng.placement.worksUnder(w.Number) {
			eng.note(history.Event{
				Kind: history.Offered, AP: r.ap, Number: w.Number, Track: rung.ID, Chunks: w.Offers[i].Placed, Took: time.Since(sent).Seconds(),
			})
		} else {
			w.Offers[i].Placed = nil
		}
	}
	s.offeredBy, s.offeredUnder = r, placement.Number{}
	if eng.placement.worksUnder(w.Number) {
		s.offeredUnder = w.Number
	}
	s.fetch.Offered(w.Offers)
	s.step()
}

// mostForwards leaves calls for chunks, hellos and manifests.
const mostForwards = 8

// forward makes a call that the access point passes on.
func forward[Question, Answer any](ctx context.Context, r *radio, call func(context.Context, Question) (Answer, error), q Question) (none Answer, err error) {
	err = r.forwards.Acquire(ctx, 1)
	if err != nil {
		return none, err
	}
	defer r.forwards.Release(1)
	return call(ctx, q)
}

// stage asks an access point ahead, through the one in range, to pull chunks.
func (s *loader) stage(staging bidding.Staging) {
	eng := s.view.engine
	r, request := eng.radio, apapi.Stage{Tablet: eng.visitor.alias, Staging: staging}
	eng.spawn(func() {
		ctx, cancel := context.WithTimeout(r.Ctx, link.AnswerWithin)
		defer cancel()
		staged, err := forward(ctx, r, r.Client.Stage, request)

		eng.mu.Lock()
		defer eng.mu.Unlock()
		if err == nil && !s.stopped {
			s.fetch.Staged(staged)
			s.step()
		}
	})
}
