package rollout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

func TestOnlyBusyLaggardsArePressedAndOnlyWhileBackhaulIsPlentiful(t *testing.T) {
	aps := slices.Repeat([]plan.AP{{Backhaul: 100}}, 20)
	idle, remaining := slices.Repeat([]int64{100}, 20), slices.Repeat([]int64{1000}, 20)
	idle[3] = 50                    // busy
	idle[5], remaining[5] = 50, 300 // busy, but nearly done
	remaining[7] = 2000             // slow, but not for its viewers
	require.Equal(t, []int32{3}, laggards(aps, idle, remaining))

	for ap := 10; ap < 20; ap++ {
		idle[ap] = 60
	}
	require.Empty(t, laggards(aps, idle, remaining), "at peak")
}

func TestASiteThatIsBehindStaysPressedThoughThatMakesItLookQuiet(t *testing.T) {
	aps, idle := slices.Repeat([]plan.AP{{Backhaul: 100, Disk: 1e6}}, 20), slices.Repeat([]int64{90}, 20)
	idle[3] = 85
	_, pressed := press(aps, idle, nil, nil)
	require.Empty(t, pressed)

	rates, pressed := press(aps, idle, nil, map[int]int64{3: 1000})
	require.Equal(t, []int32{3}, pressed)
	require.Equal(t, idle, rates)
}
