package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/keep/origin/upstream"
)

// service is a node at work on one connection to etcd.
type service struct {
	*Node
	catalogue *catalogue.Catalogue
	// identity is the cluster's, and is set only with a bucket.
	identity string
	listing  listing
	lists    passengerLists
	lessor   lessor
	withheld *Withheld
	uploads  *replica.Intake
	keepers  []*keeper
	recorder *recorder
	mux      *http.ServeMux
	// mounted has the mounted part's metrics.
	mounted *prometheus.Registry
	// lent is what the mounted part was given, with what it has set there.
	lent *Host
}

// serve answers requests and looks after the stores, until ctx ends.
func (n *Node) serve(ctx context.Context, etcd *clientv3.Client) error {
	s := &service{
		Node: n, catalogue: catalogue.New(etcd, &n.guard.Revocations),
		uploads: replica.NewIntake(), mux: http.NewServeMux(), mounted: prometheus.NewRegistry(),
	}
	s.catalogue.Outside, s.catalogue.KeepReceipts = n.witness != nil, n.config.KeepReceipts
	s.catalogue.Leases.Longest, s.lessor.s = n.config.LongestLease, s
	s.catalogue.Clock, s.catalogue.Present = n.clock.now, n.clock.bounds
	s.withheld = &Withheld{authority: n.config.Authority, catalogue: s.catalogue, held: n.list.Holder, changed: make(chan struct{})}
	if n.borrower == nil {
		s.keepers = []*keeper{s.titleKeeper(), s.blobKeeper()}
	}
	s.recorder = newRecorder(s.catalogue, n.config.Authority)
	life := ctx
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.catalogue.Follow(ctx) })
	if n.witness != nil { // The embedded etcd has no quota.
		group.Go(func() error { s.catalogue.WatchQuota(ctx); return nil })
	}
	group.Go(func() error {
		if err := s.awaitFounding(ctx); err != nil {
			return err
		}
		err := checkKeys(s.config.Dir, s.config.Authority.Bundle, s.catalogue)
		if err != nil {
			return err
		}
		err = s.awaitStores(ctx)
		if err != nil {
			return err
		}
		for _, k := range s.keepers {
			_ = k.custodian.voidCounts(ctx) // Until that succeeds, the node is not healed.
		}
		// However soon the node stops, its step is then on record. At etcd's quota, it serves and tries again.
		if s.borrower == nil {
			_ = s.catalogue.RecordKeyStep(s.asItself(ctx), s.config.Authority)
		}
		n.clock.awaitSecondOpinion(ctx)
		s.lent = s.host(etcd)
		var run func(context.Context) error
		if n.config.Mount != nil {
			run, err = n.config.Mount(ctx, s.lent)
		}
		if err == nil {
			err = s.takeOverList(ctx)
		}
		if err != nil {
			return err
		}
		s.routes()
		if run != nil {
			group.Go(func() error { return run(ctx) })
		}
		for _, k := range s.keepers {
			group.Go(func() error { k.keep(ctx); return nil })
			group.Go(func() error { k.scrub(ctx); return nil })
			group.Go(func() error { k.watchPacks(ctx); return nil })
			shared, isBucket := k.custodian.(*bucketCustodian)
			if isBucket {
				group.Go(func() error { shared.relieveSweepers(ctx); return nil })
			}
			if isBucket && k.name == catalogue.Titles {
				group.Go(func() error { shared.pack(ctx); return nil })
			}
		}
		if n.config.S3 != nil {
			group.Go(func() error { return s.watchBucket(ctx) })
		}
		group.Go(func() error { s.withheld.announce(ctx); return nil })
		group.Go(func() error { return s.withheld.follow(ctx) })
		group.Go(func() error { s.keepOutlines(ctx); return nil })
		group.Go(func() error { s.recorder.run(ctx); return nil })
		s.startChores(ctx, group, etcd)
		n.service.Store(s)
		n.config.Log.Info("serving", "address", n.Addr(), "era", s.catalogue.Era())
		<-ctx.Done()
		n.service.Store(nil)
		return nil
	})
	err := group.Wait()
	if errors.Is(err, errRolledBack) { // The node stays up to say why, and to show the others.
		n.listFault.Store(new("stopped: " + err.Error()))
		n.config.Log.Error("stopped", "cause", err)
		<-life.Done()
		return nil
	}
	if errors.Is(err, catalogue.ErrDamaged) {
		return fmt.Errorf("%w: %w", member.ErrDamaged, err)
	}
	return err
}

// takeOverList returns once the catalogue has all that the node's saved list had, and is sure to be no older.
func (s *service) takeOverList(ctx context.Context) error {
	err := s.awaitSavedList(ctx)
	for err == nil {
		var isSure bool
		isSure, err = s.withheld.checkHistory(ctx)
		if err == nil && isSure && s.returns().inherit(s.asItself(ctx), s.borrower == nil) == nil {
			s.list.source.Store(s.withheld)
			s.guard.Revocations.Unknown.Store(false)
			s.hasOwnRevocations.Store(true)
			return nil
		}
		if err == nil && !pause.For(ctx, settleWait) {
			err = ctx.Err()
		}
	}
	return err
}

func (s *service) returns() returns {
	return returns{Withheld: s.withheld, guard: &s.guard, gate: s.gates.lists, settings: s.lent.TabletSettings.stored()}
}

// startChores starts those that differ between a node that votes and one that only serves.
func (s *service) startChores(ctx context.Context, group *errgroup.Group, etcd *clientv3.Client) {
	if s.borrower != nil {
		group.Go(func() error { s.borrower.followPurges(ctx, s.catalogue); return nil })
		group.Go(func() error { s.borrower.askWhileCutOff(ctx); return nil })
		return
	}
	s.lend(upstream.Lender{Etcd: etcd, Era: s.catalogue.Era()})
	group.Go(func() error { s.noteEra(); return nil })
	group.Go(func() error { s.examineTitles(ctx); return nil })
	group.Go(func() error { s.recordKeys(ctx); return nil })
	group.Go(func() error { s.lessor.forgetFormerTerms(ctx); return nil })
	group.Go(func() error { s.buryPurged(ctx); return nil })
	group.Go(func() error { s.archiveAudit(ctx); return nil })
	group.Go(func() error { s.catalogue.ExpireReceipts(ctx); return nil })
}

// awaitFounding returns once the mirror is current and the cluster has an era. The first node founds it.
func (s *service) awaitFounding(ctx context.Context) error {
	staged, err := readStaged(s.config.Dir, s.config.Authority.Bundle)
	if err != nil {
		return err
	}
	for {
		if err := s.catalogue.Sync(ctx); err != nil {
			s.config.Log.Debug("waiting for the catalogue", "error", err)
		} else if era := s.catalogue.Era(); era != 0 {
			return staged.finish(era, s.member == nil)
		} else if s.config.Number == 1 {
			err := s.mayFound(ctx, staged)
			if err == nil {
				err = s.catalogue.Found(ctx, staged.Era, staged.Records)
			}
			if errors.Is(err, errNotOurs) {
				return err
			} else if err != nil {
				s.config.Log.Warn("can't found the cluster yet", "error", err)
			}
		}
		if !pause.For(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (s *service) host(etcd *clientv3.Client) *Host {
	return &Host{
		Services: s, Self: s.group.Self, Peers: s.group.All, URLOf: s.group.URLOf, PeerHTTP: s.group.HTTP, Etcd: etcd, Era: s.catalogue.Era(), Memory: s.config.Memory,
		Mux: s.mux, Guard: &s.guard, Authority: s.config.Authority, Metrics: s.mounted, History: s.config.History, Log: s.config.Log,
		Forecasts: noForecasts{}, ServesOnly: s.borrower != nil,
	}
}

// IssueTokens implements Services.
func (s *service) IssueTokens(ctx context.Context, request originapi.TokenRequest) ([]trust.Token, error) {
	return s.catalogue.IssueTokens(ctx, request)
}

// Revoke implements Services.
func (s *service) Revoke(ctx context.Context, subjects ...originapi.Subject) error {
	return s.catalogue.Revoke(ctx, s.config.Authority, subjects...)
}

// healed reports whether this disk would give all that the catalogue names, or else whether it is too early to say.
func (s *service) healed(ctx context.Context, asker replica.Asker) (healed, checking bool) {
	ctx, cancel := context.WithTimeout(ctx, stateWait)
	defer cancel()
	var checks errgroup.Group
	for _, k := range s.keepers {
		checks.Go(func() error { return k.shelf.CheckTables(ctx, asker) })
	}
	err := checks.Wait()
	if err != nil {
		return false, errors.Is(err, replica.ErrChecking)
	}
	for _, k := range s.keepers {
		if !k.whole(ctx) {
			return false, false
		}
	}
	return true, false
}

func (s *service) missing() (objects int) {
	for _, k := range s.keepers {
		objects += len(k.lacks().lost)
	}
	return objects
}

// unhealed also counts the objects that this node could not store.
func (s *service) unhealed() (objects int) {
	for _, k := range s.keepers {
		objects += k.lacks().objects()
	}
	return objects
}
