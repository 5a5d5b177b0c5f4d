package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACutIsOverWhileSingleSitesGoOnFailing(t *testing.T) {
	const cutAPs, cutTakes = 720, 60
	var cut growth
	for second := 1; second <= cutTakes+10; second++ {
		// Two more fail in every second, elsewhere.
		cut.follow(float64(second), cutAPs*min(second, cutTakes)/cutTakes+2*second)
		if second <= cutTakes {
			require.False(t, cut.over(float64(second)), "after %d s", second)
		}
		if second > cutTakes && cut.over(float64(second)) {
			return
		}
	}
	t.Fatal("the cut never ends")
}
