package fleet

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/title"
)

// lacks has the titles that need a last resort and have none, by the cause.
type lacks map[title.Lack]fleetapi.Named

func (l lacks) add(listing *origin.Listing) {
	if listing.Lack != "" {
		named := l[listing.Lack]
		named.Add(listing.Name)
		l[listing.Lack] = named
	}
}

// describe names no title that is secret.
func (l lacks) describe(secret map[string]bool) (described []fleetapi.Lack) {
	for _, cause := range slices.Sorted(maps.Keys(l)) {
		named := l[cause]
		described = append(described, fleetapi.Lack{Cause: string(cause), Titles: named.Without(secret)})
	}
	return described
}
