package report_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/report"
)

func TestTheUsualSiteIsThatOfTheListAndNotTheDefault(t *testing.T) {
	city, live, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	for i := range city.APs[1:] {
		city.APs[i].StorageGB, city.APs[i].BackhaulMbps = 32, 4
	}
	r, err := report.Build(t.Context(), city, live, report.Options{SkipUpgrades: true, Progress: func(string) {}})
	require.NoError(t, err)
	require.EqualValues(t, 32, r.Physics.StorageGB)
	require.EqualValues(t, 8, r.Market.BackhaulMbps)
}
