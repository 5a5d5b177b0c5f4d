package citygen_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func worst(c *citygen.Config) {
	c.Kind, c.JamShare = citygen.Worst, 0.5
	c.UnseenJam, c.Announced = true, true
}

func TestTheWorstEveningStrikesInOrder(t *testing.T) {
	city, live := generate(t, worst)
	var kinds []scenario.EventKind
	dark := map[int32]bool{}
	for _, e := range live.Events {
		kinds = append(kinds, e.Kind)
		dark[e.Target] = dark[e.Target] || e.Kind == scenario.APDown
	}
	require.Equal(t, []scenario.EventKind{scenario.Release, scenario.APDown, scenario.OriginDown}, slices.Compact(kinds))
	require.Less(t, live.Events[len(live.Events)-1].At, city.ScoreToS)

	away, darkInJam := 0, 0
	for _, a := range city.Announcements {
		if a.Kind == scenario.Away {
			require.True(t, dark[a.AP])
			away++
		} else if dark[a.AP] {
			darkInJam++
		}
	}
	require.Equal(t, 12, away)
	require.Greater(t, darkInJam, 2, "the cut is on the corridor")
}

func TestAnnouncementsChangeNothingElse(t *testing.T) {
	city, live := generate(t, worst)
	silent, sameLive := generate(t, func(c *citygen.Config) { worst(c); c.Announced = false })
	require.Empty(t, silent.Announcements)
	require.Equal(t, silent.History, city.History)
	require.Equal(t, sameLive, live)
}

func TestAnnouncementsAreReadOrRefused(t *testing.T) {
	city, live := generate(t, worst)
	dir := t.TempDir()
	require.NoError(t, scenario.Write(dir, city, live))
	loaded, err := scenario.LoadMap(dir)
	require.NoError(t, err)
	require.Equal(t, city.Announcements, loaded.Announcements)

	ap := city.APs[0].Name
	for row, complaint := range map[string]string{
		"9,9,away," + ap + ",":    "must be after from_s",
		"0,9,party," + ap + ",":   "party",
		"0,9,away,nowhere,":       "is not in aps.csv",
		"0,9,crowd," + ap + ",":   "value",
		"0,9,crowd," + ap + ",-1": "value",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, "announcements.csv"), []byte("from_s,to_s,kind,ap,value\n"+row), 0o600))
		_, err = scenario.LoadMap(dir)
		require.ErrorContains(t, err, complaint)
	}
}
