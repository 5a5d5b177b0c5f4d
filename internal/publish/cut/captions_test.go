package cut

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARecordingThatBeginsBetweenKeyFramesKeepsItsCaptions(t *testing.T) {
	t.Parallel()
	const firstSlice, load, show, erase = "\x00\x00\x01\x01", "\x94\x20", "\x94\x2f", "\x94\x2c"
	pairs := slices.Repeat([]string{"\x80\x80"}, 75)
	copy(pairs[7:], []string{load, "go", "ne", "by", show}) // in frames that can't be decoded
	copy(pairs[20:], []string{erase, load, "ea", "rl", "y!", show})
	copy(pairs[50:], []string{erase, load, "la", "te", show})
	frames := strings.Split(string(contentOf(t, made(t, "-f lavfi -i testsrc2=s=96x64:d=3 a.m2v"))), firstSlice)
	for i, pair := range pairs {
		frames[i] += "\x00\x00\x01\xb2GA94\x03\x54\xff\xfc" + pair + strings.Repeat("\xfa\x00\x00", 19) + "\xff"
	}
	source := saved(t, "a.m2v", []byte(strings.Join(frames, firstSlice)))
	broadcast := string(contentOf(t, made(t, "-i "+source+" -vf setpts=N/25/TB -c:v mpeg2video -bf 2 -g 15 a.ts")))
	const frameStart = "\x47\x41\x00"
	fromFifthFrame := frameStart + strings.SplitN(broadcast, frameStart, 6)[5]
	require.Equal(t, []string{"early!", "late"}, shownCues(t, saved(t, "a.ts", []byte(fromFifthFrame))))
}
