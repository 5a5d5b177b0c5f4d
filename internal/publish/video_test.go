package publish

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/publish/container"
	"velmora.example/roadside.git/internal/publish/cut"
)

// cutUp cuts a video, and reads the package with every check.
func cutUp(t *testing.T, name, content string) (*Package, string, error) {
	t.Helper()
	out := filepath.Join(t.TempDir(), "cut")
	if err := cut.Video(t.Context(), filepath.Join(files{name: content}.write(t), name), out, func(int64) {}); err != nil {
		require.NoDirExists(t, out)
		return nil, "", err
	}
	p, err := ReadHLS(t.Context(), "film", out, nil)
	require.NoError(t, err)
	return p, out, nil
}

// requirePlays checks that every chunk has its sound and picture, and lasts 4 s.
func requirePlays(t *testing.T, name, content string, seconds float64) {
	t.Helper()
	p, _, err := cutUp(t, name, content)
	require.NoError(t, err)
	for i, track := range p.Manifest.Tracks {
		var total float64
		for index, c := range track.Chunks {
			b, err := p.Chunk(i, index)
			require.NoError(t, err)
			facts, err := container.Inspect(b, container.Init{})
			require.NoError(t, err)
			require.True(t, facts.Picture && (facts.Sound || c.Duration().Seconds() < 0.5), "chunk %d", index)
			if index < len(track.Chunks)-1 {
				require.InDelta(t, 4, c.Duration().Seconds(), 0.05)
			}
			total += c.Duration().Seconds()
		}
		require.InDelta(t, seconds, total, 0.3)
	}
}

func TestOrdinaryRecordingsPlayInFull(t *testing.T) {
	t.Parallel()
	const both = testPicture + testSound
	for name, arguments := range map[string]string{
		"sound-ends-early.mp4":    testPicture + "-f lavfi -i sine=d=1 " + testCoding,
		"sound-starts-late.mkv":   testPicture + "-itsoffset 13 -f lavfi -i sine=d=3 " + testCoding,
		"sound-starts-late.ts":    testPicture + "-itsoffset 6 -f lavfi -i sine=d=10 " + testCoding,
		"sound-pauses.mkv":        both + "-af aselect=not(between(t\\,2\\,14)) " + testCoding,
		"picture-starts-late.mkv": "-itsoffset 9 -f lavfi -i testsrc2=s=96x54:r=10:d=7 " + testSound + testCoding,
		"still.mp4":               "-f lavfi -i color=teal:s=96x54:d=0.04 " + testSound + testCoding,
		"slides.mp4":              "-f lavfi -i testsrc2=s=96x54:r=1/8:d=16 " + testSound + testCoding,
		"cover.mp3":               "-f lavfi -i color=teal:s=96x54:d=0.04 " + testSound + "-map 0 -map 1 -c:v png",
		"no-length.webm":          both + "-c:v libvpx -deadline realtime -c:a libopus -live 1",
		"camera.avi":              both + "-c:v mjpeg -c:a pcm_u8 -ar 8000",
		"disc.mpg":                both + "-r 30000/1001 -bf 2",
		"fast.mov":                both + "-r 120 " + testCoding,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requirePlays(t, name, packaged(t, arguments+" "+name)[name], 16)
		})
	}
}

func TestBroadcastMayBeginAndEndAnywhere(t *testing.T) {
	t.Parallel()
	const broadcast = "-f lavfi -i testsrc2=s=96x64:r=25:d=16 " + testSound + "-g 50 -bf 2 -muxrate 1M -pes_payload_size 0 "
	for name, coding := range map[string]string{
		"H.264":  "-c:v libx264 -x264-params open-gop=1:scenecut=0 -c:a aac",
		"MPEG-2": "-c:v mpeg2video -c:a mp2",
		"HEVC":   "-c:v libx265 -preset ultrafast -x265-params log-level=0:pools=1:scenecut=0 -c:a ac3",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			whole := packaged(t, broadcast+coding+" show.ts")["show.ts"]
			second := len(whole) / 16
			requirePlays(t, "show.ts", whole[second+7:15*second], 13)

			holed := whole[:7*second] + string(make([]byte, second/2)) + whole[7*second+second/2:]
			_, _, err := cutUp(t, "show.ts", holed)
			require.ErrorContains(t, err, "show.ts is damaged")
		})
	}
}

func TestBroadcastMayChangeItsPictureAndChannels(t *testing.T) {
	t.Parallel()
	const part = testPicture + testSound + testCoding + "-t 8 -c:a ac3 -b:a 192k -ar 48000 -mpegts_flags initial_discontinuity "
	f := packaged(t, part+"-ac 6 a.ts", part+"-ac 2 -s 64x48 -output_ts_offset 500 b.ts")
	requirePlays(t, "show.ts", f["a.ts"]+f["b.ts"], 16)
}

// The screen flashes and a beep sounds at the same moment, whatever comes before.
func TestSoundStaysInStepWithThePicture(t *testing.T) {
	t.Parallel()
	const flash = "-f lavfi -i color=black:s=96x54:r=25:d=12,drawbox=c=white:t=fill:enable=gte(t\\,9) "
	const beep = "-itsoffset 3 -f lavfi -i sine=d=9,volume=0:enable=lt(t\\,6) "
	f := packaged(t, flash+beep+testCoding+"a.mkv", flash+beep+testCoding+"-g 50 -muxrate 500k a.ts")
	for name, content := range map[string]string{"a.mkv": f["a.mkv"], "a.ts": f["a.ts"][len(f["a.ts"])/12:]} {
		_, dir, err := cutUp(t, name, content)
		require.NoError(t, err)
		runFFmpeg(t, dir, "-i index.m3u8 -vf blackdetect,metadata=print:file=picture.txt -af silencedetect,ametadata=print:file=sound.txt -f null -")
		require.InDelta(t, logged(t, dir, "picture.txt", "black_end"), logged(t, dir, "sound.txt", "silence_end"), 0.08, name)
	}
}

func logged(t *testing.T, dir, name, key string) float64 {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, name))
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(text), key+"=")
	var value float64
	_, err = fmt.Sscan(rest, &value)
	require.NoError(t, err, "%s", text)
	return value
}
