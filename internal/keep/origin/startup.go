package origin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
)

// startup has the checks that a node passes before it serves. Node.serve gives their order.
type startup struct {
	borrower          *borrower
	catalogue         *catalogue.Catalogue
	config            *Config
	gates             *gates
	guard             *wire.Guard
	hasOwnRevocations *atomic.Bool
	hooks             *Hooks
	list              *ownList
	listFault         *atomic.Pointer[string]
	member            *member.Member
	sideFiles         sideFiles
	stores            *stores
	withheld          *Withheld
	bucketGuard       *bucketGuard
	issuer            *credentialIssuer
	ownLayout         func(era uint32) catalogue.Layout

	hasEpoch bool
}

// awaitFounding returns once the mirror is current and the cluster has an era. The first node founds it.
func (s *startup) awaitFounding(ctx context.Context) error {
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
			err := s.bucketGuard.mayFound(ctx, staged)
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

// awaitStores returns nil once the node is known to keep objects where its cluster does.
func (s *startup) awaitStores(ctx context.Context) error {
	if s.borrower != nil {
		return nil
	}
	for {
		err := s.checkLayout(ctx)
		if err == nil && s.stores.bucket() != nil {
			err = s.bucketGuard.joinBucket(ctx)
		}
		if err == nil || errors.Is(err, errNotOurs) || errors.Is(err, errOtherLayout) {
			return err
		}
		if !pause.For(ctx, settleWait) {
			return ctx.Err()
		}
	}
}

// checkLayout compares the node's flags with the store that this era was prepared in, and with the flags of its first node.
func (s *startup) checkLayout(ctx context.Context) error {
	own := s.ownLayout(s.catalogue.Era())
	layout, err := s.catalogue.Layout(ctx, func(recorded catalogue.Layout) catalogue.Layout {
		if leavesOpen(recorded, own) {
			return own
		}
		return recorded
	})
	if err != nil {
		return err
	}
	return checkFits(own, layout)
}

// beginEpoch returns once the changes from now on can be told from any that the cluster has lost, or etcd is at its quota.
func (s *startup) beginEpoch(ctx context.Context) {
	for running := true; running; running = pause.For(ctx, settleWait) {
		err := s.catalogue.Withheld.BeginEpoch(ctx)
		if s.hasEpoch = err == nil; s.hasEpoch || errors.Is(err, catalogue.ErrQuota) {
			return
		}
	}
}

// beginEpochLate waits for etcd to have room again.
func (s *startup) beginEpochLate(ctx context.Context) {
	for !s.hasEpoch && pause.For(ctx, settleWait) {
		s.beginEpoch(ctx)
	}
}

// takeOverList returns once the catalogue has all that the node's saved list had, and is sure to be no older.
func (s *startup) takeOverList(ctx context.Context) error {
	err := s.awaitSavedList(ctx)
	if err != nil {
		return err
	}
	defer s.listFault.Store(nil)
	for running := true; running; running = pause.For(ctx, settleWait) {
		isSure, err := s.withheld.checkHistory(ctx)
		if err != nil {
			return err
		} else if !isSure {
			s.sayWhyItWaits("its saved list of what is withheld is ahead of the catalogue, and no majority answers")
			continue
		}
		err = s.returns().inherit(s.issuer.asItself(ctx), s.borrower == nil)
		if err == nil {
			s.list.source.Store(s.withheld)
			s.guard.Revocations.Unknown.Store(false)
			s.hasOwnRevocations.Store(true)
			return nil
		} else if ctx.Err() == nil {
			s.sayWhyItWaits("the catalogue can't take in its saved list of what is withheld: " + err.Error())
		}
	}
	return ctx.Err()
}

// sayWhyItWaits has the node give a reason for not serving, and logs each new one.
func (s *startup) sayWhyItWaits(reason string) {
	fault := "waiting: " + reason
	if last := s.listFault.Swap(&fault); last == nil || *last != fault {
		s.config.Log.Warn("not serving yet", "cause", reason)
	}
}

func (s *startup) returns() returns {
	return returns{Withheld: s.withheld, guard: s.guard, gate: s.gates.lists, settings: s.hooks.TabletSettings.stored()}
}
