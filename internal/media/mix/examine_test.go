package mix_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

// pair makes two rungs of three chunks, whose top playlist declares nothing. Both get the first arguments.
func pair(t testing.TB, both, small string) (dir string) {
	dir = t.TempDir()
	arguments := "-filter_threads 1 -f lavfi -i testsrc2=size=256x144:rate=20:duration=3 -f lavfi -i sine=duration=3:r=48000"
	for rung, own := range []string{"-s 256x144 -crf 10", "-s 128x72 -crf 35 " + small} {
		arguments += fmt.Sprintf(" -c:v libx264 -threads 1 -preset superfast -pix_fmt yuv420p -force_key_frames expr:gte(t,n_forced) -sc_threshold 0 "+
			"-c:a aac -aac_coder fast -b:a 64k -hls_time 1 -hls_playlist_type vod %s r%d-.m3u8",
			strings.ReplaceAll(both+" "+own, "RUNG", fmt.Sprint(rung)), rung)
	}
	ffmpeg(t, dir, arguments)
	write(t, dir, "index.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=2\nr0-.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1\nr1-.m3u8\n")
	return dir
}

func write(t testing.TB, dir, name, text string) {
	require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
}

// edit replaces the first match in a file.
func edit(t *testing.T, dir, name, old, replacement string) {
	b, err := os.ReadFile(filepath.Join(dir, name))
	require.NoError(t, err)
	require.Contains(t, string(b), old)
	write(t, dir, name, strings.Replace(string(b), old, replacement, 1))
}

// requireObstacle checks a pair's ladders as a tablet gets them. No obstacle means that there is one ladder.
func requireObstacle(t *testing.T, dir, obstacle string) {
	t.Helper()
	encoded, err := read(t, dir).Manifest.Encode()
	require.NoError(t, err)
	m, err := title.Decode(encoded)
	require.NoError(t, err)
	ladders := m.Ladders()
	rungs := slices.Concat(ladders...)
	require.Len(t, rungs, 2)
	require.Len(t, mix.New(m, ladders).Variants, len(ladders))
	if obstacle == "" {
		require.Len(t, ladders, 1, rungs)
		return
	}
	require.Len(t, ladders, 2)
	require.Contains(t, rungs[1].Obstacle, obstacle)
}

const hevc = "-c:v libx265 -tag:v hvc1 -forced-idr 1 -x265-params log-level=none:pools=none:scenecut=0:open-gop=0"

const av1 = "-c:v libaom-av1 -cpu-used 8 -usage realtime"

func TestRungsMixOnlyIfTheirBytesAreAlike(t *testing.T) {
	const ts, mp4, either = 1, 2, 3
	for _, c := range []struct {
		containers            int
		both, small, obstacle string
	}{
		{either, "", "", ""},
		{either, "", "-b:a 32k -level 3 -refs 4", ""},
		{either, "", "-s 110x62", ""},
		{either, hevc, "", ""},
		{mp4, av1, "", ""},
		{mp4, av1, "-aom-params timing-info=model", ""},
		{mp4, av1 + " -pix_fmt yuv420p12le -color_range pc", "-aom-params timing-info=constant", ""},
		{either, "-an", "", ""},
		{ts, "-c:a ac3", "-b:a 48k", ""},
		{ts, "-c:a eac3", "-b:a 48k", ""},
		{ts, "-c:a libmp3lame", "-b:a 32k", ""},
		{ts, "-output_ts_offset 95441", "", ""}, // The clock wraps.

		{either, "", hevc, "codecs"},
		{either, "-bf 0", "-profile:v baseline", "profile"},
		{either, hevc, "-pix_fmt yuv420p10le", "bit depth"},
		{mp4, av1, "-pix_fmt yuv420p10le", "bit depth"},
		{mp4, av1, "-pix_fmt yuv444p", "profile"},
		{mp4, av1, "-pix_fmt gray", "chroma format"},
		{mp4, av1, "-bsf:v av1_metadata=color_primaries=9:transfer_characteristics=16", "colour"},
		{mp4, av1, "-aom-params timing-info=model -bsf:v av1_metadata=color_range=pc", "colour"},
		{mp4, av1, "-s 96x72 -aspect 4:3", "aspect ratio"},
		{mp4, av1, "-s 512x288 -crf 63", "picture size"},
		{mp4, av1 + " -force_key_frames 0 -hls_flags split_by_time", "", "chunk 1 doesn't begin with a key frame"},
		{either, "", "-pix_fmt yuv444p", "chroma format"},
		{either, "", "-color_primaries bt2020 -color_trc smpte2084", "colour"},
		{either, "", "-color_range pc", "colour"},
		{either, hevc, hevc + ":max-cll=1000,400", "HDR"},
		{either, "", "-s 96x72", "pixel shape"},
		{either, "", "-s 96x72 -aspect 4:3", "aspect ratio"},
		{either, "", "-s 512x288 -crf 51", "picture size"},
		{either, "", "-flags +ildct", "interlacing"},
		{either, "", "-bsf:v h264_metadata=display_orientation=insert:rotate=90", "rotation"},
		{either, "", "-x264-params frame-packing=3", "stereoscopic"},
		{either, "-bf 0", "-vf fps=10", "frame rate"},
		{ts, "", "-output_ts_offset 0.5", "the picture's timestamps"},
		{ts, "", "-af asetpts=PTS+0.3/TB", "the sound's timestamps"},
		{mp4, "", "-hls_segment_options video_track_timescale=90000", "timescale"},
		{mp4, "-an", "-bf 0", "edit list"},
		{ts, "", "-hls_segment_options mpegts_start_pid=481", "IDs"},
		{ts, "", "-hls_segment_options mpegts_pmt_start_pid=480", "IDs"},
		{either, "", "-map 1 -map 0", "order"},
		{either, "", "-an", "streams"},
		{ts, "", fragments, "container"},
		{either, "", "-ar 44100", "sample rate"},
		{either, "", "-ac 2", "sound channels"},
		{ts, "", "-c:a libmp3lame", "codecs"},
		{ts, "-c:a libmp3lame", "-ar 32000", "sample rate"},
		{ts, "-c:a ac3", "-ac 2", "sound channels"},
		{ts, "-c:a eac3", "-ac 2", "sound channels"},
		{either, "-force_key_frames 0 -hls_flags split_by_time", "", "chunk 1 doesn't begin with a key frame"},
		{either, hevc + ":open-gop=1 -forced-idr 0", "", "chunk 1 doesn't begin with a key frame"},
	} {
		for container, arguments := range map[int]string{ts: "", mp4: fragments} {
			if c.containers&container == 0 {
				continue
			}
			t.Run(fmt.Sprint(container, " ", c.both, " ", c.small), func(t *testing.T) {
				t.Parallel()
				requireObstacle(t, pair(t, arguments+" "+c.both, c.small), c.obstacle)
			})
		}
	}
}

func TestWhatOnlyTheInitSectionSaysCountsToo(t *testing.T) {
	const one, zero = "\x00\x01\x00\x00", "\x00\x00\x00\x00"
	const upright, turned = one + zero + zero + zero + one, zero + one + zero + "\xff\xff\x00\x00" + zero
	t.Parallel()
	dir := pair(t, fragments, "")
	edit(t, dir, "init1.mp4", upright, turned) // the film's matrix, and then the track's
	edit(t, dir, "init1.mp4", upright, turned)
	requireObstacle(t, dir, "rotation")

	dir = pair(t, fragments+" -an", "")
	edit(t, dir, "init0.mp4", "avc1", "encv")
	edit(t, dir, "init1.mp4", "avc1", "encv")
	requireObstacle(t, dir, "common encryption")
}

func TestOneChunkThatDiffersPartsTheRungs(t *testing.T) {
	t.Parallel()
	dir, other := pair(t, "", ""), pair(t, "", "-ac 2")
	require.NoError(t, os.Rename(filepath.Join(other, "r1-1.ts"), filepath.Join(dir, "r1-1.ts")))
	requireObstacle(t, dir, "it differs from r0-.m3u8 in sound channels, at chunk 1")
}

func TestSampleEncryptionMixesOnlyUnderOneKey(t *testing.T) {
	t.Parallel()
	dir := pair(t, "", "")
	const key = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"https://keys.example/1\"\n"
	edit(t, dir, "r0-.m3u8", "#EXTINF", key+"#EXTINF")
	requireObstacle(t, dir, "sample encryption")
	edit(t, dir, "r1-.m3u8", "#EXTINF", key+"#EXTINF")
	requireObstacle(t, dir, "")
	edit(t, dir, "r1-.m3u8", "example/1", "example/2")
	requireObstacle(t, dir, "sample encryption")
}

func TestSampleEncryptionGoesByTheKeysBytesAndItsIV(t *testing.T) {
	t.Parallel()
	const key = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI="
	sound := pair(t, "", "")
	write(t, sound, "1.key", "0123456789abcdef")
	write(t, sound, "copy.key", "0123456789abcdef")
	write(t, sound, "2.key", "fedcba9876543210")
	edit(t, sound, "r0-.m3u8", "#EXTINF", key+`"1.key"`+"\n#EXTINF")
	for _, c := range []struct{ key, firstNumber, obstacle string }{
		{`"copy.key"`, "0", ""},
		{`"2.key"`, "0", "sample encryption"},
		{`"1.key",IV=0x01`, "0", "sample encryption"},
		{`"1.key"`, "1", "sample encryption"},
	} {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, os.DirFS(sound)))
		edit(t, dir, "r1-.m3u8", "#EXTINF", key+c.key+"\n#EXTINF")
		edit(t, dir, "r1-.m3u8", "SEQUENCE:0", "SEQUENCE:"+c.firstNumber)
		requireObstacle(t, dir, c.obstacle)
	}
}

func TestRungsMayDifferALittleInTheirTimesButNotInTheirBreaks(t *testing.T) {
	t.Parallel()
	dir := pair(t, "", "")
	edit(t, dir, "r1-.m3u8", "#EXTINF:1.000000", "#EXTINF:1.004")
	edit(t, dir, "r1-.m3u8", "#EXTINF:1.000000,\nr1-2", "#EXTINF:0.9,\nr1-2")
	requireObstacle(t, dir, "")
	edit(t, dir, "r1-.m3u8", "r1-0.ts\n", "r1-0.ts\n#EXT-X-DISCONTINUITY\n")
	requireObstacle(t, dir, "chunk times")
}

func TestSoundThatIsDeclaredAsAnotherKindIsNotMixed(t *testing.T) {
	t.Parallel()
	dir := pair(t, "", "")
	edit(t, dir, "index.m3u8", "BANDWIDTH=2", `BANDWIDTH=2,CODECS="avc1.640015,mp4a.40.2"`)
	edit(t, dir, "index.m3u8", "BANDWIDTH=1", `BANDWIDTH=1,CODECS="avc1.64000c,mp4a.40.5"`)
	requireObstacle(t, dir, "CODECS")
}

func TestSoundAloneIsNoRungEvenIfNothingDeclaresIt(t *testing.T) {
	t.Parallel()
	for _, container := range []string{"", fragments} {
		ladders := read(t, pair(t, container, "-vn")).Manifest.Ladders()
		require.Len(t, slices.Concat(ladders...), 1)
	}
}

func TestTitleWithCameraAnglesHasNoLadderForThePlannerEither(t *testing.T) {
	t.Parallel()
	dir := pair(t, "", "")
	require.NoError(t, os.Link(filepath.Join(dir, "r1-.m3u8"), filepath.Join(dir, "side.m3u8")))
	edit(t, dir, "index.m3u8", "#EXTM3U\n", "#EXTM3U\n"+`#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="v",NAME="Side",URI="side.m3u8"`+"\n")
	p := read(t, dir)
	require.Nil(t, mixOf(p))
	require.Len(t, p.Manifest.Ladders(), 2)
}

func TestTitleThatWasNeverExaminedIsNotMixed(t *testing.T) {
	t.Parallel()
	p := read(t, pair(t, "", ""))
	p.Manifest.Findings = nil
	require.Equal(t, []int{1, 1}, variantSizes(mixOf(p)))
}

func TestSoundOfASmallerRungIsOfferedWithTheWholeLadder(t *testing.T) {
	t.Parallel()
	dir := pair(t, "-an", "")
	alternatives := "#EXTM3U\n"
	for _, codec := range []string{"ac3", "aac"} {
		ffmpeg(t, dir, fmt.Sprintf("-f lavfi -i sine=duration=3 -c:a %s -hls_playlist_type vod %[1]s.m3u8", codec))
		alternatives += fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,NAME=\"Main\",URI=\"%[1]s.m3u8\"\n", codec)
	}
	const large = `#EXT-X-STREAM-INF:BANDWIDTH=9,RESOLUTION=256x144,CODECS="avc1.640015,ac-3",AUDIO="ac3"` + "\nr0-.m3u8"
	const small = `#EXT-X-STREAM-INF:AUDIO="%s",BANDWIDTH=5,CODECS="%s, avc1.64000c",RESOLUTION=128x72` + "\nr1-.m3u8\n"
	withAAC := fmt.Sprintf(small, "aac", "mp4a.40.2")
	write(t, dir, "index.m3u8", alternatives+fmt.Sprintf(small, "ac3", "ac-3")+large+"\n"+withAAC+withAAC)
	require.Equal(t,
		alternatives+large+"?0\n"+`#EXT-X-STREAM-INF:BANDWIDTH=9,RESOLUTION=256x144,CODECS="avc1.640015,mp4a.40.2",AUDIO="aac"`+"\nr0-.m3u8?0\n",
		string(mixOf(read(t, dir)).Top(func(v int) string { return fmt.Sprint(v) })))
}

// The origin examines whatever an earlier release accepted.
func TestExaminerSurvivesMalformedChunksAndInitSections(t *testing.T) {
	for _, arguments := range []string{"", fragments, hevc, fragments + " " + hevc} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			p := read(t, pair(t, arguments, ""))
			dice, parted := rand.New(rand.NewPCG(1, 1)), 0
			for range 300 {
				findings := examineDamaged(t, p, dice)
				if findings[1].Lead != findings[0].Lead {
					parted++
				}
			}
			require.Positive(t, parted)
		})
	}
}

func examineDamaged(t *testing.T, p *publish.Package, dice *rand.Rand) []title.Finding {
	damaged := func(b []byte) []byte {
		b = bytes.Clone(b)
		b[dice.IntN(min(len(b), 1400))] = byte(dice.Uint32())
		return b
	}
	m := *p.Manifest
	m.Files = slices.Clone(m.Files)
	init := m.File("init1.mp4")
	if init != nil {
		init.Parts = []title.Part{{Inline: damaged(init.Parts[0].Inline)}}
	}
	examiner := mix.Examine(&m)
	for _, track := range examiner.Tracks() {
		for index := range m.Tracks[track].Chunks {
			b, err := p.Chunk(track, index)
			require.NoError(t, err)
			examiner.Read(track, index, damaged(b))
		}
	}
	return examiner.Findings()
}

// BenchmarkExamine is what publish spends on each byte of a ladder, beside hashing and checking it.
func BenchmarkExamine(b *testing.B) {
	for name, container := range map[string]string{"ts": "", "fmp4": fragments} {
		b.Run(name, func(b *testing.B) {
			p := read(b, pair(b, container+" -vf noise=alls=60:allf=t", ""))
			chunk, err := p.Chunk(0, 1)
			require.NoError(b, err)
			examiner := mix.Examine(p.Manifest)
			b.SetBytes(int64(len(chunk)))
			for b.Loop() {
				examiner.Read(0, 1, chunk)
			}
		})
	}
}

func TestAV1ThatAnEarlierReleaseKeptApartIsExaminedAgain(t *testing.T) {
	t.Parallel()
	for coding, isDone := range map[string]bool{av1: false, hevc: true} {
		m := read(t, pair(t, fragments+" "+coding, "")).Manifest
		require.True(t, mix.IsExamined(m))
		for i, f := range m.Findings {
			m.Findings[i] = title.Finding{Track: f.Track, Lead: f.Track}
		}
		require.Equal(t, isDone, mix.IsExamined(m), coding)
	}
	apart := read(t, pair(t, fragments+" "+av1, "-pix_fmt yuv420p10le")).Manifest
	require.Len(t, apart.Ladders(), 2)
	require.True(t, mix.IsExamined(apart))
}
