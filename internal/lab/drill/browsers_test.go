package drill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/drill"
)

func TestWhatBrowsersShowAgreesWithTheScore(t *testing.T) {
	result, _ := playLadder(t, func(o *drill.Options) {
		o.Browsers = 6
		o.City.ScoreToS = 40
	})
	requireKept(t, result)
	b := result.Browsers
	t.Logf("%+v", b)
	require.GreaterOrEqual(t, b.Views, 6)
	require.Greater(t, b.ShownChunks, 20)
	require.Zero(t, b.OtherRungs)
	require.Positive(t, b.Shown.ReducedShare)
	require.InEpsilon(t, b.Scored.PlayedS, b.Shown.PlayedS, 0.1)
	require.InDelta(t, b.Scored.ReducedShare, b.Shown.ReducedShare, 0.05)
	require.InDelta(t, b.Scored.StallShare, b.Shown.StallShare, 0.05)
}
