package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/scenario"
)

func quayWith(storageGB float64, listed ...fleetapi.SiteField) fleetapi.Registration {
	site := usualSite(scenario.Reference())
	site.Name, site.StorageGB = "Quay", storageGB
	return fleetapi.Registration{Site: site, Listed: listed}
}

func TestAnUnchangedLoadAndAnUnchangedListUndoNothingOfEachOthers(t *testing.T) {
	var m member
	physics := scenario.Reference()
	m.load(quayWith(300, fleetapi.FieldStorage), &physics, nil)
	m.describe(quayWith(900, fleetapi.FieldStorage))
	m.load(quayWith(300, fleetapi.FieldStorage), &physics, nil)
	require.EqualValues(t, 900, m.StorageGB)
	m.load(quayWith(400, fleetapi.FieldStorage), &physics, nil)
	m.describe(quayWith(900, fleetapi.FieldStorage))
	require.EqualValues(t, 400, m.StorageGB)
}

func TestASiteThatNoLoadHasSeenFollowsTheCitysUsualDisk(t *testing.T) {
	for had, want := range map[float64]float64{300: 1000, scenario.Reference().StorageGB: 1000, 500: 500} {
		m, physics := member{Site: quayWith(had).Site}, scenario.Reference()
		for _, usual := range []float64{300, 1000} {
			physics.StorageGB = usual
			m.load(quayWith(usual), &physics, nil)
		}
		require.Equal(t, want, m.StorageGB, "it had %v", had)
	}
}

func TestAListThatWasJustAddedIsNoNewsInALoad(t *testing.T) {
	var m member
	physics := scenario.Reference()
	m.load(quayWith(300, fleetapi.FieldStorage), &physics, nil)
	m.describe(quayWith(500, fleetapi.FieldStorage))
	m.describe(quayWith(1000))
	m.load(quayWith(500, fleetapi.FieldStorage), &physics, nil)
	require.EqualValues(t, 1000, m.StorageGB)
	m.describe(quayWith(700, fleetapi.FieldStorage))
	m.describe(quayWith(500, fleetapi.FieldStorage))
	require.EqualValues(t, 500, m.StorageGB, "a list may go back")
}
