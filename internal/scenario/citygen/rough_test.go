package citygen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestARoughCityDiffersOnlyInItsUplinks(t *testing.T) {
	t.Parallel()
	config := citygen.Town()
	config.APs = 300
	clean, cleanLive, err := citygen.Generate(config)
	require.NoError(t, err)
	config.Rough = true
	rough, roughLive, err := citygen.Generate(config)
	require.NoError(t, err)

	dir := t.TempDir()
	require.NoError(t, scenario.Write(dir, rough, roughLive))
	loaded, err := scenario.LoadMap(dir)
	require.NoError(t, err)
	require.Equal(t, rough.APs, loaded.APs)

	var thin, hidden int
	for i := range rough.APs {
		ap := &rough.APs[i]
		if ap.OwnUplink {
			require.InEpsilon(t, scenario.BytesPerSecond(ap.BackhaulMbps)/10, ap.Uplink(), 1e-9)
			thin++
		}
		if ap.Unreachable {
			hidden++
		}
		ap.UplinkMbps, ap.OwnUplink, ap.Unreachable = 0, false, false
	}
	require.InDelta(t, 150, thin, 25)
	require.InDelta(t, 100, hidden, 25)
	require.Equal(t, clean, rough)
	require.Equal(t, cleanLive, roughLive)
}
