package cut

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASplicedBroadcastKeepsEveryFrame(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		coding  string
		rate    int
		offsets []int
	}{
		"forwards":        {"-c:a ac3 -ar 48000 a.ts", 10, []int{0, 500}},
		"backwards":       {"-c:a ac3 -ar 48000 a.ts", 50, []int{500, 0}},
		"to and fro":      {"-c:a mp2 a.ts", 25, []int{100, 700, 100, 30}},
		"across the wrap": {"-c:a ac3 -ar 48000 a.ts", 10, []int{95441, 40000}},
		"Blu-ray":         {"-c:a ac3 -ar 48000 a.m2ts", 10, []int{0, 500, 900}},
		"MPEG-2":          {"-c:v mpeg2video -bf 2 -c:a mp2 a.ts", 25, []int{0, 500, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var file []byte
			for _, offset := range c.offsets {
				const part = "-f lavfi -i testsrc2=s=96x54:r=%d -f lavfi -i sine -t 2 -c:v libx264 -mpegts_flags initial_discontinuity -output_ts_offset %d %s"
				file = slices.Concat(file, contentOf(t, made(t, fmt.Sprintf(part, c.rate, offset, c.coding))))
			}
			_, line, err := prepare(t.Context(), t.TempDir(), saved(t, "a.ts", file), Options{}, func(int64) {})
			require.NoError(t, err)
			slots := map[float64]bool{}
			for _, f := range line.source {
				slots[math.Round((f.at-line.start)*line.perSecond())] = true
			}
			require.Len(t, slots, 2*c.rate*len(c.offsets))
			require.InDelta(t, 2*len(c.offsets), line.seconds(), 0.11*float64(len(c.offsets)))
		})
	}
}
