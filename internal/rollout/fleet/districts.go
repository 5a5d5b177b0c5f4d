package fleet

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/scenario"
)

// inRegisteredSpelling gives each listed district the name that it has already, by which settings and events go.
func (r *roster) inRegisteredSpelling(sites []fleetapi.Registration) []fleetapi.Registration {
	spellings := map[string]string{}
	for _, m := range r.members {
		spellings[scenario.DistrictKey(m.District)] = m.District
	}
	sites = slices.Clone(sites)
	for i, site := range sites {
		key := scenario.DistrictKey(site.District)
		ap, known := r.byName[site.Name]
		switch {
		case !slices.Contains(site.Listed, fleetapi.FieldDistrict):
		case known && scenario.DistrictKey(r.members[ap].District) == key:
			sites[i].District = r.members[ap].District
		default:
			sites[i].District = cmp.Or(spellings[key], site.District)
		}
	}
	return sites
}
