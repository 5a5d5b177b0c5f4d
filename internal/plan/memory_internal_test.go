package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestJourneysAreWeighedOnceAndTheModelKeepsNoSampleForThem(t *testing.T) {
	city, _, err := citygen.Generate(citygen.Default(30).WithLadder())
	require.NoError(t, err)
	m := newModel(FromCity(city, false))
	table, err := m.table(nil, inertia{})
	require.NoError(t, err)
	require.True(t, table.HasRungs())

	bands := bandsOf(table)
	all := m.journeys(bands, leastDepth)
	for i := range bands {
		require.Same(t, all[i], m.journeys(bands[i:i+1], leastDepth)[0])
	}
	for sampling := range m.samples.Range {
		require.Fail(t, "a sample is kept", "%v", sampling)
	}
}
