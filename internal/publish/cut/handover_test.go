package cut

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// broadcast joins parts of 4 s on one clock. Each part's arguments say which streams it has, and under which PIDs.
func broadcast(t *testing.T, parts ...string) string {
	t.Helper()
	var whole []byte
	for i, part := range parts {
		whole = append(whole, contentOf(t, made(t, fmt.Sprintf("-f lavfi -i testsrc2=s=96x54:r=10 -f lavfi -i sine %s%s -t 4 "+
			"-mpegts_flags initial_discontinuity -output_ts_offset %d part.ts", fineH264, part, 10+4*i)))...)
	}
	return saved(t, "show.ts", whole)
}

func TestAStreamThatLeavesItsPIDAndReturnsIsRefused(t *testing.T) {
	t.Parallel()
	const home, picture = "-map 0 -map 1", "-map 0 -map 1 -streamid 0:288"
	const twoPictures, secondOnly = "-map 0 -map 1 -map 0", "-map 0 -map 1 -streamid 0:258"
	for name, c := range map[string]struct {
		parts   []string
		refusal string
	}{
		"picture":              {[]string{home, picture, home}, "changes the PID of its video"},
		"twice":                {[]string{home, picture, home, picture}, "changes the PID of its video"},
		"a passing second":     {[]string{home, twoPictures, home}, ""},
		"a gap in one of two":  {[]string{twoPictures, secondOnly, twoPictures}, ""},
		"two pictures, sparse": {[]string{twoPictures + " -r 0.5", twoPictures + " -r 0.5"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := probe(t.Context(), t.TempDir(), broadcast(t, c.parts...))
			if c.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.refusal)
			}
		})
	}
}
