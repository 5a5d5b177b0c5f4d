package plan

import (
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/scenario"
)

// Announce has the input allow for announced crowds and closures, whatever their times. It replaces APs and
// Vehicles, and leaves the old slices as they were.
func (in *Input) Announce(announcements []scenario.Announcement) {
	in.APs = slices.Clone(in.APs)
	closed := map[int32]bool{}
	for _, a := range announcements {
		switch {
		case int(a.AP) >= len(in.APs):
		case a.Kind == scenario.Crowd && a.Tablets > in.APs[a.AP].Crowd:
			in.APs[a.AP].Crowd, in.APs[a.AP].ExpectsCrowd = a.Tablets, true
		case a.Kind == scenario.Closed:
			closed[a.AP] = true
		}
	}
	if len(closed) > 0 {
		in.Vehicles = halfDiverted(in.Vehicles, closed)
	}
}

// withSmallerRungs adds all of the smaller rungs to the cuts that an access point has in place. A re-plan then
// favours those as much as what it holds, and so gives a crowd's site their part without moving the rest of its disk.
func withSmallerRungs(table *placement.Table, inPlace []placement.Cut) []placement.Cut {
	var smaller []placement.Cut
	for i, b := range table.Layers()[0] {
		for lane := table.FirstLane(0, i); b.Rung > 0 && lane < table.FirstLane(0, i+1); lane++ {
			smaller = append(smaller, placement.NewCut(lane, 1))
		}
	}
	return lower(inPlace, smaller, func(int32) bool { return true })
}

// halfDiverted has every second vehicle miss the closed access points. So their neighbours cover for them, and they
// keep their own copies for the hours in which they are open.
func halfDiverted(vehicles []scenario.Vehicle, closed map[int32]bool) []scenario.Vehicle {
	isClosed := func(c scenario.Contact) bool { return closed[c.AP] }
	vehicles = slices.Clone(vehicles)
	for i := 0; i < len(vehicles); i += 2 {
		if v := &vehicles[i]; slices.ContainsFunc(v.Contacts, isClosed) {
			v.Contacts = slices.DeleteFunc(slices.Clone(v.Contacts), isClosed)
		}
	}
	return vehicles
}
