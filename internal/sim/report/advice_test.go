package report_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/report"
)

func TestOnePriceMakesNothingTheBestForItsPrice(t *testing.T) {
	city, live := twoLines(t)
	market := report.DefaultMarket()
	market.Next, market.TabletGB, market.SitePrice = 2, 16, 100
	r, err := report.Build(t.Context(), city, live, report.Options{Market: market, Progress: func(string) {}})
	require.NoError(t, err)
	advice := text(open(t, r), "purchases")
	require.NotContains(t, advice, "for its price")
	require.Regexp(t, `The most gain is from \d+ tablets of 16 GB.*Prices can't be compared`, advice)
}

func TestAGainWithinChanceIsNotRecommended(t *testing.T) {
	c := citygen.Town()
	c.Titles, c.DiskShare, c.ScoredS = 30, 0.3, 900
	city, live, err := citygen.Generate(c)
	require.NoError(t, err)
	r, err := report.Build(t.Context(), city, live, report.Options{Market: report.Market{Hours: 300, DiskPrice: 1}, Progress: func(string) {}})
	require.NoError(t, err)
	require.Len(t, r.Purchases, 1)
	require.Positive(t, r.Purchases[0].Gain)
	require.Less(t, r.Purchases[0].Gain, 0.005)

	b := open(t, r)
	require.Contains(t, text(b, "purchases"), "None of these lowers the late share by more than chance")
	require.NotContains(t, text(b, "upgrades"), "The best of these")
}

func TestTheBestBuyCountsTheCellularThatItSavesAndAllTheTabletsThatItEnlarges(t *testing.T) {
	city, live := twoLines(t)
	build := func(gbPrice float64) *report.Report {
		market := report.DefaultMarket()
		market.Next, market.TabletGB, market.SitePrice, market.TabletPrice, market.GBPrice = 2, 16, 100, 1000, gbPrice
		r, err := report.Build(t.Context(), city, live, report.Options{Market: market, Progress: func(string) {}})
		require.NoError(t, err)
		return r
	}
	free := build(0)
	sites, tablets := free.Purchases[0], free.Purchases[1]
	require.Equal(t, "2 new sites", sites.Name)
	require.EqualValues(t, 1000*len(live.Vehicles), tablets.Price)

	dear := build(2 * tablets.Price / (free.Cellular.GB - tablets.Cellular.GB))
	require.Equal(t, tablets.Name, dear.Purchases[0].Name)
	require.InDelta(t, -tablets.Price, dear.Purchases[0].NetPrice, 1e-3)
	require.Contains(t, text(open(t, dear), "purchases"), "The cellular that it saves pays for it")
}
