package publish

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

const (
	testPicture = "-f lavfi -i testsrc2=s=96x54:r=10:d=16 "
	testSound   = "-f lavfi -i sine=d=16 "
	testCoding  = "-c:v libx264 -preset ultrafast -g 10 -c:a aac -b:a 32k "
	asPackage   = testCoding + "-hls_time 4 -hls_playlist_type vod "
	errorPage   = "<!DOCTYPE html><html><body>This link has expired.</body></html>\n"
	cues        = "WEBVTT\n\n00:01.000 --> 00:02.000\nOlá\n"
)

func runFFmpeg(t testing.TB, dir, arguments string) {
	t.Helper()
	command := ffmpegtest.Command(t.Context(), "ffmpeg", strings.FieldsFunc("-nostdin -v error -y "+arguments, func(r rune) bool { return r == ' ' })...) // A tab is part of an argument.
	command.Dir = dir
	out, err := command.CombinedOutput()
	require.NoError(t, err, "%s", out)
}

// packaged gives the files that ffmpeg writes.
func packaged(t testing.TB, commands ...string) files {
	t.Helper()
	dir := t.TempDir()
	for _, arguments := range commands {
		runFFmpeg(t, dir, arguments)
	}
	return filesIn(t, dir)
}

func filesIn(t testing.TB, dir string) files {
	t.Helper()
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	made := files{}
	for _, e := range entries {
		b, err := os.ReadFile(filepath.Join(dir, e.Name()))
		require.NoError(t, err)
		made[e.Name()] = string(b)
	}
	return made
}

func (f files) with(changes files) files {
	changed := maps.Clone(f)
	maps.Copy(changed, changes)
	return changed
}

func (f files) edit(name, old, replacement string) files {
	return f.with(files{name: strings.Replace(f[name], old, replacement, 1)})
}

func (f files) cutShort(name string, keep int) files { return f.with(files{name: f[name][:keep]}) }

func (f files) zeroTail(name string) files {
	half := len(f[name]) / 2
	return f.with(files{name: f[name][:half] + string(make([]byte, len(f[name])-half))})
}

func multivariant(lines ...string) string { return "#EXTM3U\n" + strings.Join(lines, "\n") + "\n" }

func vod(lines ...string) string {
	return media(append([]string{"#EXT-X-TARGETDURATION:16"}, lines...)...)
}

func readIndex(t *testing.T, f files) error {
	t.Helper()
	_, err := ReadHLS(t.Context(), "film", filepath.Join(f.write(t), "index.m3u8"), nil)
	return err
}

// requireCauses checks that the sound package passes, and that each other is refused for its cause.
func requireCauses(t *testing.T, sound files, damaged map[string]files) {
	t.Helper()
	require.NoError(t, readIndex(t, sound))
	for cause, f := range damaged {
		require.ErrorContains(t, readIndex(t, f), cause)
	}
}

func TestOrdinaryPackagesPass(t *testing.T) {
	t.Parallel()
	const both = testPicture + testSound + asPackage
	const pauses = testPicture + "-vf select=lt(mod(t\\,8)\\,1.5) -fps_mode vfr " + asPackage
	for name, arguments := range map[string]string{
		"ranges":                both + "-hls_flags single_file",
		"fMP4 ranges":           both + "-hls_segment_type fmp4 -hls_flags single_file",
		"whole seconds":         both + "-g 13 -hls_flags round_durations",
		"cut between keys":      both + "-g 70 -hls_flags split_by_time",
		"short segments":        both + "-g 1 -hls_time 0.2",
		"timestamps that wrap":  both + "-output_ts_offset 95436",
		"AC-3":                  both + "-c:a ac3",
		"HEVC":                  both + "-c:v libx265 -x265-params log-level=0:pools=1 -hls_segment_type fmp4",
		"B-frames":              both + "-bf 3 -hls_segment_type fmp4",
		"numbered from 7":       both + "-start_number 7 -hls_enc 1 -hls_enc_key 0123456789abcdef",
		"sound alone":           testSound + asPackage,
		"sound ends just early": testPicture + "-f lavfi -i sine=d=11.9 " + asPackage,
		"a picture that rests":  pauses,
		"fMP4 that rests":       pauses + "-hls_segment_type fmp4",
	} {
		require.NoError(t, readIndex(t, packaged(t, arguments+" index.m3u8")), name)
	}
}

func TestDamagedTransportStreamIsRefused(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+testSound+asPackage+"index.m3u8")
	half := func(name string) int { return len(f[name]) / tsPacket / 2 * tsPacket }
	leftOut := f.edit("index.m3u8", "#EXTINF:4.000000,\nindex1.ts\n", "")
	requireCauses(t, f, map[string]files{
		"index1.ts is damaged: it is a web page":                  f.with(files{"index1.ts": errorPage}),
		"index2.ts is damaged: it is JSON":                        f.with(files{"index2.ts": `{"error": "denied"}`}),
		"index0.ts is damaged or out of place: it is in no known": f.with(files{"index0.ts": "Forbidden"}),
		"index1.ts is cut short":                                  f.cutShort("index1.ts", half("index1.ts")),
		"index3.ts is cut short":                                  f.cutShort("index3.ts", half("index3.ts")),
		"index1.ts has no sound":                                  f.cutShort("index1.ts", 3*tsPacket),
		"packets are missing":                                     f.with(files{"index1.ts": f["index1.ts"][:4*tsPacket] + f["index1.ts"][6*tsPacket:]}),
		"index1.ts begins 8.0 s after the one index0.ts":          f.with(files{"index1.ts": f["index2.ts"], "index2.ts": f["index1.ts"]}),
		"index3.ts begins 0.0 s after":                            f.with(files{"index3.ts": f["index2.ts"]}),
		"index2.ts begins 8.0 s after":                            leftOut,
		"no #EXT-X-TARGETDURATION":                                f.edit("index.m3u8", "#EXT-X-TARGETDURATION:4\n", ""),
		"index2.ts has no sound":                                  packaged(t, testPicture+"-f lavfi -i sine=d=5 "+asPackage+"index.m3u8"),
		"index0.ts has no sound":                                  packaged(t, testPicture+"-itsoffset 6 -f lavfi -i sine=d=10 "+asPackage+"index.m3u8"),
		"leaves out earlier ones that are in the package: cut it": packaged(t, testPicture+testCoding+"index.m3u8"),
	})
	require.NoError(t, readIndex(t, leftOut.edit("index.m3u8", "index0.ts\n", "index0.ts\n#EXT-X-DISCONTINUITY\n")))
}

func TestDamagedFragmentsAreRefused(t *testing.T) {
	t.Parallel()
	const fragments = asPackage + "-hls_segment_type fmp4 "
	f := packaged(t, testPicture+fragments+"index.m3u8",
		testSound+fragments+"-hls_fmp4_init_filename sound.mp4 sound.m3u8",
		testPicture+testSound+fragments+"-s 48x28 -hls_fmp4_init_filename low.mp4 low.m3u8",
		testPicture+testCoding+"plain.mp4")
	ladder := f.with(files{"high.m3u8": f["index.m3u8"], "index.m3u8": multivariant(
		"#EXT-X-STREAM-INF:BANDWIDTH=2,RESOLUTION=96x54", "high.m3u8", "#EXT-X-STREAM-INF:BANDWIDTH=1,RESOLUTION=48x28", "low.m3u8")})
	requireCauses(t, ladder, map[string]files{
		"init.mp4 can't be used: it is a web page":     f.with(files{"init.mp4": errorPage}),
		"init.mp4 can't be used: an MP4 box":           f.cutShort("init.mp4", 300),
		"init.mp4 can't be used: it has no moov":       f.with(files{"init.mp4": f["index0.m4s"]}),
		"needs a fragmented one":                       f.with(files{"init.mp4": f["plain.mp4"]}),
		"its init section is in no known format":       f.with(files{"init.mp4": "Not Found"}),
		"gives it no init section":                     f.edit("index.m3u8", `#EXT-X-MAP:URI="init.mp4"`, ""),
		"doesn't go with its init section: it holds":   f.with(files{"init.mp4": f["sound.mp4"], "index.m3u8": vod(`#EXT-X-MAP:URI="init.mp4"`, "#EXTINF:4,", "index0.m4s")}),
		"which its init section lacks":                 f.with(files{"index1.m4s": f["low1.m4s"]}),
		"index1.m4s is damaged, or doesn't go":         f.with(files{"index1.m4s": f["sound1.m4s"]}),
		"is not the avc1":                              f.zeroTail("index2.m4s"),
		"is not the mp4a":                              f.zeroTail("sound1.m4s").with(files{"index.m3u8": f["sound.m3u8"]}),
		"more samples than it holds":                   f.cutShort("index1.m4s", strings.Index(f["index1.m4s"], "mdat")-4),
		"no MP4 fragment":                              f.cutShort("index1.m4s", strings.Index(f["index1.m4s"], "moof")-4),
		"index2.m4s begins 0.0 s after":                f.with(files{"index2.m4s": f["index1.m4s"]}),
		"which fits only one size":                     ladder.with(files{"init.mp4": f["low.mp4"]}),
		"low.m3u8 lasts 12.0 s and high.m3u8 lasts 16": ladder.edit("low.m3u8", "#EXTINF:4.000000,\nlow3.m4s\n", ""),
	})
}

func TestWrongKeysAreRefused(t *testing.T) {
	t.Parallel()
	const key = "index.m3u8.key"
	f := packaged(t, testPicture+testSound+asPackage+"-hls_enc 1 -hls_enc_key 0123456789abcdef index.m3u8")
	elsewhere := f.edit("index.m3u8", `URI="`, `URI="https://keys.example/`)
	require.NoError(t, readIndex(t, elsewhere))
	requireCauses(t, f, map[string]files{
		"has 17 bytes, and must have 16":    f.with(files{key: f[key] + "\n"}),
		"index.m3u8.key is not its key":     f.with(files{key: "another key here"}),
		"index1.ts is damaged: it is cut":   f.cutShort("index1.ts", 1600),
		"no MPEG-TS packet starts 0 bytes":  f.edit("index.m3u8", "IV=0x00", "IV=0x11"),
		"it has no #EXT-X-KEY":              f.with(files{"index.m3u8": strings.ReplaceAll(f["index.m3u8"], "#EXT-X-KEY", "# ")}),
		"index2.ts is damaged: it is a web": elsewhere.with(files{"index2.ts": errorPage}),
	})
}

func TestRenditionsMustBeWhatTheyAreListedAs(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+asPackage+"picture.m3u8", testSound+asPackage+"sound.m3u8", testSound+"-t 4 packed.aac",
		testSound+asPackage+"-t 8 short.m3u8", testSound+asPackage+"-output_ts_offset 9 late.m3u8", testPicture+"-frames:v 1 thumb.jpg")
	frames := func(offset int) string {
		return vod("#EXT-X-I-FRAMES-ONLY", "#EXTINF:4,", fmt.Sprint("#EXT-X-BYTERANGE:376@", offset), "picture0.ts")
	}
	f = f.with(files{
		"index.m3u8": multivariant(
			`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="pt",URI="sound.m3u8"`,
			`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="pt",URI="text.m3u8"`,
			`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="frames.m3u8"`, `#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=1,URI="thumbs.m3u8"`,
			`#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="a",SUBTITLES="s"`, "picture.m3u8"),
		"text.m3u8": vod("#EXTINF:16,", "0.vtt"), "0.vtt": "\ufeff" + strings.ReplaceAll(cues, "\n", "\r\n"),
		"frames.m3u8": frames(3 * tsPacket), "thumbs.m3u8": vod("#EXT-X-IMAGES-ONLY", "#EXTINF:16,", "thumb.jpg"),
	})
	packed := f.with(files{"index.m3u8": vod("#EXTINF:4,", "packed.aac")})
	require.NoError(t, readIndex(t, packed))
	requireCauses(t, f, map[string]files{
		"sound.m3u8 is listed as sound, and has none": f.with(files{"sound.m3u8": f["picture.m3u8"]}),
		"is listed with a picture, and has none":      f.with(files{"picture.m3u8": f["sound.m3u8"]}),
		"nor an AUDIO group that does":                f.edit("index.m3u8", `AUDIO="a",`, ""),
		"0.vtt has neither":                           f.with(files{"sound.m3u8": f["text.m3u8"]}),
		"sound.m3u8 lasts 8.0 s":                      f.with(files{"sound.m3u8": f["short.m3u8"]}),
		"the timestamps of sound.m3u8 begin 9.0 s":    f.with(files{"sound.m3u8": f["late.m3u8"]}),
		"sound0.ts is not WebVTT":                     f.with(files{"text.m3u8": f["sound.m3u8"]}),
		"0.vtt is not WebVTT":                         f.with(files{"0.vtt": "1\n00:00:01,000 --> 00:00:02,000\nOlá\n"}),
		"it is not UTF-8 text":                        f.edit("0.vtt", "á", "\xe1"),
		"is not a cue's times":                        f.edit("0.vtt", "01.000", "01,000"),
		"no I-frame begins at byte 600":               f.with(files{"frames.m3u8": frames(600)}),
		"is listed as a rendition to play":            f.with(files{"picture.m3u8": f["frames.m3u8"]}),
		"the image is cut short":                      f.cutShort("thumb.jpg", 300),
		"its audio frames are cut short":              packed.cutShort("packed.aac", len(f["packed.aac"])-3),
		"no audio frame starts":                       packed.zeroTail("packed.aac"),
	})
}

func FuzzSegment(f *testing.F) {
	made := packaged(f, testPicture+testSound+asPackage+"-t 0.5 a.m3u8", testPicture+testSound+asPackage+"-t 0.5 -hls_segment_type fmp4 b.m3u8", testSound+"-t 0.2 c.aac")
	for _, name := range []string{"a0.ts", "b0.m4s", "c.aac"} {
		f.Add([]byte(made[name]), []byte(made["init.mp4"]))
		f.Add([]byte(made[name]), []byte(nil))
	}
	f.Fuzz(func(t *testing.T, segment, initSection []byte) {
		init, _ := container.ReadInit(initSection) // what it gives with an error must do no harm either
		facts, err := container.Inspect(segment, init)
		if err == nil {
			require.GreaterOrEqual(t, facts.Seconds, 0.0)
		}
	})
}
