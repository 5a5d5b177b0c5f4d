package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"strconv"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/scenario"
)

// geography takes what operators say of the city, and keeps the atlas and the flow model that are drawn from it.
type geography struct {
	*tenure
	archive  *archive
	registry *registry
	learning *learning
}

func (t *term) cityHandler() http.Handler {
	return wire.WithProgress(wire.Query(wire.JSON, t.serveCity))
}

func (t *term) serveCity(r *http.Request) (json.RawMessage, error) {
	replace, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get(fleetapi.ReplaceTraffic), "false"))
	if err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "%s must be true or false", fleetapi.ReplaceTraffic)
	}
	packed, err := wire.ReadAll(r.Body, r.ContentLength, fleetapi.MaxCityBytes)
	if err != nil {
		return nil, wire.Unread(err)
	}
	defer t.atWork(r.Context())()
	return t.once(r, title.Sum(packed), func(ctx context.Context) (any, error) {
		city, err := unpackCity(packed)
		if err != nil {
			return nil, wire.Errorf(http.StatusBadRequest, "the city: %v", err)
		}
		return t.geography.loadCity(ctx, city, replace)
	})
}

// loadSites is the first part of loadCity. It gives each site's index.
func (r *registry) loadSites(ctx context.Context, city *scenario.City, since *sinceLoad, loaded *fleetapi.Loaded) ([]int32, error) {
	sites := fleetapi.Registrations(city)
	command := origin.CommandOf(ctx)
	resumed := command.Progress() > 0
	err := command.Recall(loaded)
	if err == nil && !resumed && since != nil {
		err = since.checkClear(r.state.currentRoster(), sites, &city.Physics)
	}
	if err == nil && command.Progress() >= allPages { // Its forecasts are still to come.
		err = command.CheckCurrent(ctx)
	} else if err == nil {
		err = r.describeSites(ctx, origin.Step{Progress: allPages, Answer: loaded}, sites, func(m *member, site fleetapi.Registration) {
			before := *m
			isOverruled := m.load(site, &city.Physics, since)
			if !resumed {
				countSite(loaded, &before, m, isOverruled)
			}
		})
	}
	if err != nil {
		return nil, err
	}
	names := make([]string, len(sites))
	for i, site := range sites {
		names[i] = site.Name
	}
	return r.state.currentRoster().indexes(names)
}

func countSite(loaded *fleetapi.Loaded, before, after *member, isOverruled bool) {
	switch {
	case before.Name == "":
		loaded.Added++
	case before.Site != after.Site:
		loaded.Changed++
	}
	if before.Retired {
		loaded.Retired = append(loaded.Retired, before.Name)
	}
	if isOverruled {
		loaded.KeptSites.Add(before.Name)
	}
}

// loadCity registers a city's access points, and takes its roads, physics, forecasts and history.
// It undoes nothing that the origin has been told or has learned since an earlier load: retired
// access points stay retired, sites and forecasts change only where the city has, and measured traffic stays.
func (g *geography) loadCity(ctx context.Context, city *scenario.City, replace bool) (fleetapi.Loaded, error) {
	loaded := fleetapi.Loaded{Retired: []string{}}
	since, err := g.commandsSinceLoad(ctx)
	if err != nil {
		return loaded, err
	}
	index, err := g.registry.loadSites(ctx, city, since, &loaded)
	if err != nil {
		return loaded, err
	}
	history := trafficOf(city, index)
	err = g.learning.revise(g.archive.endingWith(ctx, &loaded), func(known *knowledge, s *settings) (err error) {
		err = origin.CommandOf(ctx).CheckUnchanged(ctx, "forecasts")
		if err != nil {
			return err
		}
		loaded.KeptTraffic = !replace && !known.traffic.isEmpty() && (!known.traffic.Loaded || history.isEmpty())
		if !loaded.KeptTraffic {
			known.traffic = history
		}
		known.streets = streets{city.Physics, city.Nodes, city.Roads}
		if err = putSetting(g.archive, s, settingStreets, known.streets); err != nil {
			return err
		}
		loaded.KeptForecasts, err = g.learning.loadForecasts(city.Titles, since, known, s)
		return err
	})
	return loaded, err
}

func unpackCity(packed []byte) (*scenario.City, error) {
	city, err := fleetapi.UnpackCity(packed)
	if err != nil {
		return nil, err
	}
	return city, checkCity(city)
}

// checkCity checks what the planner takes on trust.
func checkCity(city *scenario.City) error {
	for _, ap := range city.APs {
		if ap.District < 0 || int(ap.District) >= len(city.Districts) {
			return fmt.Errorf("the access point %.80q is in an unknown district", ap.Name)
		}
	}
	for _, n := range city.Nodes {
		if !(math.Abs(n.Lon) <= 180 && math.Abs(n.Lat) <= 90) {
			return fmt.Errorf("the junction %.80q is not on the globe", n.Name)
		}
	}
	for _, road := range city.Roads {
		if min(road.From, road.To) < 0 || int(max(road.From, road.To)) >= len(city.Nodes) {
			return errors.New("a road ends at an unknown junction")
		}
	}
	for _, vehicle := range city.History.Vehicles {
		for _, c := range vehicle.Contacts {
			if c.AP < 0 || int(c.AP) >= len(city.APs) || !(c.Enter <= c.Leave) {
				return errors.New("a contact has an unknown access point, or ends before it begins")
			}
		}
	}
	for _, view := range city.History.Views {
		if view.Title < 0 || int(view.Title) >= len(city.Titles) || view.First < 0 || view.Chunks < 0 {
			return errors.New("a view has an unknown title, or a negative position")
		}
	}
	for _, t := range city.Titles {
		if err := checkForecast(fleetapi.Forecast{Title: t.Name, Views: t.Forecast}); err != nil {
			return err
		}
	}
	return nil
}

func checkForecast(f fleetapi.Forecast) error {
	if err := title.CheckName(f.Title); err != nil {
		return err
	}
	if !(f.Views >= 0 && f.Views <= 1e18) {
		return fmt.Errorf("the forecast of %q is %g, not a number from 0 to 1e18", f.Title, f.Views)
	}
	return nil
}

func (l *learning) setForecasts(ctx context.Context, forecasts []fleetapi.Forecast) (done, error) {
	given := make(map[string]float64, len(forecasts))
	for _, f := range forecasts {
		if err := checkForecast(f); err != nil {
			return done{}, wire.Errorf(http.StatusBadRequest, "%v", err)
		}
		spelling := title.Spelling(f.Title)
		earlier, twice := given[spelling]
		if twice && earlier != f.Views {
			return done{}, wire.Errorf(http.StatusBadRequest, "the title %q is listed twice, with %g and %g views", f.Title, earlier, f.Views)
		}
		given[spelling] = f.Views
	}
	return done{}, l.revise(l.archive.endingWith(ctx, done{}), func(known *knowledge, s *settings) error { return l.storeForecasts(forecasts, known, s) })
}

// bySpelling keys stored forecasts by title.Spelling, as an earlier release did not. Of two, that in the usual spelling counts.
func bySpelling(stored map[string]float64) map[string]float64 {
	forecasts := make(map[string]float64, len(stored))
	for name, views := range stored {
		spelling := title.Spelling(name)
		if usual, both := stored[spelling]; both {
			views = usual
		}
		forecasts[spelling] = views
	}
	return forecasts
}

// forecastOf gives the operator's forecast for a title, or else its publisher's.
func (k *knowledge) forecastOf(t origin.Listing) float64 {
	if views, set := k.forecasts[title.Spelling(t.Name)]; set {
		return views
	}
	return t.Forecast
}

// storeForecasts is a change for revise. Other titles keep their forecasts.
func (l *learning) storeForecasts(forecasts []fleetapi.Forecast, known *knowledge, s *settings) error {
	if _, isLost := l.archive.blobs.lost.Load(s.Forecasts); isLost {
		s.LostForecasts = s.Forecasts
	}
	next := map[string]float64{}
	maps.Copy(next, known.forecasts)
	for _, f := range forecasts {
		next[title.Spelling(f.Title)] = f.Views
	}
	known.forecasts = next
	return putSetting(l.archive, s, settingForecasts, next)
}

func (g *geography) roads(*http.Request) (fleetapi.Roads, error) {
	city, err := getOrDoWithout[streets](g.archive, g.archive.currentSettings().Streets)
	return fleetapi.Roads{Segments: scenario.Segments(city.Nodes, city.Roads)}, err
}
