// Package compare simulates one scenario under the product and under its peers, and writes the
// results as a table and plots.
package compare

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"

	"velmora.example/roadside.git/internal/plan/peer"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim"
	"velmora.example/roadside.git/internal/sim/tablets"
)

// floor is the peer with unlimited disks. It is no rival.
const floor = "everything"

// A Pair is one placement with one kind of tablet.
type Pair struct {
	Placement string       `json:"placement"`
	Tablet    tablets.Kind `json:"tablet"`
}

func (p Pair) String() string { return fmt.Sprintf("%s + %s", p.Placement, p.Tablet) }

// Product is the pair that roadside runs.
var Product = Pair{sim.Scatter, tablets.Full}

// A Row is one pair's result.
type Row struct {
	Pair
	*sim.Result
	// ladder is set if the scenario's titles have several renditions.
	ladder bool
}

// figure is what rows are ranked by: the viewing loss with a ladder, and otherwise the late share.
func (r *Row) figure() float64 {
	if r.ladder {
		return r.ViewingLoss
	}
	return r.LateShare
}

func (r *Row) figureName() string {
	if r.ladder {
		return "viewing loss"
	}
	return "late share"
}

// Comparison is the results so far, in the order in which they were run.
type Comparison []Row

// Pairs gives the product, and each of the placements with each of the tablets. Where either list
// is empty, it stands for all. The floor runs with the product's tablet only.
func Pairs(placements, kinds []string) ([]Pair, error) {
	if len(placements) == 0 {
		placements = append(peer.Names(), sim.Scatter)
	}
	if len(kinds) == 0 {
		kinds = []string{string(tablets.Greedy), string(tablets.Lookahead), string(tablets.Full), string(tablets.Player)}
	}
	pairs := []Pair{Product}
	for _, tablet := range kinds {
		for _, placement := range placements {
			p := Pair{placement, tablets.Kind(tablet)}
			if err := sim.CheckNames(p.Placement, p.Tablet); err != nil {
				return nil, err
			}
			if p != Product && (p.Placement != floor || p.Tablet == tablets.Full) {
				pairs = append(pairs, p)
			}
		}
	}
	return pairs, nil
}

// Run simulates the pairs one after another. It writes the folder anew after each, so a run that
// is interrupted leaves what it has found.
func Run(ctx context.Context, city *scenario.City, live *scenario.Live, pairs []Pair, dir string) (Comparison, error) {
	var c Comparison
	if err := c.write(dir); err != nil {
		return nil, err
	}
	for i, p := range pairs {
		slog.Info("simulating", "pair", p.String(), "done", i, "of", len(pairs))
		result, err := sim.Simulate(ctx, city, live, p.Placement, sim.Options{Tablet: p.Tablet})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p, err)
		}
		c = append(c, Row{p, result, city.Rungs() > 1})
		if err := c.write(dir); err != nil {
			return nil, err
		}
		debug.FreeOSMemory()
	}
	return c, nil
}

// BestPeer gives the real peer placement with the lowest figure, or nil if none has run. It
// counts the runs with the product's tablet, or else those with the others.
func (c Comparison) BestPeer(withOurTablet bool) (best *Row) {
	for i, r := range c {
		rival := r.Placement != sim.Scatter && r.Placement != floor && (r.Tablet == tablets.Full) == withOurTablet
		if rival && (best == nil || r.figure() < best.figure()) {
			best = &c[i]
		}
	}
	return best
}
