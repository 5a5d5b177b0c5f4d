package cut

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

const fineH264 = "-c:v libx264 -preset ultrafast -crf 10 "

// made gives the file that ffmpeg writes, which the last argument names.
func made(t *testing.T, arguments string) string {
	t.Helper()
	dir, fields := t.TempDir(), strings.Fields(arguments)
	command := ffmpegtest.Command(t.Context(), "ffmpeg", append(words("-nostdin -v error"), fields...)...)
	command.Dir = dir
	out, err := command.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return filepath.Join(dir, fields[len(fields)-1])
}

func contentOf(t *testing.T, file string) []byte {
	t.Helper()
	b, err := os.ReadFile(file)
	require.NoError(t, err)
	return b
}

func saved(t *testing.T, name string, content []byte) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(file, content, 0o600))
	return file
}

// joined gives a broadcast whose parts ffmpeg makes one by one. Each part lasts a second.
func joined(t *testing.T, parts ...string) string {
	t.Helper()
	var whole []byte
	for i, part := range parts {
		file := made(t, fmt.Sprintf("%s -t 1 -mpegts_flags initial_discontinuity -output_ts_offset %d part.ts", part, 10+i))
		whole = append(whole, contentOf(t, file)...)
	}
	return saved(t, "show.ts", whole)
}

// converted is a video's top rung.
type converted struct {
	recording
	rate   string
	frames []image.Image
}

func convertUp(t *testing.T, video string, leaveOut ...string) converted {
	t.Helper()
	dir := t.TempDir()
	r, line, err := prepare(t.Context(), dir, video, Options{LeaveOut: leaveOut}, func(int64) {})
	require.NoError(t, err)
	return converted{r, line.rate.RatString(), shown(t, filepath.Join(dir, pictureFile))}
}

// shown gives a file's frames, as a player shows them.
func shown(t *testing.T, file string) (frames []image.Image) {
	t.Helper()
	all := made(t, "-i "+file+" -vf scale=iw*sar:ih:flags=accurate_rnd+full_chroma_int -f image2pipe -c:v png frames")
	for rest := bytes.NewReader(contentOf(t, all)); rest.Len() > 0; {
		frame, err := png.Decode(rest)
		require.NoError(t, err)
		frames = append(frames, frame)
	}
	return frames
}

func light(frame image.Image, x, y int) int {
	return int(color.GrayModel.Convert(frame.At(x, y)).(color.Gray).Y)
}

// whiteBox gives the bounds of all that is white.
func whiteBox(frame image.Image) (box image.Rectangle) {
	for y := range frame.Bounds().Dy() {
		for x := range frame.Bounds().Dx() {
			if light(frame, x, y) > 128 {
				box = box.Union(image.Rect(x, y, x+1, y+1))
			}
		}
	}
	return box
}

func TestThePictureAndSoundAreThoseThatAPlayerChooses(t *testing.T) {
	t.Parallel()
	const two = "-f lavfi -i testsrc2=s=32x18:d=1 -f lavfi -i testsrc2=s=96x54:d=1 -map 0 -map 1 " + fineH264
	c := convertUp(t, made(t, two+"-disposition:0 0 -disposition:1 default a.mkv"))
	require.Equal(t, image.Pt(96, 54), c.frames[0].Bounds().Size())

	c = convertUp(t, made(t, "-f lavfi -i sine=d=1 -f lavfi -i testsrc2=s=96x54:d=1 -map 1 -map 0 -map 1 -map 0 -program st=0:st=3 -program st=1:st=2 "+
		"-metadata:s:1 language=ger -metadata:s:3 language=por channels.ts"), otherChannels)
	require.Len(t, c.sounds, 1, "the other channel's sound is left out")
	require.Equal(t, "por", c.sounds[0].Tags.Language)
}

func TestASquareStaysSquareOnTheLargestCanvas(t *testing.T) {
	t.Parallel()
	square := func(size string, width int, pixel string) string {
		return fmt.Sprintf("-f lavfi -i color=s=%s:r=10,drawbox=(iw-%d)/2:(ih-48)/2:%[2]d:48:white:fill,setsar=%s %s", size, width, pixel, fineH264)
	}
	for size, parts := range map[string][]string{
		"96,160":  {square("160x96", 48, "1"), square("96x160", 48, "1"), square("96x160", 48, "1")},
		"192,96":  {square("96x96", 48, "1"), square("96x96", 24, "2")},
		"240,144": {square("120x72", 48, "1"), square("240x144", 48, "1")},
		"160,192": {square("160x96", 96, "1/2")},
	} {
		frames := convertUp(t, joined(t, parts...)).frames
		require.Equal(t, "("+size+")", frames[0].Bounds().Size().String())
		require.InDelta(t, 10*len(parts), len(frames), 1, size)
		for i, frame := range frames {
			box := whiteBox(frame)
			require.InDelta(t, box.Dy(), box.Dx(), 2, "%s, frame %d", size, i)
			require.InDelta(t, frame.Bounds().Dx(), box.Min.X+box.Max.X, 4, "%s, frame %d is in the middle", size, i)
		}
	}
}

// withMatrix sets the turn and flip of an MP4 file's first track.
func withMatrix(t *testing.T, file string, matrix [4]int32) string {
	t.Helper()
	const matrixAt = 44
	b := contentOf(t, file)
	for i, cell := range []int{0, 1, 3, 4} {
		binary.BigEndian.PutUint32(b[bytes.Index(b, []byte("tkhd"))+matrixAt+4*cell:], uint32(matrix[i]<<16))
	}
	return saved(t, "turned.mp4", b)
}

func TestThePictureIsTurnedAndFlipped(t *testing.T) {
	t.Parallel()
	file := made(t, "-f lavfi -i color=s=96x48:d=0.2,drawbox=0:0:32:16:white:fill "+fineH264+"a.mp4")
	for matrix, corner := range map[[4]int32]image.Rectangle{
		{0, 1, -1, 0}: image.Rect(32, 0, 48, 32), {0, -1, 1, 0}: image.Rect(0, 64, 16, 96), {-1, 0, 0, -1}: image.Rect(64, 32, 96, 48),
		{-1, 0, 0, 1}: image.Rect(64, 0, 96, 16), {0, 1, 1, 0}: image.Rect(0, 0, 16, 32),
	} {
		require.Equal(t, corner, whiteBox(convertUp(t, withMatrix(t, file, matrix)).frames[0]), matrix)
	}
}

// slider is a bar that moves 4 pixels in each frame.
func slider(rate string) string {
	return "-f lavfi -i color=s=320x64:d=1:r=" + rate + "[a];color=white:s=32x64:r=" + rate + "[b];[a][b]overlay=4*n:0:shortest=1"
}

func TestEveryMomentIsShownOnceAndWithoutCombs(t *testing.T) {
	t.Parallel()
	const fields = " -flags +ilme+ildct -c:v mpeg2video -q:v 2 "
	for name, c := range map[string]struct{ command, rate string }{
		"top field first":    {slider("50") + ",interlace=tff:lowpass=0" + fields + "-top 1 a.ts", "50"},
		"bottom field first": {slider("60000/1001") + ",interlace=bff:lowpass=0" + fields + "-top 0 a.mpg", "60000/1001"},
		"the wrong order":    {slider("50") + ",interlace=tff:lowpass=0,setfield=bff -flags +ildct " + fineH264 + "a.mkv", "50"},
		"telecine":           {slider("24000/1001") + ",telecine,setfield=tff" + fields + "-top 1 a.ts", "24000/1001"},
		"a film on a DVD":    {slider("24000/1001") + ",settb=1001/60000,setpts=floor(N*2.5) -fps_mode passthrough -enc_time_base 1001:60000 " + fineH264 + "a.mp4", "24000/1001"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := convertUp(t, made(t, c.command))
			require.Equal(t, c.rate, top.rate)
			frames := top.frames
			for i := 3; i < len(frames)-3; i++ {
				box := whiteBox(frames[i])
				require.Equal(t, 32, box.Dx(), "frame %d has one moment", i)
				require.Equal(t, 4, box.Min.X-whiteBox(frames[i-1]).Min.X, "frame %d has the next", i)
			}
		})
	}
	t.Run("turned", func(t *testing.T) {
		t.Parallel()
		file := made(t, slider("50")+",interlace=lowpass=0 -flags +ildct "+fineH264+"a.mp4")
		top := convertUp(t, withMatrix(t, file, [4]int32{0, 1, -1, 0}))
		require.Equal(t, image.Pt(64, 32), whiteBox(top.frames[10]).Size())
	})
}

func TestTheRateHasRoomForTheFastestPart(t *testing.T) {
	t.Parallel()
	const picture = "-f lavfi -i testsrc2=s=32x18:"
	for rate, command := range map[string]string{
		"60": picture + "r=60:d=9,select=gte(t\\,8)+not(mod(n\\,6)) -fps_mode vfr",
		"50": picture + "r=100:d=1",
		"16": picture + "r=8:d=2",
		"30": picture + "r=30:d=3,select=mod(n\\,10) -fps_mode vfr",
	} {
		require.Equal(t, rate, convertUp(t, made(t, command+" "+fineH264+"a.mkv")).rate)
	}
}

func requireColour(t *testing.T, want [3]int, frame image.Image, slack float64) {
	t.Helper()
	r, g, b, _ := frame.At(frame.Bounds().Dx()/2, frame.Bounds().Dy()/2).RGBA()
	got := [3]int{int(r >> 8), int(g >> 8), int(b >> 8)}
	require.InDeltaSlice(t, want[:], got[:], slack, "%v is not %v", got, want)
}

func TestEveryRungHasTheColoursThatAPlayerShows(t *testing.T) {
	t.Parallel()
	green := [3]int{40, 170, 60}
	source := func(size string) string { return "-f lavfi -i color=0x28aa3c:r=10:s=" + size + ",format=rgb24" }
	small := source("96x54")
	const untagged = ",format=yuv420p,setparams=range=unknown:colorspace=unknown "
	wide := func(transfer string) string {
		return small + ",format=gbrp,zscale=tin=bt709:pin=bt709:npl=203:p=bt2020:m=bt2020nc:r=tv:t=" + transfer +
			",format=yuv420p10le -c:v ffv1 -colorspace bt2020nc -color_primaries bt2020 -color_trc " + transfer
	}
	sd := small + ",scale=out_color_matrix=bt601" + untagged + fineH264
	hd := source("1280x16") + ",scale=out_color_matrix=bt709" + untagged + fineH264
	full := small + ",scale=out_color_matrix=bt709:out_range=pc,format=yuv420p -color_range pc -colorspace bt709 "
	for name, command := range map[string]string{
		"untagged-sd.mp4": sd,
		"full-range.mp4":  full + fineH264,
		"full-range.webm": full + "-c:v libvpx-vp9 -lossless 1",
		"rgb.mov":         small + " -c:v png",
		"camera.avi":      small + " -c:v mjpeg -q:v 1",
		"wide-gamut.mkv":  wide("bt709"),
		"pq.mkv":          wide("smpte2084"),
		"hlg.mkv":         wide("arib-std-b67"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			film := made(t, command+" -t 0.3 "+name)
			if !strings.Contains(command, "zscale") || !isRefusedForZscale(t, film) {
				requireColour(t, green, convertUp(t, film).frames[0], 5)
			}
		})
	}
	t.Run("untagged HD, in a rung that is not HD", func(t *testing.T) {
		t.Parallel()
		out := filepath.Join(t.TempDir(), "cut")
		require.NoError(t, Video(t.Context(), made(t, hd+"-t 2 a.mp4"), out, container.MP4, Options{}, func(int64) {}))
		requireColour(t, green, shown(t, filepath.Join(out, "eighth.m3u8"))[0], 5)
	})
	t.Run("changing", func(t *testing.T) {
		t.Parallel()
		large := source("1280x96") + ",scale=out_color_matrix=bt709" + untagged + fineH264
		for _, parts := range [][]string{{sd, large, sd, full + fineH264}, {full + fineH264, sd + "-color_range tv -colorspace smpte170m"}} {
			for _, frame := range convertUp(t, joined(t, parts...)).frames {
				requireColour(t, green, frame, 5)
			}
		}
	})
	t.Run("transparent", func(t *testing.T) {
		t.Parallel()
		top := convertUp(t, made(t, "-f lavfi -i color=white@0:s=96x54:d=0.2,format=rgba -c:v png a.mov"))
		requireColour(t, [3]int{}, top.frames[0], 2)
	})
}

// Each file gets its crop in place of something of the same length that ffmpeg writes.
func TestThePictureIsCroppedAsItsContainerSays(t *testing.T) {
	t.Parallel()
	const source = "-f lavfi -i color=s=96x48:d=0.2,drawbox=16:8:32:16:white:fill " + fineH264
	mp4 := contentOf(t, made(t, source+"-color_primaries bt709 -movflags write_colr a.mp4"))
	at := bytes.Index(mp4, []byte("colr")) - 4
	room := bytes.Index(mp4, []byte("stts")) - 4 - at
	clap, err := binary.Append(nil, binary.BigEndian, []int32{int32(room), 0x636c6170, 64, 1, 40, 1, 0, 1, 4, 1})
	require.NoError(t, err)
	copy(mp4[at:], clap)

	mkv := contentOf(t, made(t, source+"-write_crc32 0 -color_primaries bt709 -color_trc bt709 -colorspace bt709 -color_range tv a.mkv"))
	withColourAs := func(elements string) []byte {
		b := bytes.Clone(mkv)
		at := bytes.Index(b, []byte("\x55\xb0"))
		padding := 3 + int(b[at+2]&0x7f) - len(elements) - 2
		copy(b[at:], append([]byte(elements), 0xec, 0x80|byte(padding)))
		return b
	}
	for name, c := range map[string]struct {
		file       []byte
		size, box  image.Point
		whiteStart image.Point
	}{
		"clap.mp4": {mp4, image.Pt(64, 40), image.Pt(32, 16), image.Pt(0, 0)},
		"crop.mkv": {withColourAs("\x54\xcc\x81\x10\x54\xbb\x81\x04\x54\xaa\x81\x02"), image.Pt(80, 42), image.Pt(32, 16), image.Pt(0, 4)},
		"roll.mkv": {withColourAs("\x76\x70\x87\x76\x75\x84\xc2\xb4\x00\x00"), image.Pt(48, 96), image.Pt(16, 32), image.Pt(24, 16)},
	} {
		frame := convertUp(t, saved(t, name, c.file)).frames[0]
		require.Equal(t, c.size, frame.Bounds().Size(), name)
		require.Equal(t, image.Rectangle{c.whiteStart, c.whiteStart.Add(c.box)}, whiteBox(frame), name)
	}
}

func TestSpeechInSurroundSoundIsAsLoudAsInStereo(t *testing.T) {
	t.Parallel()
	peak := func(channels string) (most int16) {
		dir := t.TempDir()
		r, _, err := prepare(t.Context(), dir, made(t, "-f lavfi -i color=s=32x18:d=1 -f lavfi -i sine=d=1,pan="+channels+" -c:a flac a.mkv"), Options{}, func(int64) {})
		require.NoError(t, err)
		for sample := range slices.Chunk(contentOf(t, made(t, "-i "+filepath.Join(dir, soundFile(r.sounds[0]))+" -f s16le raw")), 2) {
			most = max(most, int16(binary.LittleEndian.Uint16(sample)))
		}
		return most
	}
	require.InEpsilon(t, peak("stereo|FL=0.707*c0|FR=0.707*c0"), peak("5.1|FC=c0"), 0.02)
}
