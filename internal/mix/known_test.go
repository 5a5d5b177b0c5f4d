package mix_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/known"
	"velmora.example/roadside.git/internal/mix"
)

func TestKnownIssueALanguageNamedOnlyInTheChunksIsHiddenFromMpv(t *testing.T) {
	m := read(t, pair(t, "", "-metadata:s:a:0 language=por")).Manifest
	require.Len(t, m.Ladders(), 2)
	shown := mix.New(m, m.Ladders()).LargestOfEachLanguage().Variants
	known.Bug(t, len(shown) == 2, "mpv is shown %d of two languages", len(shown))
}
