package fleet_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestTheDashboardNamesOnlyShippedMetricsAndFindsALinesDeadRadio(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../../deploy/grafana.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))

	r, ctx := newOrigin(t, 3, fleet.Config{}), t.Context()
	require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "Quay"}}))
	r.enrol("Quay")
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
	for _, report := range missing(0) {
		require.NoError(t, r.Operator.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, report, nil))
	}
	r.await(func(s *fleetapi.Status) bool { return s.Passengers.QuietRadios == 1 })
	p := startPrometheus(t, r, nil)
	for _, name := range regexp.MustCompile(`roadside_\w+`).FindAllString(string(text), -1) {
		p.await(t, "count("+name+")", 1)
	}
	// Each query must find something, so none names a metric or a label that is not there. A minute's step is too long to wait for.
	variables := strings.NewReplacer("$line", "7", "$__range:1m", "1m:1s")
	shown := map[string]string{}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := variables.Replace(target.Expr)
			p.await(t, "count("+query+")", 1)
			series, err := p.series(query)
			require.NoError(t, err)
			shown[panel.Title] += fmt.Sprint(series)
		}
	}
	require.Contains(t, shown["Lines that stalled most"], "line:7")
	require.Contains(t, shown["Faulty access points on its way"], "ap:Quay fault:quiet")
}
