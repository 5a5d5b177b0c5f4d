package origin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/pacing"
)

func TestOneTabletHasOneSayInPacing(t *testing.T) {
	t.Parallel()
	type callers struct {
		count   int
		address string // It takes each one's number.
		rate    float32
	}
	for name, c := range map[string]struct {
		inTurn  []callers
		isPaced bool
	}{
		"slow over many connections":     {[]callers{{20, "10.0.0.%d:1", 1e6}, {100, "10.0.1.1:%d", 1e4}}, false},
		"fast, before any other":         {[]callers{{100, "10.0.1.1:%d", 1e7}, {20, "10.0.0.%d:1", 1e5}}, false},
		"many tablets on one credential": {[]callers{{20, "10.0.0.%d:1", 1e6}, {100, "10.0.1.%d:1", 1e4}}, true},
		"all of them behind one proxy":   {[]callers{{20, "10.0.0.1:1%d", 1e6}, {100, "10.0.0.1:2%d", 1e4}}, true},
	} {
		pacer, now, district := newCellularPacer(), time.Now(), pacing.Group{District: 1}
		for _, some := range c.inTurn {
			for i := range some.count {
				pacer.hear(now, "shared", fmt.Sprintf(some.address, i), pacing.News{Group: district, Rate: some.rate})
			}
			now = now.Add(2 * time.Second)
		}
		horizon := pacer.hear(now, "shared", "10.0.0.1:1", pacing.News{Group: district})
		require.Equal(t, c.isPaced, horizon <= 300, "%s: the horizon is %.0f s", name, horizon)
	}
}
