package cut

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
)

// fadingSlides has 0.4 s of frames every 12 s.
const fadingSlides = "-f lavfi -i testsrc2=s=96x54:r=25:d=30 -vf select='lt(mod(n,300),10)' -fps_mode vfr "

func TestAGapWithNoMarkInASilentBroadcastMayBeAPauseOrAJump(t *testing.T) {
	t.Parallel()
	requireSettled(t, "a.ts", contentOf(t, made(t, fadingSlides+"a.ts")), "--pauses keep", Options{Pauses: keepPauses}, 24.4, 0.03)
	jump := made(t, shortFilm+"-an -vf setpts=PTS+gte(T\\,1)*60/TB -fps_mode passthrough -c:v libx264 -bf 0 a.ts")
	requireSettled(t, "a.ts", contentOf(t, jump), "--pauses close", Options{Pauses: closePauses}, 3, 0.1)
}

func TestAGapWithAMarkIsAJump(t *testing.T) {
	t.Parallel()
	const part = "-f lavfi -i testsrc2=s=160x96:r=1/2:d=20 -c:v libx264 -mpegts_flags initial_discontinuity "
	first := contentOf(t, made(t, part+"a.ts"))
	for _, offset := range []string{"30", "55"} {
		seconds, err := lengthOf(t, "a.ts", slices.Concat(first, contentOf(t, made(t, part+"-output_ts_offset "+offset+" a.ts"))), Options{})
		require.NoError(t, err)
		require.InDelta(t, 40, seconds, 2, offset)
	}
}

func TestGapsThatNoMarkSettlesNeedTheOperatorsWord(t *testing.T) {
	t.Parallel()
	program := contentOf(t, made(t, fadingSlides+"a.mpg"))
	requireSettled(t, "a.mpg", program, "--pauses keep", Options{Pauses: keepPauses}, 24.4, 0.1)

	const marked = "-mpegts_flags initial_discontinuity "
	both := slices.Concat(contentOf(t, made(t, fadingSlides+marked+"a.ts")), contentOf(t, made(t, fadingSlides+marked+"-output_ts_offset 40 a.ts")))
	requireSettled(t, "a.ts", both, "--pauses keep", Options{Pauses: keepPauses}, 64.4, 0.1) // One mark says nothing of the other gaps.

	unmarked := made(t, shortFilm+"-vf setpts=PTS+gte(T\\,1)*60/TB -af asetpts=PTS+gte(T\\,1)*60/TB -fps_mode passthrough -c:v libx264 -bf 0 a.ts")
	requireSettled(t, "a.ts", contentOf(t, unmarked), "--pauses close", Options{Pauses: closePauses}, 3, 0.1)
}

func TestAJoinedBroadcastKeepsEveryFrameOrIsRefused(t *testing.T) {
	t.Parallel()
	film := contentOf(t, made(t, shortFilm+"a.mpg"))
	requireSettled(t, "a.mpg", slices.Concat(contentOf(t, made(t, shortFilm+"-t 0.08 a.mpg")), film), "--drop-late-frames", Options{DropLateFrames: true}, 3, 0.1)
	seconds, err := lengthOf(t, "a.mpg", slices.Concat(film, film), Options{})
	require.NoError(t, err)
	require.InDelta(t, 6, seconds, 0.03)
}

func TestOnlyJitterMaySetAClockBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		runs [][2]int // of frames, at 25 a second
		back bool
	}{
		"jitter at both ends":  {[][2]int{{0, 2}, {1, 100}, {98, 100}}, false},
		"a burst at the start": {[][2]int{{0, 1}, {0, 1}, {0, 1}, {0, 1}, {0, 100}}, false},
		"a slip":               {[][2]int{{0, 100}, {75, 200}}, true},
		"a long step back":     {[][2]int{{0, 200}, {140, 300}}, true},
		"a short second video": {[][2]int{{0, 100}, {0, 5}}, true},
		"a short first video":  {[][2]int{{0, 5}, {0, 100}}, true},
	} {
		line := timeline{motion: motion{rate: big.NewRat(25, 1)}}
		for _, run := range c.runs {
			for n := run[0]; n < run[1]; n++ {
				line.source = append(line.source, frame{at: float64(n) / 25})
			}
		}
		require.Equal(t, c.back, checkLateFrames(recording{}, line) != nil, name)
		require.NoError(t, checkLateFrames(recording{Options: Options{DropLateFrames: true}}, line), name)
	}
}

func TestABroadcastIsRefusedIfOneStreamsClockJumpsAlone(t *testing.T) {
	t.Parallel()
	const picturePID, soundPID = 0, 1 // their low bytes
	whole := contentOf(t, made(t, "-f lavfi -i testsrc2=s=96x54:d=8 -f lavfi -i sine=d=8 -output_ts_offset 100 a.ts"))
	jumped := func(pid byte, seconds float64) []byte {
		var file bytes.Buffer
		require.NoError(t, container.RetimeTS(&file, bytes.NewReader(whole), func(at int64, _ float64) float64 {
			if whole[at+2] != pid || int(at) < len(whole)/2 {
				return 0
			}
			return seconds
		}))
		return file.Bytes()
	}
	requireSettled(t, "a.ts", jumped(picturePID, -2), "--drop-late-frames", Options{DropLateFrames: true}, 8, 0.1)
	requireSettled(t, "a.ts", jumped(soundPID, -12), "--drop-late-frames", Options{DropLateFrames: true}, 8, 0.1)
	requireSettled(t, "a.ts", jumped(soundPID, 30), "--pauses close", Options{Pauses: closePauses}, 8, 0.1)
}
