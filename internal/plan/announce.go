package plan

import (
	"slices"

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
		case a.Kind == scenario.Crowd:
			in.APs[a.AP].Crowd = max(in.APs[a.AP].Crowd, a.Tablets)
		case a.Kind == scenario.Closed:
			closed[a.AP] = true
		}
	}
	if len(closed) > 0 {
		in.Vehicles = halfDiverted(in.Vehicles, closed)
	}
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
