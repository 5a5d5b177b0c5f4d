package drill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// apsForEachFault is the number of access points among which one has a fault at any time.
	apsForEachFault = 25
	// longestHealing is how long an origin node may take to heal before the drill fails.
	longestHealing = 5 * time.Minute
)

// A fault is done to a node, lasts for a while, and is over when it returns.
type fault struct {
	name string
	do   func(*saboteur, context.Context, *cluster.Node) error
}

// Outages lose nothing that was written, so any number of origin nodes may have one at once. A
// damage may be done to one only when all are healed.
var (
	outages = []fault{
		{"kill", (*saboteur).kill}, {"power loss", (*saboteur).powerLoss}, {"pause", (*saboteur).pause},
		{"partition", (*saboteur).partition}, {"one-way partition", (*saboteur).oneWay},
	}
	damages = []fault{
		{"wipe", (*saboteur).wipe}, {"rollback", (*saboteur).rollBack}, {"flipped bits", (*saboteur).flip}, {"full disk", (*saboteur).fill},
	}
)

// A saboteur injects one fault after another, until the end of the window.
type saboteur struct {
	*Drill
	rng  *rand.Rand
	busy *sync.Map // of the nodes that some saboteur is at
}

// sabotage injects random faults, within the fault budget, while titles are republished.
func (d *Drill) sabotage(ctx context.Context) error {
	c := d.Cluster
	group, ctx := errgroup.WithContext(ctx)
	busy, streams := &sync.Map{}, uint64(0)
	repeat := func(gap float64, step func(*saboteur) error) {
		streams++
		s := &saboteur{d, rand.New(rand.NewPCG(d.options.Seed, streams)), busy}
		group.Go(func() error {
			for s.wait(ctx, gap/2, gap*3/2) {
				if err := step(s); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for range max(1, len(c.APs)/apsForEachFault) {
		repeat(2, func(s *saboteur) error { return s.inject(ctx, slices.Concat(outages, damages), c.APs) })
	}
	repeat(15, func(s *saboteur) error { return s.inject(ctx, outages, c.Origins) })
	repeat(300, func(s *saboteur) error { return s.blackOut(ctx) })
	if len(c.Origins) > 1 {
		repeat(20, func(s *saboteur) error { return errors.Join(s.inject(ctx, damages, c.Origins), s.awaitHealing(ctx)) })
	}
	repeat(10, func(s *saboteur) error { return s.republish(ctx) })
	return group.Wait()
}

// wait sleeps for a random time, and reports whether the window is still open.
func (s *saboteur) wait(ctx context.Context, least, most float64) bool {
	end := s.options.City.ScoreToS
	return s.sleepUntil(ctx, min(max(s.now(), 0)+least+s.rng.Float64()*(most-least), end)) && s.now() < end
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func (s *saboteur) inject(ctx context.Context, faults []fault, nodes []*cluster.Node) error {
	f, n := pick(s.rng, faults), pick(s.rng, nodes)
	if _, taken := s.busy.LoadOrStore(n, true); taken {
		return nil
	}
	defer s.busy.Delete(n)
	s.note(f.name, n)
	if err := f.do(s, ctx, n); err != nil {
		return fmt.Errorf("%s on %s: %w", f.name, n.Name, err)
	}
	return nil
}

func (d *Drill) note(fault string, n *cluster.Node) {
	role, level := "access point", slog.LevelDebug
	if slices.Contains(d.Cluster.Origins, n) {
		role, level = "origin node", slog.LevelInfo
	}
	slog.Log(context.Background(), level, "fault", "kind", fault, "node", n.Name, "at_s", int(d.now()))
	d.trace.Add(trace.Entry{Fault: role + ": " + fault})
}

// blackOut takes the power from all origin nodes at once.
func (s *saboteur) blackOut(ctx context.Context) (err error) {
	for _, n := range s.Cluster.Origins {
		for _, taken := s.busy.LoadOrStore(n, true); taken; _, taken = s.busy.LoadOrStore(n, true) {
			time.Sleep(pollEvery)
		}
		defer s.busy.Delete(n)
	}
	for _, n := range s.Cluster.Origins {
		s.note("power loss on all", n)
		n.PowerOff()
	}
	s.last(ctx)
	for _, n := range s.Cluster.Origins {
		err = errors.Join(err, n.PowerOn())
	}
	return err
}

// last lets a fault last: less than it takes to be noticed, or several times more.
func (s *saboteur) last(ctx context.Context) { s.wait(ctx, 0.1, pick(s.rng, []float64{3, 25})) }

func (s *saboteur) kill(ctx context.Context, n *cluster.Node) error {
	if err := n.Kill(); err != nil {
		return err
	}
	s.last(ctx)
	return n.PowerOn()
}

func (s *saboteur) powerLoss(ctx context.Context, n *cluster.Node) error {
	s.powerOff(n)
	s.last(ctx)
	return s.powerOn(n)
}

func (s *saboteur) pause(ctx context.Context, n *cluster.Node) error {
	if err := n.Pause(true); err != nil {
		return err
	}
	s.last(ctx)
	return n.Pause(false)
}

// partition cuts a node off from all other nodes, or from one origin node. Tablets still reach it.
func (s *saboteur) partition(ctx context.Context, n *cluster.Node) error {
	other := s.other(n)
	return s.drop(ctx, [2]*cluster.Node{n, other}, [2]*cluster.Node{other, n})
}

func (s *saboteur) oneWay(ctx context.Context, n *cluster.Node) error {
	other := s.other(n)
	return s.drop(ctx, pick(s.rng, [][2]*cluster.Node{{n, other}, {other, n}}))
}

// other picks an origin node, or nil for everyone.
func (s *saboteur) other(n *cluster.Node) *cluster.Node {
	if other := pick(s.rng, s.Cluster.Origins); other != n && s.rng.IntN(2) == 0 {
		return other
	}
	return nil
}

func (s *saboteur) drop(ctx context.Context, ways ...[2]*cluster.Node) (err error) {
	for _, way := range ways {
		undo, dropErr := cluster.Drop(ctx, way[0], way[1])
		if dropErr != nil {
			return dropErr
		}
		defer func() { err = errors.Join(err, undo(ctx)) }()
	}
	s.last(ctx)
	return nil
}

func (s *saboteur) wipe(_ context.Context, n *cluster.Node) error {
	return errors.Join(n.Wipe(), n.PowerOn())
}

func (s *saboteur) rollBack(ctx context.Context, n *cluster.Node) error {
	if err := errors.Join(n.Snapshot(), n.PowerOn()); err != nil {
		return err
	}
	s.wait(ctx, 10, 40)
	return errors.Join(n.RollBack(), n.PowerOn())
}

// flip damages any of a node's files, and on an access point some chunks as well.
func (s *saboteur) flip(_ context.Context, n *cluster.Node) error {
	const files, chunks = 2, 20
	if ap := int32(slices.Index(s.Cluster.APs, n)); ap >= 0 {
		s.history.Record(history.Event{Kind: history.Damaged, AP: ap, Count: files})
		if err := s.corrupt(ap, chunks, s.rng); err != nil {
			return err
		}
	}
	if err := n.FlipBits(files, s.rng); err != nil || s.rng.IntN(2) == 0 {
		return err
	}
	return n.PowerOn() // Some files are read only at a start.
}

func (s *saboteur) fill(ctx context.Context, n *cluster.Node) error {
	if err := n.SetFull(ctx, true); err != nil {
		return err
	}
	s.wait(ctx, 10, 40)
	return n.SetFull(ctx, false)
}

func (s *saboteur) awaitHealing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longestHealing)
	defer cancel()
	var nodes []originapi.Node
	var err error
	for pause.For(ctx, time.Second) {
		nodes, err = s.Cluster.Operator.Nodes(ctx)
		if err == nil && !slices.ContainsFunc(nodes, func(n originapi.Node) bool { return !n.Healed || n.Problem != "" }) {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("the origin has not healed in %v: %+v", longestHealing, nodes), err)
}

// republish keeps publishing and rollouts going. A publisher may be told no, but never a lie.
func (s *saboteur) republish(ctx context.Context) error {
	title := int32(s.rng.IntN(len(s.options.City.Titles)))
	if s.options.City.Titles[title].Status != scenario.StatusLive {
		return nil
	}
	if err := s.catalogue.publish(ctx, title); err != nil {
		slog.Warn("a republish failed", "err", err)
	}
	return nil
}
