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
	f := packaged(t, hevc+"-s 160x96 a.mp4", hevc+"-s 160x96 -crf 20 fine.mp4", hevc+"-s 320x192 large.mp4", aReel+"h.mp4", aReel+"-s 320x180 large-h.mp4")
	_, err := publishReels(t, f, "file a.mp4", "file large.mp4")
	require.ErrorContains(t, err, "not alike")
	for _, names := range [][2]string{{"a.mp4", "fine.mp4"}, {"h.mp4", "large-h.mp4"}} {
		_, err := publishReels(t, f, "file "+names[0], "file "+names[1])
		require.NoError(t, err, names)
	}
}

func TestReelsMustKeepTheirColoursAndShape(t *testing.T) {
	t.Parallel()
	const first, second = "-f lavfi -i color=red:s=160x96:d=1 ", "-f lavfi -i color=0x40a060:s=160x96:d=1 "
	const vp9 = "-c:v libvpx-vp9 -deadline realtime -pix_fmt yuv420p10le -colorspace bt2020nc -color_primaries bt2020 "
	for name, c := range map[string]struct {
		first, second, extension string
		alike                    bool
	}{
		"range":                {"-c:v ffv1 -color_range tv", "-c:v ffv1 -color_range pc", "mkv", false},
		"HDR":                  {vp9 + "-color_trc bt709", vp9 + "-color_trc smpte2084", "webm", false},
		"shape":                {"-c:v prores", "-c:v prores -vf setsar=3/4", "mov", false},
		"shape in H.264":       {"", "-s 320x180", "mp4", false},
		"nearly one shape":     {"-c:v prores", "-c:v prores -vf setsar=404/405:max=1000", "mov", true},
		"an unsaid shape":      {"-c:v ffv1", "-c:v ffv1 -vf setsar=0", "mkv", true},
		"two names of BT.601":  {"-c:v ffv1 -colorspace bt470bg", "-c:v ffv1", "mkv", true},
		"colours in the codec": {"-colorspace bt709", "-colorspace smpte170m -color_range pc", "mp4", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := "a."+c.extension, "b."+c.extension
			_, err := publishReels(t, packaged(t, first+c.first+" "+a, second+c.second+" "+b), "file "+a, "file "+b)
			if c.alike {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "not alike")
			}
		})
	}
}

func TestReelsMustShareTheirVorbisCodebooks(t *testing.T) {
	t.Parallel()
	const reel = "-f lavfi -i color=s=160x96 -f lavfi -i sine=%d:r=48000 -t 4 -c:v libvpx -c:a libvorbis -q:a %s"
	f := packaged(t, fmt.Sprintf(reel, 400, "0 a.webm"), fmt.Sprintf(reel, 800, "9 fine.webm"), fmt.Sprintf(reel, 800, "0 b.webm"))
	_, err := publishReels(t, f, "file a.webm", "file fine.webm")
	require.ErrorContains(t, err, "fine.webm has the Vorbis header")
	_, err = publishReels(t, f, "file a.webm", "file b.webm")
	require.NoError(t, err)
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

func TestAListWhoseDurationsMakeItsReelsOverlapIsRefused(t *testing.T) {
	t.Parallel()
	f := packaged(t, aReel+"a.mp4")
	_, err := publishReels(t, f, "file a.mp4", "duration 1", "file a.mp4")
	require.ErrorContains(t, err, "--drop-late-frames")
	seconds, err := publishReels(t, f, "file a.mp4", "duration 4", "file a.mp4")
	require.NoError(t, err)
	require.InDelta(t, 8, seconds, 0.3)
}
