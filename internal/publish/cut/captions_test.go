package cut

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const firstSlice, loadCaption, showCaption, eraseCaption = "\x00\x00\x01\x01", "\x94\x20", "\x94\x2f", "\x94\x2c"

// captioned gives a film of 3 s, with a pair in each frame.
func captioned(t *testing.T, pairs []string) string {
	t.Helper()
	frames := strings.Split(string(contentOf(t, made(t, "-f lavfi -i testsrc2=s=96x64:d=3 a.m2v"))), firstSlice)
	for i, pair := range pairs {
		frames[i] += "\x00\x00\x01\xb2GA94\x03\x54\xff\xfc" + pair + strings.Repeat("\xfa\x00\x00", 19) + "\xff"
	}
	return saved(t, "a.m2v", []byte(strings.Join(frames, firstSlice)))
}

func TestARecordingThatBeginsBetweenKeyFramesKeepsItsCaptions(t *testing.T) {
	t.Parallel()
	pairs := slices.Repeat([]string{"\x80\x80"}, 75)
	copy(pairs[7:], []string{loadCaption, "go", "ne", "by", showCaption}) // in frames that can't be decoded
	copy(pairs[20:], []string{eraseCaption, loadCaption, "ea", "rl", "y!", showCaption})
	copy(pairs[50:], []string{eraseCaption, loadCaption, "la", "te", showCaption})
	source := captioned(t, pairs)
	broadcast := string(contentOf(t, made(t, "-i "+source+" -vf setpts=N/25/TB -c:v mpeg2video -bf 2 -g 15 a.ts")))
	const frameStart = "\x47\x41\x00"
	fromFifthFrame := frameStart + strings.SplitN(broadcast, frameStart, 6)[5]
	require.Equal(t, []string{"early!", "late"}, shownCues(t, saved(t, "a.ts", []byte(fromFifthFrame))))
}

func TestACaptionEndsWithItsReel(t *testing.T) {
	t.Parallel()
	pairs := slices.Repeat([]string{"\x80\x80"}, 75)
	copy(pairs[22:], []string{loadCaption, "se", "en", showCaption})
	copy(pairs[40:], []string{loadCaption, "cu", "t!"})
	copy(pairs[60:], []string{showCaption})
	reel := made(t, "-i "+captioned(t, pairs)+" -vf setpts=N/25/TB -bf 0 reel.mp4")
	list := filepath.Join(filepath.Dir(reel), "film.ffconcat")
	require.NoError(t, os.WriteFile(list, []byte("ffconcat version 1.0\n"+strings.Repeat("file reel.mp4\noutpoint 2\n", 2)), 0o600))
	_, film, err := prepare(t.Context(), t.TempDir(), list, Options{}, func(int64) {})
	require.NoError(t, err)
	require.Len(t, film.texts[0].cues, 2)
	for i, c := range film.texts[0].cues {
		require.Equal(t, "seen", c.lines)
		require.InDelta(t, 2*i+1, c.from, 0.05)
		require.InDelta(t, 2*i+2, c.to, 0.05)
	}
}
