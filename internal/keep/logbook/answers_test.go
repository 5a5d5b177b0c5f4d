package logbook

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

func between(from, to time.Duration) fleetapi.Period {
	return fleetapi.Period{From: newYear.Add(from), To: newYear.Add(to)}
}

func TestALimitKeepsWholeIncidents(t *testing.T) {
	const part = 15 * time.Second
	g, batch, mark := newGroup(t, 1), NewBatch(newYear), uint32(0)
	for n := range 240 { // Each bus stalls for twenty minutes, and the next begins five minutes later.
		for bus := max(n/20-3, 0); bus <= n/20; bus++ {
			mark++
			batch.AddIncident(&fleetapi.Incident{Period: between(time.Duration(n)*part, time.Duration(n+1)*part), Kind: "stall", Vehicle: fmt.Sprint("bus ", bus), Seconds: 15}, mark)
		}
		if n%20 == 19 {
			batch = g.write(0, batch, 20*part)
		}
	}
	s := g.since(newYear)
	all, err := g.voters[0].Incidents(t.Context(), s)
	require.NoError(t, err)
	require.Len(t, all.Rows, 12)
	for s.Limit = 1; s.Limit <= 13; s.Limit++ {
		found, err := g.voters[0].Incidents(t.Context(), s)
		require.NoError(t, err)
		require.Equal(t, all.Rows[max(12-s.Limit, 0):], found.Rows)
		require.Equal(t, s.Limit < 12, found.More)
	}
}

func TestALackIsNamedToTheQuestionsThatItBearsOn(t *testing.T) {
	g, batch := newGroup(t, 1), NewBatch(newYear)
	lacks := []Lack{
		{Of: OfReports, Period: between(time.Minute, 2*time.Minute)},
		{Of: OfSums, Vehicle: "bus", Line: "17", Period: between(3*time.Minute, 4*time.Minute)},
		{Of: OfServed, Site: "Quay", Period: between(4*time.Minute, 5*time.Minute)},
	}
	batch = g.write(0, batch, 5*time.Minute)
	for _, lack := range lacks {
		batch.AddLack(lack)
		batch = g.write(0, batch, 5*time.Minute)
	}
	gaps := func(of ...int) (want []fleetapi.Gap) {
		for _, i := range of {
			want = append(want, fleetapi.Gap{Period: lacks[i].Period, Site: lacks[i].Site, Vehicle: lacks[i].Vehicle})
		}
		return want
	}
	v, ctx, period := g.voters[0], t.Context(), between(0, 10*time.Minute)
	for range 2 { // The second time they are merged.
		incidents, _ := v.Incidents(ctx, fleetapi.Search{Period: period, Vehicle: "bus"})
		require.Equal(t, gaps(0), incidents.Missing)
		lines, _ := v.Lines(ctx, fleetapi.Search{Period: period, Line: "17"})
		require.Equal(t, gaps(0, 1), lines.Missing)
		other, _ := v.Cellular(ctx, fleetapi.Search{Period: period, Vehicle: "tram"})
		require.Equal(t, gaps(0), other.Missing)
		sites, _ := v.Sites(ctx, fleetapi.Search{Period: period})
		require.Equal(t, gaps(0, 1, 2), sites.Missing)
		outages, err := v.Outages(ctx, fleetapi.Search{Period: period})
		require.NoError(t, err)
		require.Empty(t, outages.Missing)
		g.now = g.now.Add(2 * time.Hour)
		g.keepUp(2)
	}
}
