package fleet

import (
	"context"
	"strings"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
)

// sinceLoad has the objects of the commands that followed a load which left no record of what it listed. Only the
// audit log tells those commands' values from that load's.
type sinceLoad struct {
	sites, forecasts map[string]bool
}

// commandsSinceLoad gives nil if the last load has left its record, or there was none.
func (g *geography) commandsSinceLoad(ctx context.Context) (*sinceLoad, error) {
	s := g.archive.currentSettings()
	if s.Streets == (title.Hash{}) || s.ListedForecasts != (title.Hash{}) {
		return nil, nil
	}
	since := &sinceLoad{sites: map[string]bool{}, forecasts: map[string]bool{}}
	for after := ""; ; {
		actions, err := g.node.host.Actions(ctx, after)
		if err != nil || len(actions) == 0 {
			return since, err
		}
		for _, action := range actions {
			since.note(action)
			after = action.ID
		}
	}
}

func (s *sinceLoad) note(action originapi.Action) {
	was := func(path string) bool { return action.Problem == "" && action.What == strings.TrimPrefix(path, "/v1/") }
	if was(fleetapi.PathCity) {
		clear(s.sites)
		clear(s.forecasts)
	}
	for _, object := range action.Objects {
		switch {
		case was(fleetapi.PathAPs) && len(action.Objects) == 1: // Several came from a list, which the next list replaces.
			s.sites[object] = true
		case was(fleetapi.PathForecasts):
			s.forecasts[object] = true
		}
	}
}

// names reports whether a command has named a site. A nil sinceLoad names none.
func (s *sinceLoad) names(site string) bool {
	return s != nil && s.sites[trust.Identity{Role: trust.RoleAP, Name: site}.Subject()]
}
