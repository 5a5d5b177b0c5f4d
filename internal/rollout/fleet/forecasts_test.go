package fleet_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestListsOfTitlesGoByTheOperatorsForecast(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 3, fleet.Config{}), t.Context()
		r.publish("another", 1)
		r.publish("hit", 2)
		for _, views := range []float64{0, 5000} {
			require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "hit", Views: views}}))
			titles, err := r.Operator.Titles(ctx)
			require.NoError(t, err)
			require.Equal(t, []float64{1, views, 1}, []float64{titles[0].ForecastInUse(), titles[1].ForecastInUse(), titles[1].Forecast})
			var one originapi.Title
			require.NoError(t, r.Operator.Call(ctx, wire.JSON, http.MethodGet, originapi.PathTitle+"?name=hit", nil, &one))
			require.Equal(t, titles[1], one)
			r.Await(func() error {
				list, err := r.passengersList()
				if err == nil && (list[0].Name == "hit") != (views > 1) {
					err = errors.New("the passengers' list has the old order")
				}
				return err
			})
		}
	})
}

func (r *rig) passengersList() ([]originapi.Listed, error) {
	ctx, nonce := r.t.Context(), originapi.NewNonce()
	signed, err := r.Operator.Lookup(ctx, originapi.ListName, nonce)
	if err != nil {
		return nil, err
	}
	lookup, err := originapi.OpenLookup(r.Authority.Bundle, signed, originapi.ListName, nonce)
	if err != nil {
		return nil, err
	}
	encoded, err := r.Operator.Blob(ctx, lookup.Manifest)
	if err != nil {
		return nil, err
	}
	return originapi.DecodeList(encoded)
}

func TestTwoForecastsOfOneTitleChangeNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const name, respelt = "Caf\u00e9", "Cafe\u0301"
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		r.publish(name, 1)
		require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: name, Views: 7}, {Title: name, Views: 7}}))
		for _, second := range []string{name, respelt} {
			err := r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: name, Views: 5}, {Title: second, Views: 900}})
			require.ErrorContains(t, err, "listed twice")
			require.Equal(t, http.StatusBadRequest, wire.Status(err))
			require.InDelta(t, 7, r.forecastOf(name), 0)
		}
	})
}
