package fleet

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/scenario"
)

// sinceLoad has the objects of the commands that followed a load which left no record of what it listed. Only the
// audit log tells those commands' values from that load's.
type sinceLoad struct {
	// sites has each as its last command left it, where that is known.
	sites     map[string]*fleetapi.Site
	forecasts map[string]bool
}

// commandsSinceLoad gives nil if the last load has left its record, or there was none.
func (g *geography) commandsSinceLoad(ctx context.Context) (*sinceLoad, error) {
	s := g.archive.currentSettings()
	if s.Streets == (title.Hash{}) || s.ListedForecasts != (title.Hash{}) {
		return nil, nil
	}
	since := &sinceLoad{sites: map[string]*fleetapi.Site{}, forecasts: map[string]bool{}}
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
			s.sites[object] = soleSite(action)
		case was(fleetapi.PathForecasts):
			s.forecasts[object] = true
		}
	}
}

// soleSite gives the site of a request for one, or nil if the audit log doesn't have all of it.
func soleSite(action originapi.Action) *fleetapi.Site {
	var sites []fleetapi.Site
	err := json.Unmarshal([]byte(action.Detail), &sites)
	if err != nil || len(sites) != 1 {
		return nil
	}
	return &sites[0]
}

// hasSet reports whether a field of a site is still as a command has left it. A nil sinceLoad has set none.
func (s *sinceLoad) hasSet(f siteField, site fleetapi.Site) bool {
	if s == nil {
		return false
	}
	left, isNamed := s.sites[trust.Identity{Role: trust.RoleAP, Name: site.Name}.Subject()]
	return isNamed && (left == nil || f.sum(fromRow, *left) == f.sum(fromRow, site))
}

// checkClear refuses a load whose row differs in several fields from what a command has left. That command sent all of
// a site's fields, so some may only have been repeated, and be the row's to change.
func (s *sinceLoad) checkClear(known *roster, rows []fleetapi.Registration, physics *scenario.Physics) error {
	for _, row := range rows {
		ap, isKnown := known.byName[row.Name]
		if !isKnown {
			continue
		}
		var inDoubt []string
		site, loaded := known.members[ap].Site, known.members[ap]
		loaded.load(row, physics, nil)
		for _, f := range siteFields {
			if s.hasSet(f, site) && f.sum(fromRow, site) != f.sum(fromRow, loaded.Site) {
				inDoubt = append(inDoubt, string(f.name))
			}
		}
		if len(inDoubt) > 1 {
			return wire.Errorf(http.StatusConflict, "the row of %.80q differs in %s from what an earlier release's roadside aps add has left, "+
				"which does not say which of those it set. Make all but one agree, in the row or with roadside aps add, and load again", row.Name, strings.Join(inDoubt, " and "))
		}
	}
	return nil
}
