package title_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

func TestFindingsMustMakeLadders(t *testing.T) {
	for name, spoil := range map[string]func(m *title.Manifest){
		"no such track":        func(m *title.Manifest) { m.Findings[1].Track = 3 },
		"a track twice":        func(m *title.Manifest) { m.Findings[2].Track = 1 },
		"no such lead":         func(m *title.Manifest) { m.Findings[1].Lead = 7 },
		"a lead that follows":  func(m *title.Manifest) { m.Findings[2].Lead = 1 },
		"a lead that is sound": func(m *title.Manifest) { m.Findings[0].Lead = title.NoPicture },
		"more chunks":          func(m *title.Manifest) { m.Tracks[1].Chunks = append(m.Tracks[1].Chunks, m.Tracks[1].Chunks[0]) },
	} {
		p, err := publish.SyntheticLadder("film", 0, 3, []int{40, 20, 10}, 4)
		require.NoError(t, err)
		spoil(p.Manifest)
		require.Error(t, p.Manifest.Validate(), name)
	}
}

func TestALastResortEndsItsLadder(t *testing.T) {
	film := func(sizes ...int) *title.Manifest {
		p, err := publish.SyntheticLadder("film", 0, 3, sizes, 4)
		require.NoError(t, err)
		p.EndWithLastResort()
		return p.Manifest
	}
	for _, sizes := range [][]int{{40, 1}, {40, 20, 10, 1}} {
		encoded, err := film(sizes...).Encode()
		require.NoError(t, err)
		m, err := title.Decode(encoded)
		require.NoError(t, err)
		require.Len(t, m.Ladders(), 1)
		require.Len(t, m.Ladders()[0], len(sizes))
		for i, rung := range m.Ladders()[0] {
			require.Equal(t, i == len(sizes)-1, rung.LastResort)
			require.Equal(t, rung.LastResort, m.Tracks[rung.Track].Shape().LastResort)
		}
	}
	for name, spoil := range map[string]func(m *title.Manifest){
		"no such lead":   func(m *title.Manifest) { m.Tracks[2].LastResortOf = new(3) },
		"its own lead":   func(m *title.Manifest) { m.Tracks[2].LastResortOf = new(2) },
		"two of them":    func(m *title.Manifest) { m.Tracks[1].LastResortOf, m.Findings = new(0), m.Findings[:1] },
		"a rung as well": func(m *title.Manifest) { m.Findings = append(m.Findings, title.Finding{Track: 2}) },
		"more chunks":    func(m *title.Manifest) { m.Tracks[2].Chunks = append(m.Tracks[2].Chunks, m.Tracks[2].Chunks[0]) },
	} {
		m := film(40, 20, 1)
		spoil(m)
		require.Error(t, m.Validate(), name)
	}
}
