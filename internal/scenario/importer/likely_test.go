package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

func isFaded(c scenario.Contact) bool { return c.Fade > 0 && c.CellularFade > 0 }

func TestASmallImportIsStillTheLikelyCityAndSaysSo(t *testing.T) {
	city, live, notes := run(t, town(t))
	require.Len(t, city.Titles, 8000, "three access points don't make the catalogue smaller")
	require.Len(t, city.Ladder, 4)
	require.Less(t, city.RadioProfile[0], 0.5)
	for _, period := range []scenario.Period{city.History, live.Period} {
		require.True(t, slices.ContainsFunc(period.Vehicles, func(v scenario.Vehicle) bool { return slices.ContainsFunc(v.Contacts, isFaded) }))
	}
	for _, assumed := range []string{"8,000 titles", "4 picture sizes", "weaker at the edges", "2 s to join"} {
		require.Contains(t, notes, assumed)
	}
	require.NotContains(t, notes, "too good")
}

func TestPhysicsThatNameOneFigureLeaveTheOthersLikely(t *testing.T) {
	c := town(t)
	c.Physics = write(t, "city.json", `{"backhaul_mbps": 50, "ladder": [1, 0.3]}`)
	city, _, _ := run(t, c)
	require.EqualValues(t, 50, city.BackhaulMbps)
	require.Equal(t, []float64{1, 0.3}, city.Ladder)
	require.EqualValues(t, 2, city.JoinS)
	require.NotEmpty(t, city.RadioProfile)
}

func TestAHopefulImportSaysThatItsFiguresWillBeTooGood(t *testing.T) {
	c := town(t)
	c.IdealLinks, c.MadeUpTitles = true, 20
	city, live, notes := run(t, c)
	require.Len(t, city.Titles, 20)
	require.Empty(t, city.RadioProfile)
	require.False(t, slices.ContainsFunc(live.Vehicles, func(v scenario.Vehicle) bool { return slices.ContainsFunc(v.Contacts, isFaded) }))
	require.Contains(t, notes, "One disk holds all of this catalogue")
	require.Contains(t, notes, "The radios are ideal")
}
