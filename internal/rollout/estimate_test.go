package rollout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

func TestBytesToFillAlwaysTakeTime(t *testing.T) {
	aps := []plan.AP{{Backhaul: 100}, {Backhaul: 100}}
	for name, c := range map[string]struct {
		idle, incoming, remaining []int64
		first, all                float64
	}{
		"one placement":                    {[]int64{50, 10}, []int64{1000, 100}, nil, 20, 20},
		"a first link that only drops":     {[]int64{50, 50}, []int64{0, 0}, []int64{1000, 3000}, 0, 60},
		"a first link of one chunk":        {[]int64{50, 50}, []int64{50, 0}, []int64{1050, 1000}, 1, 21},
		"no word yet of any idle backhaul": {[]int64{0, 0}, []int64{1000, 500}, nil, 10, 10},
	} {
		first, all := fillSeconds(aps, c.idle, nil, &plan.Result{Incoming: c.incoming, Remaining: c.remaining})
		require.Equal(t, [2]float64{c.first, c.all}, [2]float64{first, all}, name)
	}
}

func TestAnEstimateWaitsForNoSiteThatTheStepsLetOff(t *testing.T) {
	aps, idle := make([]plan.AP, 8), []int64{10, 10, 10, 10, 10, 10, 10, 1}
	even := &plan.Result{Incoming: slices.Repeat([]int64{1000}, 8)}
	_, all := fillSeconds(aps, idle, []int32{7}, even)
	require.InDelta(t, 100, all, 0)
	_, all = fillSeconds(aps, idle, nil, even)
	require.InDelta(t, 125+patienceSeconds, all, 0, "one that is not yet known to be slow")
	_, all = fillSeconds(aps, idle, nil, &plan.Result{Incoming: []int64{9000, 0, 0, 0, 0, 0, 0, 0}})
	require.InDelta(t, 900, all, 0, "one that has all the work")
}
