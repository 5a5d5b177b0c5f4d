package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// loadCity replaces the roads, the physics, the measured history and the forecasts.
func (t *term) loadCity(r *http.Request) (done, error) {
	var city scenario.City
	packed, err := wire.ReadAll(r.Body, r.ContentLength, fleetapi.MaxCityBytes)
	if err == nil {
		err = fleetapi.Unpack(packed, &city)
	}
	if err == nil {
		err = checkCity(&city)
	}
	if err != nil {
		return done{}, wire.Errorf(http.StatusBadRequest, "the city: %v", err)
	}
	names := make([]string, len(city.APs))
	for i, ap := range city.APs {
		names[i] = ap.Name
	}
	index, err := t.currentRoster().indexes(names)
	if err != nil {
		return done{}, err
	}
	return done{}, t.revise(func(known *knowledge, s *settings) (err error) {
		*known = knowledge{streets{city.Physics, city.Nodes, city.Roads}, trafficOf(&city, index), map[string]float64{}}
		for _, title := range city.Titles {
			known.forecasts[title.Name] = title.Forecast
		}
		if s.Streets, err = putValue(t, known.streets); err != nil {
			return err
		}
		s.Forecasts, err = putValue(t, known.forecasts)
		return err
	})
}

// checkCity checks what the planner takes on trust.
func checkCity(city *scenario.City) error {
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

func (t *term) setForecasts(_ context.Context, forecasts []fleetapi.Forecast) (done, error) {
	for _, f := range forecasts {
		if err := checkForecast(f); err != nil {
			return done{}, wire.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	return done{}, t.revise(func(known *knowledge, s *settings) (err error) {
		next := map[string]float64{}
		maps.Copy(next, known.forecasts)
		for _, f := range forecasts {
			next[f.Title] = f.Views
		}
		known.forecasts = next
		s.Forecasts, err = putValue(t, next)
		return err
	})
}

func (t *term) roads(*http.Request) (fleetapi.Roads, error) {
	t.mu.Lock()
	digest := t.settings.Streets
	t.mu.Unlock()
	city, err := getValue[streets](t, digest)
	return fleetapi.Roads{Segments: scenario.Segments(city.Nodes, city.Roads)}, err
}
