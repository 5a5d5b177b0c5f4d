package publish

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/publish/cut"
	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

// cutUp cuts a video, and reads the package with every check.
func cutUp(t *testing.T, name, content string) (*Package, string, error) {
	t.Helper()
	return cutWith(t, cut.Options{}, name, content)
}

func cutWith(t *testing.T, options cut.Options, name, content string) (*Package, string, error) {
	t.Helper()
	out := filepath.Join(t.TempDir(), "cut")
	if err := cut.Video(t.Context(), filepath.Join(files{name: content}.write(t), name), out, container.MP4, options, func(int64) {}); err != nil {
		require.NoDirExists(t, out)
		return nil, "", err
	}
	p, err := ReadHLS(t.Context(), "film", out, nil)
	require.NoError(t, err)
	return p, out, nil
}

func initOf(t *testing.T, p *Package, playlist string) container.Init {
	section, _ := p.Manifest.Inline(p.Manifest.Playlist(playlist).Segments[0].Init.Range)
	init, err := container.ReadInit(section)
	require.NoError(t, err)
	return init
}

// requirePlays checks that every chunk has its sound and picture, and lasts 4 s.
func requirePlays(t *testing.T, options cut.Options, name, content string, seconds float64) {
	t.Helper()
	p, _, err := cutWith(t, options, name, content)
	require.NoError(t, err)
	require.Len(t, p.Manifest.Ladders(), 1)
	require.Len(t, p.Manifest.Ladders()[0], 4)
	for i, track := range p.Manifest.Tracks {
		var total float64
		for index, c := range track.Chunks {
			b, err := p.Chunk(i, index)
			require.NoError(t, err)
			facts, err := container.Inspect(b, initOf(t, p, track.Playlist))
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
		"h264.mpg":                both + "-r 30 -c:v libx264",
		"fast.mov":                both + "-r 120 " + testCoding,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requirePlays(t, cut.Options{}, name, packaged(t, arguments+" "+name)[name], 16)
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
			requirePlays(t, cut.Options{Capture: true}, "show.ts", whole[second+7:15*second], 13)

			holed := whole[:7*second] + string(make([]byte, second/2)) + whole[7*second+second/2:]
			_, _, err := cutWith(t, cut.Options{Capture: true}, "show.ts", holed)
			require.ErrorContains(t, err, "show.ts is damaged")
		})
	}
}

func TestBroadcastMayChangeItsPictureAndChannels(t *testing.T) {
	t.Parallel()
	const part = testPicture + testSound + testCoding + "-t 8 -c:a ac3 -b:a 192k -ar 48000 -mpegts_flags initial_discontinuity "
	f := packaged(t, part+"-ac 6 a.ts", part+"-ac 2 -s 64x48 -output_ts_offset 500 b.ts")
	requirePlays(t, cut.Options{}, "show.ts", f["a.ts"]+f["b.ts"], 16)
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

func TestVideoBecomesALadderThatCanBeMixed(t *testing.T) {
	t.Parallel()
	f := packaged(t, "-f lavfi -i testsrc2=s=480x270:r=30000/1001:d=10,noise=alls=12:allf=t "+testSound+testCoding+"-t 10 film.mkv")
	p, dir, err := cutUp(t, "film.mkv", f["film.mkv"])
	require.NoError(t, err)
	ladders := p.Manifest.Ladders()
	require.Len(t, ladders, 1)
	var sizes []string
	for i, r := range ladders[0] {
		sizes = append(sizes, r.Resolution)
		require.InEpsilon(t, 1/float64(int(1)<<i), float64(r.Bytes)/float64(ladders[0][0].Bytes), 0.25, r.Playlist)
		require.Empty(t, r.Obstacle)
	}
	require.Equal(t, []string{"480x270", "320x180", "240x134", "160x90"}, sizes)

	mixed := assemble(t, p)
	all := mix.New(p.Manifest, ladders)
	require.False(t, all.MixesTS(), "ExoPlayer would have to choose for itself")
	for index, rung := range []int{3, 0, 2} {
		b, err := p.Chunk(ladders[0][rung].Track, index)
		require.NoError(t, err)
		b, err = all.Variants[0].Fit(ladders[0][rung].Track, int32(index), b, container.Ends{})
		require.NoError(t, err)
		mixed[fmt.Sprintf("index-%05d.m4s", index)] = string(b)
	}
	frameTimes := func(dir string) string {
		out, err := ffmpegtest.Command(t.Context(), "ffprobe", "-v", "quiet", "-of", "csv", "-show_entries", "frame=media_type,pts,key_frame", filepath.Join(dir, "index.m3u8")).Output()
		require.NoError(t, err)
		frames := regexp.MustCompile(`(video|audio),\d,\d+`).FindAllString(string(out), -1)
		require.Greater(t, len(frames), 700)
		slices.Sort(frames)
		return strings.Join(frames, " ")
	}
	require.Equal(t, frameTimes(dir), frameTimes(mixed.write(t)))
}

func TestVideoKeepsItsLanguagesAndSubtitles(t *testing.T) {
	t.Parallel()
	dir := files{"a.srt": "1\n00:00:01,000 --> 00:00:02,500\nOlá\n\n2\n00:09:59,000 --> 00:10:01,000\nAdeus\n"}.write(t)
	runFFmpeg(t, dir, "-f lavfi -i color=s=32x18:r=1:d=12 -f lavfi -i sine=d=12 -f lavfi -i sine=d=2 -i a.srt -map 0 -map 1 -map 2 -map 3 -map 3 "+testCoding+
		`-metadata:s:1 language=por -metadata:s:2 language=ger -metadata:s:2 title="Neu",URI="x" -disposition:1 0 -disposition:2 default `+
		"-metadata:s:3 language=por -metadata:s:4 language=por -disposition:3 0 -disposition:4 forced film.mkv")
	film, err := os.ReadFile(filepath.Join(dir, "film.mkv"))
	require.NoError(t, err)
	p, cutDir, err := cutUp(t, "film.mkv", string(film))
	require.NoError(t, err)
	got := assemble(t, p)
	for _, attributes := range []string{
		`NAME="'Neu',URI='x'",LANGUAGE="de",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",URI="sound1.m3u8"`,
		`NAME="pt",LANGUAGE="pt",DEFAULT=NO,AUTOSELECT=YES,CHANNELS="2",URI="sound2.m3u8"`,
		`NAME="pt",LANGUAGE="pt",DEFAULT=NO,AUTOSELECT=YES,FORCED=NO,URI="subtitles1.m3u8"`,
		`NAME="pt 2",LANGUAGE="pt",DEFAULT=NO,AUTOSELECT=YES,FORCED=YES,URI="subtitles2.m3u8"`,
	} {
		require.Contains(t, got[p.Manifest.Entry], attributes)
	}
	require.Len(t, p.Manifest.Ladders()[0], 4)

	firstShown := func(playlist string) (start float64) {
		out, err := ffmpegtest.Command(t.Context(), "ffprobe", "-v", "quiet", "-of", "csv=p=0", "-show_entries", "format=start_time", filepath.Join(cutDir, playlist)).Output()
		require.NoError(t, err)
		_, err = fmt.Sscan(string(out), &start)
		require.NoError(t, err)
		return start
	}
	picture := firstShown("index.m3u8")
	require.InDelta(t, picture, firstShown("sound1.m3u8"), 0.03)
	var from, to float64
	_, err = fmt.Sscanf(strings.Split(got["subtitles1-00000.vtt"], "\n\n")[1], "00:00:%f --> 00:00:%f\nOlá", &from, &to)
	require.NoError(t, err)
	require.InDelta(t, picture+1, from, 0.05)
	require.InDelta(t, picture+2.5, to, 0.05)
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

func TestAHalfCopiedVideoIsRefused(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{
		"master.mxf": "-r 25 -c:v mpeg2video -ar 48000", "tape.avi": "-c:v mjpeg -c:a pcm_s16le", "web.flv": testCoding,
	} {
		whole := packaged(t, testPicture+testSound+coding+" "+name)[name]
		half := whole[:len(whole)/2&^4095]
		for _, copied := range []string{half, half + string(make([]byte, len(whole)-len(half)))} {
			_, _, err := cutUp(t, name, copied)
			require.ErrorContains(t, err, name+" is damaged")
		}
		_, _, err := cutUp(t, name, whole)
		require.NoError(t, err, name)
	}
}

func TestAWholeVideoIsNotTakenForHalfOfOne(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string]string{
		"late.wmv":   testPicture + testSound + "-t 4 -output_ts_offset 10 ",
		"slides.wmv": "-f lavfi -i testsrc2=s=96x54:r=1/5:d=20 ",
	} {
		_, _, err := cutUp(t, name, packaged(t, arguments+name)[name])
		require.NoError(t, err, name)
	}
}

func TestAVideoThatLacksAPartIsRefused(t *testing.T) {
	t.Parallel()
	const film = testPicture + testSound + "-t 6 -g 20 "
	f := packaged(t, film+testCoding+"-movflags faststart a.mp4", film+testCoding+"-f dash -seg_duration 2 film.mpd", film+"film.wmv")
	reel := f["a.mp4"]
	f = f.with(files{
		"missing.ffconcat": "ffconcat version 1.0\nfile a.mp4\nfile b.mp4\n",
		"half.ffconcat":    "ffconcat version 1.0\nfile c.mp4\nfile a.mp4\n",
		"c.mp4":            reel[:len(reel)/2] + string(make([]byte, len(reel)-len(reel)/2)),
	}).cutShort("film.wmv", len(f["film.wmv"])/2)
	delete(f, "chunk-stream0-00002.m4s")
	dir := f.write(t)
	for _, name := range []string{"missing.ffconcat", "half.ffconcat", "film.mpd", "film.wmv"} {
		_, err := Publisher{Origin: newOrigin(), Work: t.TempDir()}.Publish(t.Context(), Item{Name: "film", Source: filepath.Join(dir, name)})
		require.ErrorContains(t, err, name+" is damaged")
	}
}
