package cli_test

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// deskWithHistory has an origin in whose folder somebody has put the files of some hours, from noon of 2025-01-07.
func deskWithHistory(t *testing.T, hours int, fill func(*logbook.Batch)) desk {
	return newDesk(t, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
		batch := logbook.NewBatch(time.Date(2025, 1, 7, 12, 0, 0, 0, time.UTC))
		book := logbook.New(logbook.Config{Dir: filepath.Join(host.Dir, "history"), Keep: 24 * time.Hour, Now: batch.From, Leads: func() bool { return false }, Log: host.Log})
		writing, stop := context.WithCancel(ctx)
		defer stop()
		go book.Run(writing)
		for next := batch; hours > 0; hours-- {
			ended := next
			fill(ended)
			next = ended.End(ended.From().Add(time.Hour))
			<-book.Add(ended)
		}
		return fleet.Config{}.Mount(ctx, host)
	})
}

func TestAComplaintIsFoundInTheOperatorsZoneAndExportedAsText(t *testing.T) {
	d := deskWithHistory(t, 1, func(b *logbook.Batch) {
		from := b.From().Add(40 * time.Minute)
		b.AddIncident(&fleetapi.Incident{
			Period: fleetapi.Period{From: from, To: from.Add(time.Minute)}, Kind: "stall", Vehicle: "=cmd()", Line: "17", Count: 1, Seconds: 60,
			Cause: "no-signal", Site: "Quay", Next: "Pier", Lon: -8.61, Lat: 41.15, Cellular: "silent",
		}, 1)
		b.AddReport("17", "=cmd()", nil, &experience.Figures{experience.CellularBytes: 5e9})
	})
	found := d.do("passengers", "--line", "17", "--at", "2025-01-07 18:10", "--zone", "Asia/Kolkata")
	require.Regexp(t, `2025-01-07 18:10:00 +=cmd\(\) +17 +stall +1m0s +no site in range, and no cellular signal +silent +between Quay and Pier +41.15000,-8.61000`, found)
	require.NotContains(t, found, "incomplete")
	found = d.do("passengers", "--line", "17", "--at", "2025-01-07 18:10", "--zone", "UTC")
	require.Contains(t, found, "no such rows")
	require.Contains(t, found, "The history is incomplete from 2025-01-07 18:00:00 UTC to 2025-01-07 18:20:00 UTC")

	require.Equal(t, "from,to,kind,vehicle,line,count,seconds,cause,site,next,lon,lat,cellular\n"+
		"2025-01-07T12:40:00Z,2025-01-07T12:41:00Z,stall,'=cmd(),17,1,60,no-signal,Quay,Pier,-8.61,41.15,silent\n",
		d.do("history", "incidents", "--csv", "--zone", "UTC", "--at", "2025-01-07T12:40:00Z"))
	var months fleetapi.History[fleetapi.CellularSum]
	require.NoError(t, json.Unmarshal([]byte(d.do("history", "cellular", "--month", "2025-01", "--json")), &months))
	require.Equal(t, []fleetapi.CellularSum{{Month: "2025-01", Vehicle: "=cmd()", Bytes: 5e9}}, months.Rows)
	require.Len(t, months.Missing, 2)

	for want, args := range map[string][]string{
		"the clocks change then": {"passengers", "--at", "2024-10-27 01:30", "--zone", "Europe/Lisbon"},
		"unknown time zone":      {"passengers", "--at", "2025-01-07 18:10", "--zone", "Lisbon"},
		"has yet to begin":       {"passengers", "--at", "2999-01-07 18:10"},
		"as --line or --vehicle": {"passengers", "17", "--at", "now"},
		"ranked by served":       {"history", "sites", "--rank", "best"},
		"written as 2030-01":     {"history", "cellular", "--month", "January"},
	} {
		_, err := d.try(args...)
		require.ErrorContains(t, err, want)
	}
}

func TestAnExportOfMoreRowsThanOneAnswerHasEachOnce(t *testing.T) {
	const hours, vehicles = 3, fleetapi.MostRows/3 + 1
	d := deskWithHistory(t, hours, func(b *logbook.Batch) {
		for i := range vehicles {
			b.AddReport("", fmt.Sprint("bus ", i), nil, &experience.Figures{experience.Joins: 1})
		}
	})
	rows, err := csv.NewReader(strings.NewReader(d.do("history", "vehicles", "--hourly", "--csv", "--from", "2025-01-07T12:00:00Z", "--to", "2025-01-07T15:00:00Z"))).ReadAll()
	require.NoError(t, err)
	seen := map[[2]string]bool{}
	for _, row := range rows[1:] {
		seen[[2]string(row)] = true
	}
	require.Equal(t, []int{hours * vehicles, hours * vehicles}, []int{len(rows) - 1, len(seen)})
}

func TestANameIsTextToASpreadsheetThatSplitsAtSemicolons(t *testing.T) {
	d := deskWithHistory(t, 1, func(b *logbook.Batch) {
		for _, name := range []string{"a;=b()", `b; "@c;+d`, "c;d-e"} {
			b.AddReport("", name, nil, &experience.Figures{})
		}
	})
	require.Contains(t, d.do("history", "cellular", "--csv", "--month", "2025-01"), "\n2025-01,a;'=b(),0\n"+`2025-01,"b;' ""@c;'+d",0`+"\n2025-01,c;d-e,0\n")
}

func TestADayWhoseMidnightIsSkippedBeginsAtOne(t *testing.T) {
	d := deskWithHistory(t, 0, nil)
	require.Contains(t, d.do("history", "outages", "--from", "2024-03-31", "--to", "2024-04-01", "--zone", "Atlantic/Azores"),
		"From 2024-03-31 01:00:00 +00 to 2024-04-01 00:00:00 +00")
}

func TestDaysAddUpInAZoneWhoseMidnightIsWithinAnHour(t *testing.T) {
	d := deskWithHistory(t, 12, func(b *logbook.Batch) { b.AddReport("", "bus", nil, &experience.Figures{experience.Starts: 1}) })
	starts := func(flags ...string) (sum int) {
		var found fleetapi.History[fleetapi.GroupSums]
		require.NoError(t, json.Unmarshal([]byte(d.do(append([]string{"history", "vehicles", "--json", "--zone", "Asia/Kolkata"}, flags...)...)), &found))
		for _, row := range found.Rows {
			sum += row.Starts
		}
		return sum
	}
	require.Equal(t, 6, starts("--from", "2025-01-07", "--to", "2025-01-08"))
	require.Equal(t, 6, starts("--from", "2025-01-08", "--to", "2025-01-09", "--hourly"))
	require.Contains(t, d.do("history", "vehicles", "--csv", "--zone", "Asia/Kolkata", "--from", "2025-01-07", "--to", "2025-01-08"),
		"The export covers 2025-01-06 23:30:00 IST until 2025-01-07 23:30:00 IST")
	require.Equal(t, 1, starts("--from", "2025-01-07 18:40", "--to", "2025-01-07 18:50"), "less than an hour is that hour")
}

func TestWithinAloneMeansUpToNow(t *testing.T) {
	d := deskWithHistory(t, 1, func(b *logbook.Batch) {
		b.AddOutage(&fleetapi.Outage{Period: fleetapi.Period{From: b.From(), To: b.From().Add(time.Minute)}, Site: "Quay", Fault: "down"})
	})
	require.Contains(t, d.do("history", "outages", "--csv"), "Quay")
	require.NotContains(t, d.do("history", "outages", "--csv", "--within", "1h"), "Quay")
}

func TestTheHistoryReadsTimesAsItPrintsThem(t *testing.T) {
	d := deskWithHistory(t, 0, nil)
	for zone, times := range map[string][]string{
		"Europe/Lisbon":   {"2024-10-27 01:30:07 WEST", "2024-10-27 01:30:07 WET", "2024-07-01 12:00:59"},
		"Asia/Kathmandu":  {"2024-07-01 12:00:07 +0545"},
		"Atlantic/Azores": {"2024-03-31 01:00:00 +00"},
	} {
		for _, text := range times {
			require.Contains(t, d.do("history", "outages", "--zone", zone, "--from", text), "From "+text)
		}
	}
	require.Contains(t, d.do("history", "outages", "--zone", "Asia/Tokyo", "--from", "2024-07-01 12:00:00 UTC"), "From 2024-07-01 21:00:00 JST")
	_, err := d.try("history", "outages", "--zone", "Asia/Tokyo", "--from", "2024-07-01 12:00:00 IST")
	require.ErrorContains(t, err, "IST is not")
}

func TestEveryExportKeepsAPartAfterASemicolonFromBeingAFormula(t *testing.T) {
	d := deskWithHistory(t, 0, nil)
	list := filepath.Join(t.TempDir(), "sites.csv")
	require.NoError(t, os.WriteFile(list, []byte("name,lon,lat\nQuay,-8.61,41.14\n\"Pier;=1+1\",-8.612,41.142\n"), 0o600))
	require.Contains(t, d.do("aps", "add", "--list", list), "Pier;'=1+1")
}
