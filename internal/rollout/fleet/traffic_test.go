package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/plan"
)

// catalogueOf gives the named titles one track each, numbered from 1.
func catalogueOf(names ...string) *catalogue {
	listings := make([]origin.Listing, len(names))
	for i, name := range names {
		listings[i].Title = originapi.Title{Name: name, State: originapi.Live}
		listings[i].Tracks = []origin.Track{{Track: &chunk.Track{ID: chunk.TrackID(i + 1), Count: 10, Seconds: 4}, Share: 1}}
	}
	return newCatalogue(listings, nil, time.Now())
}

func TestContactsBecomeJourneysWithoutTripOrClock(t *testing.T) {
	l := newLearner()
	l.observe(&telemetry{
		Contacts: []tripContact{{Trip: 5, AP: 2, Enter: 1020, Leave: 1030}, {Trip: 6, AP: 9, Enter: 1, Leave: 2}, {Trip: 5, AP: 1, Enter: 1000, Leave: 1025}},
		Views:    []apapi.View{{Track: 1, First: 8, Chunks: 1 << 30}, {Track: 1, First: -1, Chunks: 1}, {Track: 77, Chunks: 1}},
	}, catalogueOf("a"))
	m, _ := l.harvest(1040, 10)
	require.Equal(t, [][]contact{{{AP: 1, Enter: 0, Leave: 20}, {AP: 2, Enter: 20, Leave: 30}}}, m.journeys)
	require.Equal(t, []plan.View{{From: 32, Played: 8, Length: 40}}, m.views)

	l.observe(&telemetry{Contacts: []tripContact{{Trip: 5, AP: 3, Enter: 1050, Leave: 1060}}}, catalogueOf())
	m, _ = l.harvest(1060+tripGapSeconds, 10)
	require.Equal(t, [][]contact{{{AP: 2, Enter: 0, Leave: 10}, {AP: 3, Enter: 30, Leave: 40}}}, m.journeys)
	require.Empty(t, l.trips)
	require.Empty(t, l.tails)
}

func TestALateTitleIsJudgedByItsTimeOnOffer(t *testing.T) {
	estimate := func(known *traffic, name string) (float64, bool) {
		title := known.Titles[name]
		return title.views(1, title.reported(0), known.longestExposure())
	}
	known := new(traffic).with(&measurements{total: 1000, byTrack: map[chunk.TrackID]float64{1: 500}}, 0, catalogueOf("old"), 1)
	both := &measurements{total: 200, byTrack: map[chunk.TrackID]float64{1: 100, 2: 100}}
	known = known.with(both, 0, catalogueOf("old", "new"), 1)
	_, measured := estimate(known, "new")
	require.False(t, measured)

	known = known.with(both, 0, catalogueOf("old", "new"), 1)
	old, _ := estimate(known, "old")
	late, measured := estimate(known, "new")
	require.True(t, measured)
	require.InDelta(t, old, late, 1e-9)
}

func TestOneAccessPointCannotOutweighTheCity(t *testing.T) {
	o, taken := newHub(nil, nil), 0
	for range 1000 {
		taken += len(allowed(make([]apapi.View, 100), o.allowance(3).views, maxOutbox))
	}
	require.GreaterOrEqual(t, taken, observedBurst)
	require.Less(t, taken, 2*observedBurst)
	require.Len(t, allowed(make([]apapi.View, 100), o.allowance(4).views, maxOutbox), 100)
}

func TestTheSampleOfJourneysIsBounded(t *testing.T) {
	m := &measurements{}
	for range 10 * contactsPerAP {
		m.journeys = append(m.journeys, make([]contact, 2))
	}
	require.Len(t, new(traffic).with(m, 0, catalogueOf(), 1).Journeys, contactsPerAP/2)
}

func TestCrowdsAreLearnedFromContacts(t *testing.T) {
	l, news := newLearner(), &telemetry{}
	for trip := range uint64(60) {
		news.Contacts = append(news.Contacts,
			tripContact{Trip: trip, AP: 0, Enter: 3000, Leave: 3150},
			tripContact{Trip: trip, AP: 1, Enter: 3300 + 300*float64(trip), Leave: 3450 + 300*float64(trip)})
	}
	l.observe(news, catalogueOf())
	m, _ := l.harvest(1e6, 2)
	// Traffic that was stored without crowds has none.
	known := new(traffic).with(m, 0, catalogueOf(), 3)
	require.InDelta(t, 30, crowdAt(known.Crowds, 0).Size(), 1e-9)
	require.InDelta(t, 0.5, crowdAt(known.Crowds, 1).Size(), 1e-9)
	require.Zero(t, crowdAt(known.Crowds, 2).Size())
	require.Zero(t, crowdAt(known.Crowds, 3).Size())

	// A quiet spell does not make a busy access point look quiet.
	require.InDelta(t, 30, crowdAt(known.with(&measurements{}, 3600, catalogueOf(), 3).Crowds, 0).Size(), 1e-9)
}

func TestRadiosAreLearnedFromBusyAccessPointsAndStored(t *testing.T) {
	l := newLearner()
	l.observe(&telemetry{Loads: []apLoad{
		{AP: 0, Load: flow.Load{Radio: 0.75, RadioRate: 4e6}},
		{AP: 0, Load: flow.Load{Radio: 0.25, RadioRate: 8e6}},
		{AP: 1, Load: flow.Load{RadioRate: 18e6}},
		{AP: 2, Load: flow.Load{RadioRate: 18e6}},
	}}, catalogueOf())
	m, _ := l.harvest(0, 3)
	loaded := &traffic{Radios: map[int32]radio{1: radioOf(9e6, historySeconds)}}
	stored, err := wire.CBOR.Marshal(loaded.with(m, 3600, catalogueOf(), 3))
	require.NoError(t, err)
	var known traffic
	require.NoError(t, wire.CBOR.Unmarshal(stored, &known))
	require.InEpsilon(t, 5e6, known.Radios[0].rate(), 1e-6)
	require.InEpsilon(t, 9e6, known.Radios[1].rate(), 1e-6, "an idle radio's guess changes nothing")
	require.Zero(t, known.Radios[2].rate())
}
