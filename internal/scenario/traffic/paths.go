package traffic

import (
	"math"
	"slices"
	"sort"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/scenario"
)

// stored gives the part of the path that spans time 0 to the given one, as a scenario keeps it.
func (p Path) stored(plane geo.Plane, until float64) []scenario.Fix {
	from := sort.Search(len(p), func(i int) bool { return p[i].At > 0 })
	to := sort.Search(len(p), func(i int) bool { return p[i].At >= until })
	p = p[max(from-1, 0):min(to+1, len(p))]
	fixes := make([]scenario.Fix, len(p))
	for i, fix := range p {
		lon, lat := plane.Degrees(fix.Point)
		fixes[i] = scenario.NewFix(float32(math.Round(100*fix.At)/100), lon, lat)
	}
	return fixes
}

// PathOf lays a scenario's path out on a plane.
func PathOf(fixes []scenario.Fix, plane geo.Plane) Path {
	path := make(Path, len(fixes))
	for i, fix := range fixes {
		path[i] = Fix{plane.Point(fix.Degrees()), float64(fix.At)}
	}
	return path
}

// KeepPaths gives the vehicles that Drive returned their paths.
func (f Fleet) KeepPaths(driven []Driven, plane geo.Plane) {
	parallel.For(f.Count, func(i int) {
		for _, path := range f.Vehicle(i).Paths {
			driven[i].Paths = append(driven[i].Paths, path.stored(plane, f.Seconds))
		}
	})
}

// Redrive gives the vehicles as they would be with more sites: those from firstNew on. One that joins none of
// them keeps its contacts. In the others, a contact has the links of the last one that had begun by its middle.
func Redrive(vehicles []scenario.Vehicle, plane geo.Plane, sites *geo.Index, firstNew int32, until float64) []scenario.Vehicle {
	return parallel.Map(len(vehicles), func(i int) scenario.Vehicle {
		v := vehicles[i]
		var contacts []scenario.Contact
		for _, path := range v.Paths {
			contacts = PathOf(path, plane).appendContacts(contacts, sites, until)
		}
		if !slices.ContainsFunc(contacts, func(c scenario.Contact) bool { return c.AP >= firstNew }) {
			return v
		}
		for n, c := range contacts {
			next := sort.Search(len(v.Contacts), func(k int) bool { return v.Contacts[k].Enter > (c.Enter+c.Leave)/2 })
			if len(v.Contacts) > 0 {
				old := v.Contacts[max(next-1, 0)]
				contacts[n].Fade, contacts[n].CellularFade = old.Fade, old.CellularFade
			}
		}
		v.Contacts = contacts
		return v
	})
}
