package report_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/importer"
	"velmora.example/roadside.git/internal/sim/report"
)

// twoLines leave the town's only access point. One goes 4.4 km east every minute, and one as far north every five.
func twoLines(t *testing.T) (*scenario.City, *scenario.Live) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"aps.csv":            "ap,lon,lat\nnew1,30,0\n",
		"stops.txt":          "stop_id,stop_lon,stop_lat\nhub,30,0\neast,30.04,0\nnorth,30,0.04\n",
		"routes.txt":         "route_id,route_type,route_short_name\ne,3,<b>east\nn,3,north\n",
		"trips.txt":          "trip_id,service_id,route_id\ne,s,e\nn,s,n\n",
		"calendar_dates.txt": "service_id,date,exception_type\ns,20270112,1\n",
		"stop_times.txt":     "trip_id,stop_id,stop_sequence,arrival_time\ne,hub,1,8:00:00\ne,east,2,8:10:00\nn,hub,1,8:00:00\nn,north,2,8:10:00\n",
		"frequencies.txt":    "trip_id,start_time,end_time,headway_secs\ne,6:00:00,12:00:00,60\nn,6:00:00,12:00:00,300\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	c := importer.Default()
	c.GTFS, c.APs = []string{dir}, filepath.Join(dir, "aps.csv")
	c.Start, c.WarmupS = "09:00", 0
	c.IdealLinks, c.MadeUpTitles = true, 20 // Only coverage is short.
	city, live, _, err := importer.Import(c)
	require.NoError(t, err)
	return city, live
}

func TestNewSitesGoWhereViewsRunDryAndPurchasesRankByPrice(t *testing.T) {
	city, live := twoLines(t)
	market := report.DefaultMarket()
	market.Next, market.TabletGB = 2, 16
	market.SitePrice, market.TabletPrice, market.GBPrice = 100, 1000, 2
	r, err := report.Build(t.Context(), city, live, report.Options{Market: market, Progress: func(string) {}})
	require.NoError(t, err)
	sameCity, sameLive := twoLines(t)
	require.Equal(t, sameCity, city, "purchases must leave the scenario alone")
	require.Equal(t, sameLive, live)

	sites, tablets := r.Purchases[0], r.Purchases[1]
	require.Equal(t, "2 new sites", sites.Name)
	require.Contains(t, tablets.Name, "tablets of 16 GB")
	require.Greater(t, tablets.Gain, sites.Gain, "they are second only for their price")
	require.EqualValues(t, 200, sites.Price)
	require.Greater(t, sites.Gain, r.Result.LateShare/2)
	require.InDelta(t, sites.Gain, sites.Items[0].Gain+sites.Items[1].Gain, 1e-9)
	require.Equal(t, "new2", sites.Items[0].Name)
	for _, site := range sites.Items {
		require.Zero(t, site.Lat, "on the busier line")
		require.Greater(t, site.Lon, 30.003, "away from the site that exists")
	}
	const windowsAMonth = 600
	require.InEpsilon(t, r.Result.CellularLoad*float64(r.Result.ScoredChunks)*0.003*windowsAMonth, r.Cellular.GB, 1e-9)
	require.Equal(t, 2*r.Cellular.GB, r.Cellular.Money)
	require.Less(t, sites.Cellular.GB, r.Cellular.GB)
	require.Equal(t, r.Result.ScoredChunks, r.Result.ByLine[0].ScoredChunks+r.Result.ByLine[1].ScoredChunks)

	b := open(t, r)
	require.Contains(t, text(b, "purchases"), "The most gain for its price is from 2 new sites")
	require.Contains(t, text(b, "items"), "new3")
	require.Contains(t, text(b, "lines"), "<b>east")
	b.Screenshot("report-spending")
	b.Do(chromedp.EmulateViewport(390, 800))
	require.LessOrEqual(t, browsertest.Eval[int](b, `document.documentElement.scrollWidth`), 390)

	market.TabletPrice = 0.01
	r, err = report.Build(t.Context(), city, live, report.Options{Market: market, Progress: func(string) {}})
	require.NoError(t, err)
	require.Equal(t, tablets.Name, r.Purchases[0].Name)
}
