package sim

import (
	"context"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/peer"
	"velmora.example/roadside.git/internal/scenario"
)

// Scatter names the product's own placement. The others are its peers.
const Scatter = "scatter"

// Tablets lists the ways of fetching, the product's own first.
var Tablets = []fetch.Policy{fetch.Full, fetch.Lookahead, fetch.Player}

// CheckNames reports a placement or a tablet that does not exist.
func CheckNames(placement string, tablet fetch.Policy) error {
	if all := append([]string{Scatter}, peer.Names()...); !slices.Contains(all, placement) {
		return fmt.Errorf("there is no placement %q; choose one of %v", placement, all)
	}
	if !slices.Contains(Tablets, tablet) {
		return fmt.Errorf("there is no tablet %q; choose one of %v", tablet, Tablets)
	}
	return nil
}

// Simulate plans a scenario's first placement by the named method, and runs the scenario from it.
func Simulate(ctx context.Context, city *scenario.City, live *scenario.Live, placement string, opt Options) (*Result, error) {
	if err := CheckNames(placement, opt.Tablet); err != nil {
		return nil, err
	}
	plane, err := newPlane(city, live, placement)
	if err != nil {
		return nil, err
	}
	return Run(ctx, city, live, plane, opt)
}

func newPlane(city *scenario.City, _ *scenario.Live, name string) (Plane, error) {
	in := plan.FromCity(city, false)
	if name == Scatter {
		first, err := plan.First(in)
		return NewFixed(city, first, plan.DefaultReserve), err
	}
	m, err := peer.New(name, in)
	if err != nil {
		return nil, err
	}
	if name == "lru" {
		return newPullThrough(city, m), nil
	}
	return NewFixed(city, m, 0), nil
}
