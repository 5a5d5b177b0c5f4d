package cut

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFFmpegFiveAndSixAreNotBlamedForARefusal(t *testing.T) {
	for _, line := range []string{"libavfilter     8. 44.100 /  8. 44.100", "libavfilter     9. 12.100 /  9. 12.100", "libavcodec     59. 37.100 / 59. 37.100"} {
		require.False(t, isTooNew(line), line)
	}
}
