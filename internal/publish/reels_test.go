package publish

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// publishReels publishes a list of the given lines, and gives the title's length.
func publishReels(t *testing.T, f files, lines ...string) (seconds float64, err error) {
	t.Helper()
	origin := newOrigin()
	dir := f.with(files{"film.ffconcat": "ffconcat version 1.0\n" + strings.Join(lines, "\n") + "\n"}).write(t)
	_, err = Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), Item{Name: "film", Source: filepath.Join(dir, "film.ffconcat")})
	if err != nil {
		return 0, err
	}
	for _, chunk := range origin.titles["film"].Tracks[0].Chunks {
		seconds += chunk.Duration().Seconds()
	}
	return seconds, nil
}

const aReel = testPicture + testSound + testCoding + "-t 4 "

func TestReelsThatWouldBeMisreadAreRefused(t *testing.T) {
	t.Parallel()
	const languages = "-map 0 -map 1 -map 1 -metadata:s:1 language=%s -metadata:s:2 language=%s "
	f := packaged(t, aReel+"a.mp4", aReel+"-an logo.mp4", aReel+"-r 24 fast.mp4", aReel+"a.mkv", aReel+"-ar 32000 low.mkv",
		aReel+fmt.Sprintf(languages, "eng", "fra")+"en.mp4", aReel+fmt.Sprintf(languages, "fra", "eng")+"fr.mp4",
		aReel+"a.ts", aReel+"-output_ts_offset 4 -mpegts_start_pid 0x200 b.ts", "-i a.mp4 -c copy -metadata:s:v rotate=90 turned.mp4")
	f = f.with(files{"moved.ts": f["a.ts"] + f["b.ts"], "joined.mp4": f["a.mp4"] + f["a.mp4"], "Reel 1.mp4": f["a.mp4"]})
	for cause, names := range map[string][2]string{
		"a.mp4 has audio as stream 1":  {"logo.mp4", "a.mp4"},
		"fr.mp4 has the language fra":  {"en.mp4", "fr.mp4"},
		"fast.mp4 has the unit of":     {"a.mp4", "fast.mp4"},
		"low.mkv has the sample rate":  {"a.mkv", "low.mkv"},
		"turned.mp4 has a turn":        {"a.mp4", "turned.mp4"},
		"changes the PID of its video": {"a.ts", "moved.ts"},
		"joined end to end":            {"a.mp4", "joined.mp4"},
		"rename the file":              {"a.mp4", "'Reel 1.mp4'"},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			_, err := publishReels(t, f, "file "+names[0], "file "+names[1])
			require.ErrorContains(t, err, cause)
		})
	}
}

func TestReelsMustDecodeInTheirListAsTheyDoAlone(t *testing.T) {
	t.Parallel()
	const hevc = testPicture + "-t 2 -pix_fmt yuv420p -c:v libx265 -x265-params log-level=0:pools=1 "
	f := packaged(t, hevc+"-s 160x96 a.mp4", hevc+"-s 160x96 -crf 20 fine.mp4", hevc+"-s 320x192 large.mp4", aReel+"h.mp4", aReel+"-s 320x192 large-h.mp4")
	_, err := publishReels(t, f, "file a.mp4", "file large.mp4")
	require.ErrorContains(t, err, "not alike")
	for _, names := range [][2]string{{"a.mp4", "fine.mp4"}, {"h.mp4", "large-h.mp4"}} {
		_, err := publishReels(t, f, "file "+names[0], "file "+names[1])
		require.NoError(t, err, names)
	}
}

func TestReelsMayBeTrimmedOrEndInASilentLogo(t *testing.T) {
	t.Parallel()
	f := packaged(t, aReel+"-g 100 a.mp4", aReel+"-an logo.mp4", "-ss 3 -i a.mp4 -c copy end.mp4")
	for want, lines := range map[float64][]string{
		8: {"file a.mp4", "file logo.mp4"},
		6: {"file end.mp4", "file a.mp4", "file end.mp4"},
		5: {"file a.mp4", "file a.mp4", "inpoint 3"},
	} {
		seconds, err := publishReels(t, f, lines...)
		require.NoError(t, err, lines)
		require.InDelta(t, want, seconds, 0.3, lines)
	}
}

func TestDASHMayNumberItsSegments(t *testing.T) {
	t.Parallel()
	for _, seconds := range []int{5, 6} {
		f := packaged(t, fmt.Sprintf("%s-t %d %s-use_timeline 0 film.mpd", testPicture+testSound, seconds, asDASH))
		require.NoError(t, publishFile(t, f, "film.mpd"))
		for _, segment := range []string{"chunk-stream0-00002.m4s", "chunk-stream0-00003.m4s", "chunk-stream1-00003.m4s"} {
			lacking := f.with(nil)
			require.ErrorContains(t, publishFile(t, f.with(files{segment: ""}), "film.mpd"), segment)
			delete(lacking, segment)
			require.ErrorContains(t, publishFile(t, lacking, "film.mpd"), segment)
		}
	}
}
