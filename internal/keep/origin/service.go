package origin

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/keep/origin/upstream"
)

// serve answers requests and looks after the stores, until ctx ends.
func (n *Node) serve(ctx context.Context, etcd *clientv3.Client) error {
	s := newService(n, etcd)
	life := ctx
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.catalogue.Follow(ctx) })
	if n.witness != nil { // The embedded etcd has no quota.
		group.Go(func() error { s.catalogue.WatchQuota(ctx); return nil })
	}
	group.Go(func() error {
		if err := s.startup.awaitFounding(ctx); err != nil {
			return err
		}
		err := checkKeys(n.config.Dir, n.config.Authority.Bundle, s.catalogue)
		if err != nil {
			return err
		}
		err = s.startup.awaitStores(ctx)
		if err != nil {
			return err
		}
		for _, m := range s.maintainers {
			_ = m.backend.voidCounts(ctx) // Until that succeeds, the node is not healed.
		}
		// However soon the node stops, its step is then on record. At etcd's quota, it serves and tries again.
		if n.borrower == nil {
			s.startup.beginEpoch(ctx)
			_ = s.catalogue.Credentials.RecordKeyStep(s.issuer.asItself(ctx), n.config.Authority)
		}
		n.clock.awaitSecondOpinion(ctx)
		s.host.Era, s.host.Cluster = s.catalogue.Era(), s.catalogue.Withheld.Version().Cluster
		var run func(context.Context) error
		if n.config.Mount != nil {
			run, err = n.config.Mount(ctx, s.host)
		}
		if err == nil {
			err = s.startup.takeOverList(ctx)
		}
		if err != nil {
			return err
		}
		s.router.routes()
		if run != nil {
			group.Go(func() error { return run(ctx) })
		}
		for _, m := range s.maintainers {
			group.Go(func() error { m.keep(ctx); return nil })
			group.Go(func() error { m.scrub(ctx); return nil })
			group.Go(func() error { m.mendFromCity(ctx); return nil })
			group.Go(func() error { m.watchPacks(ctx); return nil })
			shared, isBucket := m.backend.(*bucketBackend)
			if isBucket {
				group.Go(func() error { shared.relieveSweepers(ctx); return nil })
			}
			if isBucket && m.name == catalogue.Titles {
				group.Go(func() error { shared.pack(ctx, m.betweenSweeps); return nil })
			}
		}
		if n.config.S3 != nil {
			group.Go(func() error { return s.bucketGuard.watchBucket(ctx) })
		}
		group.Go(func() error { s.withheld.announce(ctx); return nil })
		group.Go(func() error { return s.withheld.follow(ctx) })
		group.Go(func() error { s.manifests.keepOutlines(ctx); return nil })
		group.Go(func() error { s.recorder.run(ctx); return nil })
		n.startChores(ctx, s, group, etcd)
		n.service.Store(s)
		n.config.Log.Info("serving", "address", n.Addr(), "era", s.catalogue.Era())
		if n.config.Authority.Bundle.IsTrial() {
			n.config.Log.Warn("this origin is a trial, which no device or operator of the one in service can reach")
		}
		<-ctx.Done()
		n.service.Store(nil)
		return nil
	})
	err := group.Wait()
	if errors.Is(err, errRolledBack) {
		n.stayStopped(life, err)
		return nil
	}
	if errors.Is(err, catalogue.ErrDamaged) {
		return fmt.Errorf("%w: %w", member.ErrDamaged, err)
	}
	return err
}

// stayStopped keeps the node up until ctx ends, to say why it has stopped and to show the others.
func (n *Node) stayStopped(ctx context.Context, cause error) {
	n.listFault.Store(new("stopped: " + cause.Error()))
	n.config.Log.Error("stopped", "cause", cause)
	if n.borrower != nil {
		n.list.showVoters(ctx)
	}
	<-ctx.Done()
}

// startChores starts those that differ between a node that votes and one that only serves.
func (n *Node) startChores(ctx context.Context, s *service, group *errgroup.Group, etcd *clientv3.Client) {
	if n.borrower != nil {
		group.Go(func() error { n.borrower.followPurges(ctx, s.catalogue); return nil })
		group.Go(func() error { n.borrower.askWhileCutOff(ctx); return nil })
		return
	}
	s.router.lend(upstream.Lender{Etcd: etcd, Era: s.catalogue.Era()})
	group.Go(func() error { s.startup.beginEpochLate(ctx); return nil })
	group.Go(func() error { s.startup.noteEra(); return nil })
	group.Go(func() error { s.examiner.examineTitles(ctx); return nil })
	group.Go(func() error { s.issuer.recordKeys(ctx); return nil })
	group.Go(func() error { s.lessor.forgetFormerTerms(ctx); return nil })
	group.Go(func() error { s.remover.compactPurged(ctx); return nil })
	group.Go(func() error { s.audit.archiveAudit(ctx); return nil })
	group.Go(func() error { s.catalogue.Commands.ExpireReceipts(ctx); return nil })
}
