package fleetapi

import (
	"context"

	"velmora.example/roadside.git/internal/scenario"
)

// A SiteField is a part of a Site that a list may give.
type SiteField string

// The fields.
const (
	FieldPosition SiteField = "position"
	FieldDistrict SiteField = "district"
	FieldStorage  SiteField = "storage_gb"
	FieldBackhaul SiteField = "backhaul_mbps"
)

// A Registration adds an access point, or changes its site.
type Registration struct {
	Site
	// Listed names the fields that come from a list, which may be read many times. Each changes a registered
	// site only if it differs from what the last list gave.
	Listed []SiteField `json:"listed,omitempty"`
}

// Registrations gives a city's access points, with the fields that their rows give.
func Registrations(city *scenario.City) []Registration {
	all := make([]Registration, len(city.APs))
	for i, site := range Sites(city) {
		ap, listed := city.APs[i], []SiteField{FieldPosition}
		if !ap.MadeUpDistrict {
			listed = append(listed, FieldDistrict)
		}
		if ap.OwnStorage {
			listed = append(listed, FieldStorage)
		}
		if ap.OwnBackhaul {
			listed = append(listed, FieldBackhaul)
		}
		all[i] = Registration{site, listed}
	}
	return all
}

// RegisterListed is Register for sites that come from a list.
func (c *Client) RegisterListed(ctx context.Context, sites []Registration) error {
	return c.post(ctx, PathAPs, sites, nil)
}
