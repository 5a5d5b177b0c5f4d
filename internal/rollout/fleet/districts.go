package fleet

import (
	"slices"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/scenario"
)

// inRegisteredSpelling gives each listed district the name that it has already, by which settings and events go.
func (r *roster) inRegisteredSpelling(sites []fleetapi.Registration) []fleetapi.Registration {
	districts := make([]string, len(r.members))
	for i, m := range r.members {
		districts[i] = m.District
	}
	spellings := scenario.SpellingsOf(districts)
	sites = slices.Clone(sites)
	for i, site := range sites {
		if slices.Contains(site.Listed, fleetapi.FieldDistrict) {
			sites[i].District = spellings.Meant(site.District)
		}
	}
	return sites
}
