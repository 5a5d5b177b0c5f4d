package scenario

import (
	"cmp"
	"slices"
)

// An Option changes a city as it is loaded, before anything refers to its access points.
type Option func(*City)

// ByName numbers the access points in the order of their names, with ap9 before ap10. The planner and the simulator
// break ties and seed their draws by number, so without it their figures change with the order of aps.csv.
func ByName(c *City) {
	rows := c.apNames()
	slices.SortFunc(c.APs, func(a, b AP) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	for _, ap := range c.APs {
		c.rows = append(c.rows, rows[ap.Name])
	}
}

// Row gives an access point's place among the rows of aps.csv, from 0.
func (c *City) Row(ap int32) int32 {
	if int(ap) < len(c.rows) {
		return c.rows[ap]
	}
	return ap
}

// FirstDistrict gives the district in the first row of aps.csv. A vehicle that meets no access point uses its cellular.
func (c *City) FirstDistrict() int32 { return c.APs[max(slices.Index(c.rows, 0), 0)].District }
