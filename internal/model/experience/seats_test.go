package experience

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/viewing"
)

func TestAFaultyTabletReportsNoMoreThanItsSeatsCouldHaveSeen(t *testing.T) {
	for named, c := range map[Source]struct {
		vehicle func(report int) string
		seats   float64
	}{
		{Vehicle: "bus"}:   {func(int) string { return "bus" }, viewing.MostSeats},
		{From: "ap/north"}: {func(report int) string { return fmt.Sprint(report) }, waySeats},
	} {
		b := NewBoard()
		for i := range 4200 {
			b.hearNew(1000+float64(i)/60, &Report{Vehicle: c.vehicle(i), From: "ap/north", Figures: map[Figure]float32{StalledSeconds: 3600, CellularBytes: 1e10}})
		}
		b.Review(1070)
		require.LessOrEqual(t, b.Total[StalledSeconds], c.seats*(firstSeconds+70))
		require.LessOrEqual(t, b.Total[CellularBytes], c.seats*(firstSeconds+70)*viewing.SeatRate)
		require.Equal(t, []Source{named}, b.Excessive)
		b.Review(1071 + WindowSeconds)
		require.Empty(t, b.Excessive)
	}
}

func TestFullVehiclesAtOneSiteCountInFull(t *testing.T) {
	b, reports := NewBoard(), 0.0
	for at := 1000.0; at < 4600; at += 15 {
		for seat := range 10 * viewing.MostSeats {
			b.hearNew(at, &Report{Vehicle: fmt.Sprint(seat / viewing.MostSeats), From: "ap/north", Figures: map[Figure]float32{PlayedSeconds: 30, InRung(0): 30}})
			reports++
		}
		b.Review(at)
		require.Empty(t, b.Excessive)
	}
	require.InDelta(t, 30*reports, b.Total[PlayedSeconds], 1e-3)
}

func TestATabletThatKeepsChangingItsNamesAddsFew(t *testing.T) {
	const day = 24 * 3600
	b, names := NewBoard(), map[string]bool{}
	hear := func(at float64, r Report) Report {
		b.hearNew(at, &r)
		b.Review(at)
		return r
	}
	hear(0, Report{Vehicle: "bus", Line: "17", From: "ap/south"})
	for at := 0.0; at < day/2; at += 2 * WindowSeconds { // Its pauses outlast the seats' credit.
		for i := range 100 {
			heard := hear(at, Report{Vehicle: fmt.Sprint("v", at, i), Line: fmt.Sprint("l", at, i), From: "ap/north"})
			names[heard.Vehicle], names[heard.Line] = true, true
		}
	}
	require.InDelta(t, firstNames+day/2*nameRate, len(names), 2*WindowSeconds*nameRate+1)
	require.Equal(t, []Source{{From: "ap/north"}}, b.Excessive)
	for _, r := range []Report{{Vehicle: "bus", Line: "17", From: "ap/north"}, {Vehicle: "tram", Line: "T1", From: "ap/south"}} {
		heard := hear(day/2-2*WindowSeconds, r)
		require.Equal(t, []string{r.Vehicle, r.Line}, []string{heard.Vehicle, heard.Line})
	}
	b.Review(2 * day)
	require.Empty(t, b.names.heardAt)
	require.Empty(t, b.names.ways)
}

func TestABacklogCountsInFullAndTakesNothingFromThePresent(t *testing.T) {
	b := NewBoard()
	hear := func(vehicle int, age float32) {
		const seconds = 15 * viewing.MostSeats
		heard, _ := b.hearNew(5000, &Report{
			Vehicle: fmt.Sprint(vehicle), From: "ap/north", Age: age, Figures: map[Figure]float32{StalledSeconds: seconds, Stalls: 1}, Incidents: []Incident{{Count: 1}},
		})
		require.EqualValues(t, seconds, heard.Figures[StalledSeconds])
		require.Len(t, heard.Incidents, 1)
	}
	for age := float32(1800); age >= 0; age -= 15 {
		for vehicle := range 10 {
			hear(vehicle, age)
		}
	}
	require.InDelta(t, 10*viewing.MostSeats*WindowSeconds, b.Fleet(5000)[StalledSeconds], 1, "the figures have only the last minutes")
}

func TestAFullVehiclesLongReportCountsInFullOrSaysThatItIsCut(t *testing.T) {
	for covers, isCut := range map[float32]bool{100: false, 170: false, backlogSeconds: false, 2 * backlogSeconds: true, mostAge: true} {
		stalled := covers * viewing.MostSeats
		r := &Report{
			Vehicle: "bus", From: "ap/north", Covers: covers, Figures: map[Figure]float32{StalledSeconds: stalled, Stalls: 40},
			Incidents: []Incident{{Before: covers, Lasted: covers, Count: 40, Seconds: stalled}},
		}
		r.Tidy()
		heard, _ := NewBoard().hearNew(1e7, r)
		require.Equal(t, isCut, heard.IsCut, covers)
		if !isCut {
			require.EqualValues(t, stalled, heard.Figures[StalledSeconds])
			require.Equal(t, stalled, heard.Incidents[0].Seconds)
		}
	}
}

func TestATimelyReportThatIsCutSaysSo(t *testing.T) {
	heard, _ := NewBoard().hearNew(1000, &Report{Vehicle: "train", Covers: 60, Figures: map[Figure]float32{StalledSeconds: 60 * 2 * viewing.MostSeats}})
	require.True(t, heard.IsCut)
}
