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

// onTwoPIDs gives a broadcast with two pictures, each of which has the frames that its expression selects.
func onTwoPIDs(t *testing.T, selected [2]string) string {
	t.Helper()
	return made(t, fmt.Sprintf("-f lavfi -i testsrc2=s=96x54:r=10:d=12 -f lavfi -i sine=d=12 -map 0 -map 0 -map 1 "+
		"-filter:v:0 select='%s' -filter:v:1 select='%s' -fps_mode passthrough %s show.ts", selected[0], selected[1], fineH264))
}

func TestAPictureThatMovesBrieflyOrOverlapsIsRefused(t *testing.T) {
	t.Parallel()
	for name, selected := range map[string][2]string{
		"half a second":   {"not(between(t,4,4.5))", "between(t,4,4.5)"},
		"one frame":       {"not(eq(n,40))", "eq(n,40)"},
		"an overlap":      {"lt(t,6.5)", "gte(t,6)"},
		"a long overlap":  {"lt(t,9)", "gte(t,5)"},
		"two overlaps":    {"not(between(t,4,5))", "between(t,3.5,5.5)"},
		"the last moment": {"lt(t,11.5)", "gte(t,11.3)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := probe(t.Context(), t.TempDir(), onTwoPIDs(t, selected), Options{})
			require.ErrorContains(t, err, "PID")
		})
	}
}

func TestASecondPictureThatIsNoHandoverIsLeftOutAtTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for name, selected := range map[string][2]string{
		"ragged ends":         {"lt(t,11.6)", "gte(t,0.4)"},
		"a second to the end": {"lt(t,11.7)", "gte(t,6)"},
		"dropouts in both":    {"not(between(t,2,4))", "not(between(t,8,8.5))"},
		"slides beside it":    {"1", "not(mod(n,30))"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			show := onTwoPIDs(t, selected)
			_, err := probe(t.Context(), t.TempDir(), show, Options{})
			require.ErrorContains(t, err, "--leave-out "+otherPictures)
			_, err = probe(t.Context(), t.TempDir(), show, Options{LeaveOut: []string{otherPictures}})
			require.NoError(t, err)
		})
	}
}

func TestSlidesInABroadcastKeepTheirTimes(t *testing.T) {
	t.Parallel()
	for _, every := range []int{4, 12} {
		talk := made(t, fmt.Sprintf("-f lavfi -i testsrc2=s=96x54:r=25:d=60 -f lavfi -i sine=d=60 -vf select='not(mod(n,%d))' -fps_mode vfr "+
			"-c:v libx264 -c:a aac -output_ts_offset 100 talk.ts", 25*every))
		r, err := probe(t.Context(), t.TempDir(), talk, Options{})
		require.NoError(t, err)
		line, err := survey(t.Context(), t.TempDir(), r)
		require.NoError(t, err)
		require.InDelta(t, 60, line.seconds(), 0.3)
		for i, slide := range line.source {
			require.InDelta(t, i*every, slide.at, 0.1)
		}
	}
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
			_, err := probe(t.Context(), t.TempDir(), broadcast(t, c.parts...), Options{LeaveOut: []string{otherPictures}})
			if c.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.refusal)
			}
		})
	}
}

func TestSlidesWithNoSoundKeepTheirTimes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		slides, every int
		coding        string
	}{{2, 15, "libx264"}, {5, 4, "libx264"}, {3, 20, "libx264 -bf 0"}, {5, 12, "mpeg2video"}} {
		show := made(t, fmt.Sprintf("-f lavfi -i testsrc2=s=96x54:r=25:d=%d -vf select='not(mod(n,%d))' -fps_mode vfr -c:v %s show.ts",
			c.slides*c.every, 25*c.every, c.coding))
		r, err := probe(t.Context(), t.TempDir(), show, Options{})
		require.NoError(t, err)
		line, err := survey(t.Context(), t.TempDir(), r)
		require.NoError(t, err)
		require.Len(t, line.source, c.slides)
		for i, slide := range line.source {
			require.InDelta(t, i*c.every, slide.at, 0.1, c)
		}
	}
}

func TestNarratedSlidesKeepALongPause(t *testing.T) {
	t.Parallel()
	show := made(t, "-f lavfi -i testsrc2=s=96x54:r=1:d=74 -f lavfi -i sine=r=48000:d=58 "+
		"-vf select='lte(t,8)*not(mod(t,2))+gte(t,53)*mod(t,2)' -fps_mode vfr -c:v libx264 -bf 0 show.ts")
	r, err := probe(t.Context(), t.TempDir(), show, Options{})
	require.NoError(t, err)
	line, err := survey(t.Context(), t.TempDir(), r)
	require.NoError(t, err)
	require.InDelta(t, 45, line.source[5].at-line.source[4].at, 0.1)
}
