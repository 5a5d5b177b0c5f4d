package experience

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVehicleThatFallsSilentWithAViewerIsUnheard(t *testing.T) {
	b, playing := NewBoard(), map[Figure]float32{PlayedSeconds: 15}
	b.Hear(1000, &Report{ID: 1, Vehicle: "bus", Line: "7", Figures: playing})
	bus := b.Vehicles()["bus"]
	require.Zero(t, bus.Unheard(1050))
	require.EqualValues(t, 90, bus.Unheard(1090))
	require.Zero(t, b.Lines()["7"].Unheard(1090))

	b.Hear(1090, &Report{ID: 2, Vehicle: "bus", Figures: playing, Age: 105})
	require.EqualValues(t, 90, bus.Unheard(1090), "a report that was held up is no news")
	b.Hear(1100, &Report{ID: 3, Vehicle: "bus", Figures: map[Figure]float32{Joins: 1}})
	require.Zero(t, bus.Unheard(1200), "nobody is watching")
}
