package sim

import (
	"context"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/peer"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/control"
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
	plane, err := newPlane(city, live, placement, opt)
	if err != nil {
		return nil, err
	}
	result, err := Run(ctx, city, live, plane, opt)
	if ours, ok := plane.(*control.Plane); ok && err == nil {
		result.Figures = ours.Figures()
	}
	return result, err
}

func newPlane(city *scenario.City, live *scenario.Live, name string, opt Options) (Plane, error) {
	in := plan.FromCity(city, false)
	if name == Scatter {
		in.Reserve = opt.Control.Reserve
		first, err := plan.First(in)
		if err != nil {
			return nil, err
		}
		return control.New(control.Config{
			Options: opt.Control, City: city, First: first, Audit: opt.Log != nil,
			Step: stepSeconds(city), OriginNodes: len(newSharedLinks(city, live).originDown),
		}), nil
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
