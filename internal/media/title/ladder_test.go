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
