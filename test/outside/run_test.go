//go:build linux

package outside

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// run builds a town, loads it under faults, lets it recover, and takes stock.
func (t *town) run(ctx context.Context, progress func(string)) error {
	if err := t.build(ctx); err != nil {
		return err
	}
	progress("the first placement is served")
	if err := t.tryRoles(ctx); err != nil {
		return err
	}

	var clients, operators sync.WaitGroup
	loading, unload := context.WithCancel(ctx)
	defer clients.Wait()
	defer unload()
	var troubled []int
	if err := t.startClients(loading, &clients, t.bundle, &troubled); err != nil {
		return err
	}
	trouble, calm := context.WithTimeout(ctx, t.length)
	defer calm()
	for i := range 2 {
		operators.Go(func() { t.operate(trouble, t.rng("operator", i)) })
	}
	err := t.sabotage(trouble, &troubled)
	calm()
	if operators.Wait(); err != nil {
		return err
	}
	progress("the faults are over")
	lost := t.recover(ctx)
	progress("repair has ended")
	unload()
	clients.Wait()
	if err := t.takeInventory(ctx, lost); err != nil {
		return err
	}
	if err := t.fallSilent(ctx); err != nil {
		return err
	}
	if err := t.stealTablet(ctx); err != nil {
		return err
	}
	return t.steal(ctx, lost)
}

func (t *town) startClients(ctx context.Context, group *sync.WaitGroup, prober trust.Dialer, troubled *[]int) error {
	for i := range t.plan.tablets {
		var car vehicle
		rng := t.rng("road", i)
		car.enter(ctx, pick(rng, t.aps).address)
		group.Go(func() {
			for rest(ctx, rng, time.Second, 6*time.Second) {
				car.enter(ctx, pick(rng, t.aps).address)
			}
		})
		tablet, err := t.addTablet(ctx, &car, i%3 != 1, group)
		if err != nil {
			return err
		}
		group.Go(func() { t.watch(ctx, t.rng("player", i), tablet) })
		group.Go(func() {
			t.probe(ctx, t.rng("probe", i), prober, func() []int {
				all := noted(t.recorder, troubled)
				return all[max(0, len(all)-3*t.apSaboteurs()):]
			})
		})
	}
	if prober != trust.Dialer(t.operator) { // Only the operator is offered the copies of a purged version.
		group.Go(func() { t.probe(ctx, t.rng("operator's probe", 0), t.operator, func() []int { return nil }) })
	}
	// With several for each node, some are waiting at it when it comes out of a pause.
	for i := range 2 * len(t.origins) {
		group.Go(func() { t.question(ctx, t.rng("question", i), i%len(t.origins)) })
	}
	return nil
}

func (t *town) apSaboteurs() int { return 2 + len(t.aps)/50 }

// sabotage stays within the fault budget: outages come at any time, and to any number of origin
// nodes, but a disk is damaged only when all are healed.
func (t *town) sabotage(ctx context.Context, troubled *[]int) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := range t.apSaboteurs() {
		s := saboteur{t, t.rng("access point faults", i)}
		group.Go(func() error {
			return s.deal(ctx, slices.Concat(outages, damages), time.Second, func(kind string) error {
				ap := s.rng.IntN(len(t.aps))
				note(t.recorder, troubled, ap)
				return s.inject(ctx, kind, t.aps[ap])
			})
		})
	}
	group.Go(func() error {
		s := saboteur{t, t.rng("origin outages", 0)}
		return s.deal(ctx, slices.Concat(outages, outages, []string{blackout}), t.longestFault, func(kind string) error {
			if kind == blackout {
				return s.blackOut(ctx)
			}
			return s.inject(ctx, kind, pick(s.rng, t.origins))
		})
	})
	group.Go(func() error {
		s := saboteur{t, t.rng("origin damage", 0)}
		return s.deal(ctx, slices.Concat(damages, []string{rolledBackAlone, flippedAlone}), t.longestFault, func(kind string) error {
			if kind == rolledBackAlone || kind == flippedAlone {
				return errors.Join(s.damageWithANodeAway(ctx, kind), t.awaitHealed(context.WithoutCancel(ctx)))
			}
			return errors.Join(s.inject(ctx, kind, pick(s.rng, t.origins)), t.awaitHealed(context.WithoutCancel(ctx)))
		})
	})
	return group.Wait()
}

func (t *town) whole(s *fleetapi.Status) bool {
	return s.Settled && s.Unplaced == 0 && s.Fleet.Up == len(t.aps) && s.Repair == nil
}

// recover waits for a whole cluster, takes 5% of its access points away for good, and waits for repair.
func (t *town) recover(ctx context.Context) (lost []int) {
	t.must(nothingLost, "the origin heals", func() error { return t.awaitHealed(ctx) })
	t.must(nothingLost, "a publish works again", func() error {
		return until(ctx, func(ctx context.Context, _ int) error { return t.change(ctx, publish, t.titles[1]) })
	})
	t.must(onePlacement, "the last rollout ends, with every access point back", func() error {
		return t.await(ctx, t.whole)
	})
	t.lookUpAll(ctx)
	t.censusOfAll(ctx, beforeCut, nil)
	lost = t.rng("cut", 0).Perm(len(t.aps))[:max(1, len(t.aps)/20)]
	t.must(nothingLost, "repair ends", func() (err error) {
		for _, ap := range lost {
			note(t.recorder, &t.Faults, fault{span{t.now(), forever}, t.aps[ap].name, lostForGood})
			err = errors.Join(err, t.aps[ap].kill())
		}
		return errors.Join(err, t.await(ctx, func(s *fleetapi.Status) bool {
			return s.Settled && s.Repair != nil && s.Repair.LostAPs == len(lost) && slices.Contains([]string{"done", "exempt", "shortfall"}, s.Repair.Stage)
		}))
	})
	return lost
}

func (t *town) lookUpAll(ctx context.Context) {
	t.must(nothingLost, "every origin node answers for every title", func() (err error) {
		for origin := range t.origins {
			for _, p := range t.titles {
				if !t.lookUp(ctx, origin, p.name) {
					err = errors.Join(err, errors.New(t.origins[origin].name+" has no answer for "+p.name))
				}
			}
		}
		return err
	})
}

// takeInventory asks every access point for all its offers, and each origin node for every title.
func (t *town) takeInventory(ctx context.Context, lost []int) error {
	t.lookUpAll(ctx)
	t.censusOfAll(ctx, final, lost)
	// The first round finds any damage that the scrubbers have not, and the second has no peer's help.
	for origin := range t.origins {
		t.readAll(ctx, origin, false)
	}
	t.must(nothingLost, "the origin is healed at the end", func() error { return t.awaitHealed(ctx) })
	for origin, alone := range t.origins {
		if err := errors.Join(signalAll(t.origins, syscall.SIGSTOP), alone.signal(syscall.SIGCONT)); err != nil {
			return err
		}
		t.readAll(ctx, origin, true)
	}
	return signalAll(t.origins, syscall.SIGCONT)
}

func (t *town) censusOfAll(ctx context.Context, round census, but []int) {
	t.must(onePlacement, "every access point answers", func() error {
		var group errgroup.Group
		group.SetLimit(16)
		for ap := range t.aps {
			if !slices.Contains(but, ap) {
				group.Go(func() error { return t.census(ctx, round, ap) })
			}
		}
		return group.Wait()
	})
}

func (t *town) census(ctx context.Context, round census, ap int) error {
	return until(ctx, func(ctx context.Context, _ int) error {
		v, err := t.visit(ctx, ap, t.operator)
		if err != nil {
			return err
		}
		defer v.client.Close()
		for tracks := range slices.Chunk(noted(t.recorder, &t.Manifests), apapi.MaxLooks) {
			if _, err := v.look(ctx, tracks, round); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *town) readAll(ctx context.Context, origin int, alone bool) {
	var group errgroup.Group
	group.SetLimit(8)
	for _, c := range t.Changes {
		if c.Verb == publish && c.Err == "" && !purged(t.Changes, c.Title, c.Edition, forever) {
			group.Go(func() error {
				for index := range c.Hashes {
					if !t.readBack(ctx, origin, c, index, alone) && alone {
						break // Each further one would wait for the paused peers.
					}
				}
				return nil
			})
		}
	}
	_ = group.Wait() // The answers are in the record.
}
