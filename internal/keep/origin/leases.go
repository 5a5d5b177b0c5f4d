package origin

import (
	"context"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/model/lease"
)

// A lessor grants leases, and takes the operator's choice of their term.
type lessor struct {
	catalogue *catalogue.Catalogue
	clock     *majorityClock
	config    *Config
	gates     *gates
	guard     *wire.Guard
	hooks     *Hooks
	settings  *settingsReader
	syncer    *mirrorSync
	withheld  *Withheld
	nodes     func(ctx context.Context) []originapi.Node

	mu     sync.Mutex
	latest *leasable
	// opened is when the node last saw a version open that had been closed, or else when it first looked.
	opened time.Time
}

// leasable is the titles, until one of them changes.
type leasable struct {
	*lease.Source
	stale <-chan struct{}
	// whole is encoded once for all who have nothing.
	whole func() ([]byte, error)
}

func (l *lessor) titlesAt(now time.Time) *leasable {
	if l.latest != nil && l.latest.HoldsAt(now) {
		select {
		case <-l.latest.stale:
		default:
			return l.latest
		}
	}
	source, stale := l.catalogue.Leases.Source(now)
	if l.latest == nil || source.OpensAny(l.latest.Source) {
		l.opened = time.Now()
	}
	l.latest = &leasable{source, stale, sync.OnceValues(func() ([]byte, error) { return wire.CBOR.Marshal(source.Whole()) })}
	return l.latest
}

// lastOpening gives the Opened of PassTerms.
func (l *lessor) lastOpening() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.titlesAt(l.clock.read().earliest)
	return l.opened.UnixMilli()
}

// titles gives them as the mirror has them now, and their mark.
func (l *lessor) titles() (*leasable, lease.Mark, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	present := l.clock.read()
	titles := l.titlesAt(present.earliest)
	if !titles.HoldsAt(present.latest) {
		return nil, lease.Mark{}, errClocksDiffer
	}
	return titles, titles.MarkAt(present.earliest), nil
}

func (t *leasable) changesSince(has lease.Mark) ([]byte, error) {
	if has.Root == t.Root() {
		return nil, nil
	}
	changes := t.Since(has)
	if changes.Whole {
		return t.whole()
	}
	return wire.CBOR.Marshal(changes)
}

func (l *lessor) grant(r *http.Request, ask originapi.LeaseAsk) (grant originapi.Grant, err error) {
	if len(ask.Nonce) > originapi.MaxNonceBytes {
		return grant, wire.Errorf(http.StatusBadRequest, "the nonce is longer than %d bytes", originapi.MaxNonceBytes)
	}
	err = l.gates.askEtcd(r.Context(), func(ctx context.Context) error {
		if l.syncer.syncAlone(ctx, l.hooks.TabletSettings.withKey(l.catalogue.Leases.Keys()...)...) {
			return nil
		}
		return l.catalogue.Sync(ctx)
	})
	if err == nil {
		_, err = l.guard.Caller(r, trust.RoleAP)
	}
	if err == nil {
		err = l.withheld.checkOpen()
	}
	if err != nil {
		return grant, err
	}
	// The term is read before the rest. A later one could be longer than a change in between has waited for.
	term := min(l.catalogue.Leases.Term(), l.config.LongestLease)
	if term == 0 {
		return grant, wire.Errorf(http.StatusNotFound, "the origin grants no leases")
	}
	list := l.catalogue.Withheld.Version() // So is this, so that the lease allows for all of it.
	titles, mark, err := l.titles()
	if err != nil {
		return grant, err
	}
	ask.Has.At = min(ask.Has.At, mark.At) // The changes up to a later time would show when each embargo ends.
	grant.Changes, err = titles.changesSince(ask.Has)
	if err != nil {
		return grant, err
	}
	err = wire.Hold(r.Context(), int64(len(grant.Changes)))
	if err != nil {
		return grant, err
	}
	settings, err := l.settings.tabletSettings(r.Context())
	if err != nil {
		return grant, err
	}
	if ask.List != nil {
		grant.Withheld = l.withheld.After(*ask.List)
	} else {
		grant.Revocations = l.withheld.RevocationsAfter(ask.Revocations)
	}
	granted := lease.Lease{Nonce: ask.Nonce, Term: term, Mark: mark, Holder: ask.Holder}
	grant.Lease, err = originapi.FullLease{Lease: granted, Settings: settings, List: list}.Sign(l.config.Authority)
	return grant, err
}

func (l *lessor) state(*http.Request) (originapi.LeaseState, error) {
	leases := l.catalogue.Leases
	return originapi.LeaseState{Seconds: leases.Term().Seconds(), AllEndIn: leases.WaitForAll().Seconds()}, nil
}

func (l *lessor) setTerm(r *http.Request, asked originapi.LeaseTerm) (originapi.LeaseTerm, error) {
	term, err := lease.TermOf(asked.Seconds)
	if err != nil {
		return asked, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	return asked, l.catalogue.Leases.SetTerm(r.Context(), term, func() error { return l.allAllow(r.Context(), term) })
}

// allAllow returns nil if every node would wait for leases of a term, even after a restore. An earlier release waits for none.
func (l *lessor) allAllow(ctx context.Context, term time.Duration) error {
	for _, node := range l.nodes(ctx) {
		if node.LongestLease < term.Seconds() {
			return wire.Errorf(http.StatusConflict, "%s has not allowed leases of %v: every node must be up, upgraded, and started with --longest-lease %v or more",
				node.Name, term, term)
		}
	}
	return nil
}

// forgetFormerTerms returns when ctx ends.
func (l *lessor) forgetFormerTerms(ctx context.Context) {
	for pause.For(ctx, time.Second) {
		_ = l.catalogue.Leases.ForgetFormer(ctx) // Until a node succeeds, one that starts only waits longer.
	}
}

// PassTerms is part of Host.
func (l *lessor) PassTerms() originapi.PassTerms {
	c := l.catalogue
	sincePurge := time.Since(c.Library.LastPurge())
	now := l.clock.read().latest
	purged := now.Add(-sincePurge)
	terms := originapi.PassTerms{Now: now.Unix(), Purged: purged.Unix(), Leases: c.Leases.Term() > 0, Era: c.Era(), Lineage: c.Library.Lineage()}
	if terms.Leases {
		terms.Opened = l.lastOpening()
	}
	return terms
}
