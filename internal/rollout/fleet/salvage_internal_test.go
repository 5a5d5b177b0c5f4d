package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestASettingThatIsMadeWhileTheStoresAreSearchedStays(t *testing.T) {
	t.Parallel()
	salvaged, stray, made := title.Hash{1}, title.Hash{2}, title.Hash{3}
	found := foundSaves{
		settings: map[settingName]foundSave{settingLines: {digest: stray, Setting: settingSave{stamp{1, 9}, settingLines}}},
		named:    []title.Hash{salvaged},
	}
	for named, want := range map[title.Hash]title.Hash{salvaged: stray, made: made} {
		next, err := new(salvage).withLaterSaves(settings{Lines: named}, found)
		require.NoError(t, err)
		require.Equal(t, want, next.Lines)
	}
}
