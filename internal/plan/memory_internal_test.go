package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan/journey"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestTheRungsOfALadderShareTheirJourneys(t *testing.T) {
	city, _, err := citygen.Generate(citygen.Default(30).WithLadder())
	require.NoError(t, err)
	m := newModel(FromCity(city, false))
	table, err := m.table(nil, inertia{})
	require.NoError(t, err)
	require.True(t, table.HasRungs())

	bands, samples := bandsOf(table), map[*journey.Sample]bool{}
	for _, b := range bands {
		samples[m.journeys(b, planningDepth).Sample] = true
	}
	require.Less(t, 3*len(samples), len(bands), "four rungs take little more than one")
	const bytesPerStop = 8 // one in each direction
	require.Less(t, len(samples)*planningDepth*bytesPerStop, bytesPerAP)
}
