package field

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

func TestARadioFollowsEveryonesSignal(t *testing.T) {
	physics := &scenario.Physics{RadioProfile: []float64{0.25, 1}}
	passes := []pass{
		{scenario.Contact{Enter: 2, Leave: 10}, 0},
		{scenario.Contact{Enter: 4, Leave: 12, Fade: 0.5}, 1},
		{scenario.Contact{Enter: 20, Leave: 22}, 0},
	}
	require.Equal(t, []moment{
		{2, map[int]float64{0: 0.25}, 0.25},
		{4, map[int]float64{0: 0.25, 1: 0.125}, 0.25},
		{6, map[int]float64{0: 1, 1: 0.125}, 1},
		{8, map[int]float64{0: 1, 1: 0.5}, 1},
		{10, map[int]float64{1: 0.5}, 0.5},
		{20, map[int]float64{0: 0.25}, 0.25},
		{21, map[int]float64{0: 1}, 1},
	}, moments(physics, passes))
}
