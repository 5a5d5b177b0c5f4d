package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/peer"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/control"
	"velmora.example/roadside.git/internal/sim/tablets"
)

// Scatter names the product's own placement. The others are its peers.
const Scatter = "scatter"

// CheckNames reports a placement or a tablet that does not exist.
func CheckNames(placement string, tablet tablets.Kind) error {
	if all := append([]string{Scatter}, peer.Names()...); !slices.Contains(all, placement) {
		return fmt.Errorf("there is no placement %q; choose one of %v", placement, all)
	}
	return tablet.Check()
}

// Simulate plans a scenario's first placement by the named method, and runs the scenario from it.
func Simulate(ctx context.Context, city *scenario.City, live *scenario.Live, placement string, opt Options) (*Result, error) {
	if err := CheckNames(placement, opt.Tablet); err != nil {
		return nil, err
	}
	if opt.Rendition != nil {
		err := city.CheckRendition(*opt.Rendition)
		if err != nil {
			return nil, err
		}
		opt.Control.RungUse = make([]float64, city.Rungs())
		opt.Control.RungUse[*opt.Rendition] = 1
	}
	in := plan.FromCity(city, opt.Control.Released)
	in.RungUse = opt.Control.RungUse
	stocks, err := stockTablets(city, live, in, opt.Stocks)
	if err != nil {
		return nil, err
	}
	opt.Stocks = stocks
	plane, err := newPlane(city, live, in, placement, opt)
	if err != nil {
		return nil, err
	}
	result, err := Run(ctx, city, live, plane, opt)
	if ours, ok := plane.(*control.Plane); ok && err == nil {
		result.Figures, result.Last = ours.Figures(), ours.Last()
	}
	return result, err
}

func newPlane(city *scenario.City, live *scenario.Live, in *plan.Input, name string, opt Options) (Plane, error) {
	if name == Scatter {
		in.Reserve = opt.Control.Reserve
		first, err := firstPlacement(city, in, opt.First)
		if err != nil {
			return nil, err
		}
		return control.New(control.Config{
			Options: opt.Control, City: city, Events: live.Events, First: first, Audit: opt.Log != nil,
			Step: stepSeconds(city), OriginNodes: len(newSharedLinks(city, live).originDown), Stock: in.Stock, Views: in.Views,
		}), nil
	}
	if opt.First != nil {
		return nil, fmt.Errorf("the peer %s makes its own placement, and can't start from a stored one", name)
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

// firstPlacement plans from nothing, or checks that a stored placement was made for this city.
func firstPlacement(city *scenario.City, in *plan.Input, stored *placement.Placement) (*placement.Placement, error) {
	switch {
	case stored == nil:
		return plan.First(in)
	case len(stored.Shares) != len(city.APs):
		return nil, fmt.Errorf("the stored placement has %d access points, and the scenario %d", len(stored.Shares), len(city.APs))
	case stored.Table.InChain():
		return nil, errors.New("the stored placement is in the middle of a release")
	}
	stored = withoutDown(stored)
	listed := map[chunk.TrackID]*plan.Track{}
	for i := range in.Tracks {
		listed[in.Tracks[i].ID] = &in.Tracks[i]
	}
	for _, e := range stored.Table.Entries() {
		t := listed[e.Track]
		// A table leaves out the end of a smaller rendition, if that has no copies.
		if t == nil || t.Count < e.Count() || t.Count > e.Count() && t.Full == 0 || t.Bytes != e.Bytes {
			return nil, fmt.Errorf("the stored placement's track %d is no title of the scenario's at its start: was it stored for another one, or on the other side of its release?", e.Track)
		}
	}
	sizes := placement.NewDiff(stored.Table, stored.Table, nil)
	for ap, bytes := range parallel.Map(len(in.APs), func(ap int) int64 { return sizes.Bytes(nil, stored.Shares[ap]) }) {
		if bytes > in.APs[ap].Disk {
			return nil, fmt.Errorf("the stored placement puts %d bytes on access point %s, whose disk has %d", bytes, city.APs[ap].Name, in.APs[ap].Disk)
		}
	}
	return stored, nil
}

// withoutDown gives a placement whose unconfirmed access points are up, and hold nothing of their planned shares.
func withoutDown(stored *placement.Placement) *placement.Placement {
	p := stored.Clone()
	for ap, down := range stored.Unconfirmed {
		if down {
			p.Unconfirmed[ap] = false
			p.Shares[ap] = p.Table.Empty()
		}
	}
	return p
}
