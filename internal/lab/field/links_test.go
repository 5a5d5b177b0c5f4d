package field

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

func TestAVehiclesLinksFollowItsContacts(t *testing.T) {
	physics := &scenario.Physics{RadioProfile: []float64{0.25, 1}, JoinS: 1, ScoreToS: 22}
	require.Equal(t, []change{
		{2, enterCell, 0, 1}, {3, join, 4, 0.25}, {6, fade, 4, 1}, {10 - leaveAhead, leave, 0, 0},
		{10, enterCell, 0, 0.75}, {11, join, 5, 0.125}, {14, fade, 5, 0.5}, {18 - leaveAhead, leave, 0, 0},
		{18, enterCell, 0, 1}, // too short to join
		{20, enterCell, 0, 1}, {21, join, 4, 0.25}, {22 - leaveAhead, leave, 0, 0},
	}, changes(physics, []scenario.Contact{
		{AP: 4, Enter: 2, Leave: 10},
		{AP: 5, Enter: 10, Leave: 18, Fade: 0.5, CellularFade: 0.25},
		{AP: 6, Enter: 18, Leave: 18.5},
		{AP: 4, Enter: 20, Leave: 40},
	}))
}
