package plan

import (
	"runtime"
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

func TestTheJourneysOfALadderFitTheMemoryThatIsCountedForEachSite(t *testing.T) {
	const aps = 1000 // From here on they are bundled, as in every city whose memory matters.
	city, _, err := citygen.Generate(citygen.Default(aps).WithLadder())
	require.NoError(t, err)
	m := newModel(FromCity(city, false))
	table, err := m.table(nil, inertia{})
	require.NoError(t, err)

	before := liveBytes()
	all := m.journeys(bandsOf(table), mostDepth)
	require.Less(t, liveBytes()-before, int64(aps*bytesPerAP))
	runtime.KeepAlive(all)
	runtime.KeepAlive(m)
}

// liveBytes is for a test that does not run in parallel with others.
func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
