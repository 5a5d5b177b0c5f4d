package faultsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

// season is a run of changes that last until it is mended, as they do in a large fleet.
type season struct {
	*world
	withdrawn []plan.Track
	away      []*accessPoint
}

func (s *season) changes() []fault {
	with := func(change func()) func(*world) { return func(*world) { change() } }
	return []fault{
		{"read-only disk", 2, with(func() { pick(s.world, s.aps[:2]).full = true })},
		{"site away", 3, with(s.leave)},
		{"site back", 2, with(s.comeBack)},
		{"hold", 2, with(func() { s.registry.held = !s.registry.held })},
		{"release", 5, with(s.release)},
		{"withdrawal", 2, with(s.withdraw)},
		{"title back", 2, with(s.republish)},
		{"purge", 3, with(s.purgeOne)},
		{"missing chunk", 2, with(s.loseChunk)},
		{"resize", 1, with(s.resize)},
		{"rollback", 2, with(func() { s.leading().command(rollout.Command{Rollback: true}) })},
		{"new access point", 1, (*world).addAP},
		{"leader crash", 1, with(func() { s.leading().crash(s.outage()) })},
	}
}

func (s *season) leave() {
	a := pick(s.world, s.aps[2:6])
	if a.up {
		a.up, s.away = false, append(s.away, a)
	}
}

func (s *season) comeBack() {
	if len(s.away) > 0 {
		s.away[0].start()
		s.away = s.away[1:]
	}
}

func (s *season) release() {
	for range 1 + s.IntN(4) {
		s.publish()
	}
	s.list(s.registry.tracks)
}

func (s *season) withdraw() {
	track := pick(s.world, s.registry.tracks)
	s.withdrawn = append(s.withdrawn, track)
	s.unlist(track.ID)
}

func (s *season) republish() {
	if len(s.withdrawn) > 0 {
		s.list(append(slices.Clone(s.registry.tracks), s.withdrawn[0]))
		s.withdrawn = s.withdrawn[1:]
	}
}

func (s *season) purgeOne() { s.purge(pick(s.world, s.registry.tracks).ID) }

func (s *season) loseChunk() {
	s.publish()
	s.list(s.registry.tracks)
	s.registry.missing[chunk.ID{Track: s.registry.lastTrack, Index: s.Int32N(4)}] = true
}

func (s *season) resize() {
	a := s.aps[6]
	a.quota = s.registry.diskBytes * (3 + s.Int64N(2)) / 4
	a.crash(1, func() {})
}

// watchDisks fails the run if one of the first access points has far fewer copies than most.
func (s *season) watchDisks(aps []*accessPoint) {
	var held []int
	for _, a := range aps {
		held = append(held, len(a.disk.intact))
	}
	usual := slices.Sorted(slices.Values(held))[len(held)/2]
	if i := slices.Index(held, slices.Min(held)); 4*held[i] < usual {
		s.must(fmt.Errorf("%s is sound, and has %d copies where most have %d", aps[i].name, held[i], usual))
	}
	s.after(1, func() { s.watchDisks(aps) })
}

// restsTruly fails unless the leader comes to rest, and its status then says all that is amiss.
func (s *season) restsTruly() error {
	stage, err := s.rest()
	if err != nil {
		return err
	}
	able := slices.DeleteFunc(s.members(), func(a *accessPoint) bool { return a.full })
	if short := s.belowTargets(able); short > 0 && stage != "shortfall" && stage != "missing" {
		return fmt.Errorf("settled at stage %q with %d copies missing", stage, short)
	}
	table := s.active().Table
	unplaced := slices.ContainsFunc(s.registry.tracks, func(t plan.Track) bool { return table.Entry(t.ID) == nil })
	if unplaced && !s.registry.held && s.state().Active.Basis.Reason != rollout.ReasonRollback {
		return errors.New("settled with a live title unplaced")
	}
	return nil
}

func (s *season) mend() {
	for len(s.away) > 0 {
		s.comeBack()
	}
	for _, a := range s.aps {
		a.full = false
	}
	s.registry.held = false
	clear(s.registry.missing)
}

func TestRepairEndsAndNoSoundDiskIsEmptiedWhileFaultsLast(t *testing.T) {
	forSeeds(t, max(*schedules/5, 1), func(seed uint64, trace func(string, ...any)) (*world, error) {
		s := &season{world: newWorld(seed, 3, 16)}
		s.registry.missing = map[chunk.ID]bool{}
		for range 16 {
			s.publish()
		}
		s.list(s.registry.tracks)
		err := s.settle()
		if err != nil {
			return s.world, err
		}
		s.trace = trace
		s.watchDisks(slices.Clone(s.aps))
		for range 4 + s.IntN(12) {
			s.strike(s.changes())
			s.runUntil(s.now + s.ExpFloat64()*20)
		}
		whileFaultsLast := s.restsTruly()
		s.mend()
		s.runUntil(s.now + 15)
		return s.world, errors.Join(whileFaultsLast, s.settle(), s.judge())
	})
}
