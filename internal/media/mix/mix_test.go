package mix_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/publish"
)

const framesInChunk = 10

func ffmpeg(t testing.TB, dir, arguments string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+arguments)...)
	command.Dir = dir
	var complaints strings.Builder
	command.Stderr = &complaints
	out, err := command.Output()
	require.NoError(t, err, complaints.String())
	require.Empty(t, complaints.String())
	return string(out)
}

// frames gives the hash of each picture that a playlist decodes to.
func frames(t *testing.T, dir, playlist string) (hashes []string) {
	for line := range strings.Lines(ffmpeg(t, dir, "-fflags discardcorrupt -allowed_extensions ALL -i "+playlist+" -map 0:v -autoscale 0 -fps_mode passthrough -f framemd5 - -map 0:a -f null -")) {
		if !strings.HasPrefix(line, "#") {
			hashes = append(hashes, line[strings.LastIndex(line, " "):])
		}
	}
	return hashes
}

// pack makes a package of three rungs. In the arguments, RUNG stands for each one's number.
func pack(t *testing.T, arguments string, more ...string) (dir string, p *publish.Package) {
	dir, top := t.TempDir(), "#EXTM3U\n"
	for rung, size := range []string{"256x144", "128x72", "64x36"} {
		own := strings.ReplaceAll(arguments, "RUNG", fmt.Sprint(rung))
		if rung < len(more) {
			own += " " + more[rung]
		}
		ffmpeg(t, dir, fmt.Sprintf("-f lavfi -i testsrc2=size=%s:rate=10:duration=6 -f lavfi -i sine=duration=6 -c:v libx264 -preset veryfast -pix_fmt yuv420p "+
			"-g 5 -sc_threshold 0 -c:a aac -b:a %dk -hls_time 1 -hls_playlist_type vod %s r%d-.m3u8", size, 48-8*rung, own, rung))
		top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%s\nr%d-.m3u8\n", 400_000>>rung, size, rung)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(top), 0o600))
	return dir, read(t, dir)
}

func read(t testing.TB, dir string) *publish.Package {
	p, err := publish.ReadHLS(t.Context(), "film", dir, nil)
	require.NoError(t, err)
	return p
}

func mixOf(p *publish.Package) *mix.Title { return mix.New(p.Manifest, p.Manifest.Ladders()) }

const (
	fragments = "-hls_segment_type fmp4 -hls_fmp4_init_filename initRUNG.mp4"
	ownKeys   = "-hls_enc 1 -hls_enc_key 0123456789abcdeRUNG -hls_enc_iv 0123456789abcdeRUNG"
)

func TestMixedChunksDecodeToTheirOwnRungsPictures(t *testing.T) {
	for name, arguments := range map[string]string{
		"ts":          "",
		"ts ranges":   "-hls_flags single_file",
		"own keys":    ownKeys,
		"fmp4":        fragments,
		"fmp4 ranges": "-hls_segment_type fmp4 -hls_flags single_file",
		"fmp4 hevc":   fragments + " -c:v libx265 -tag:v hvc1 -x265-params log-level=none:open-gop=0:scenecut=0",
		"fmp4 av1":    fragments + " " + av1,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, p := pack(t, arguments)
			mixed := mixOf(p)
			require.Len(t, mixed.Variants, 1)
			variant := mixed.Variants[0]
			require.Len(t, variant.Tracks(), 3)
			require.Equal(t, !strings.Contains(name, "fmp4"), mixed.MixesTS())

			// The queries become parts of the files' names.
			extension := ".ts"
			if strings.Contains(name, "fmp4") {
				extension = ".mp4"
			}
			text := variant.Playlist(func(index int32) string { return fmt.Sprint(index, extension) })
			text = []byte(strings.NewReplacer("?", "-", mix.InitSuffix, mix.InitSuffix+extension).Replace(string(text)))
			require.NoError(t, os.WriteFile(filepath.Join(dir, "mixed.m3u8"), text, 0o600))
			playlist, err := hls.Parse("mixed.m3u8", text)
			require.NoError(t, err)
			if variant.Init(0) != nil {
				require.NoError(t, os.WriteFile(filepath.Join(dir, playlist.Segments[0].Init.Path), variant.Init(0), 0o600))
			}
			var own [][]string
			for rung := range 3 {
				own = append(own, frames(t, dir, fmt.Sprintf("r%d-.m3u8", rung)))
			}
			var want []string
			var next container.Counters
			for index, rung := range []int{2, 0, 1, 1, 2, 0} {
				b, err := p.Chunk(variant.Tracks()[rung], index)
				require.NoError(t, err)
				splice := container.Ends{First: next}
				next = variant.Ends(variant.Tracks()[rung], int32(index), b).Next
				b, err = variant.Fit(variant.Tracks()[rung], int32(index), b, splice)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(filepath.Join(dir, playlist.Segments[index].Path), b, 0o600))
				want = append(want, own[rung][index*framesInChunk:][:framesInChunk]...)
			}
			require.Equal(t, want, frames(t, dir, "mixed.m3u8"))
		})
	}
}

func variantSizes(mixed *mix.Title) (sizes []int) {
	for _, v := range mixed.Variants {
		sizes = append(sizes, len(v.Tracks()))
	}
	return sizes
}

func TestRungsThatCannotBeMixedStayVariantsOfTheirOwn(t *testing.T) {
	t.Parallel()
	_, p := pack(t, "", "", "", "-hls_time 2")
	require.Equal(t, []int{2, 1}, variantSizes(mixOf(p)), "other chunk times")

	_, p = pack(t, fragments, "", "-ar 22050")
	require.Equal(t, []int{2, 1}, variantSizes(mixOf(p)), "other sound")

	dir, _ := pack(t, ownKeys)
	for rung := range 3 {
		path := filepath.Join(dir, fmt.Sprintf("r%d-.m3u8", rung))
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), `URI="`, `URI="https://keys.example/`)), 0o600))
	}
	require.Equal(t, []int{1, 1, 1}, variantSizes(mixOf(read(t, dir))), "keys that only the player can get")
}

func TestPlaylistsKeepAllButTheOtherRungs(t *testing.T) {
	dir := t.TempDir()
	const alternatives = `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="Sound",URI="sound.m3u8"` + "\n" +
		`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="Words",URI="words.m3u8"` + "\n"
	const large = `#EXT-X-STREAM-INF:BANDWIDTH=9,RESOLUTION=2x2,AUDIO="a",SUBTITLES="s"` + "\n"
	media := func(name string) string {
		return strings.ReplaceAll("#EXTM3U\r\n#EXT-X-TARGETDURATION:4\r\n#EXTINF:4,\r\nNAME?a=1\r\n#EXT-X-GAP\r\n#EXTINF:4,\r\nlost\r\n#EXTINF:4,\r\nNAME?a=1\r\n#EXT-X-ENDLIST", "NAME", name)
	}
	for name, text := range map[string]string{
		"index.m3u8": "#EXTM3U\n" + alternatives + `#EXT-X-STREAM-INF:BANDWIDTH=5,RESOLUTION=1x1,AUDIO="a"` + "\nsmall.m3u8\n" + large + "large.m3u8\n" +
			`#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="mp4a.40.2"` + "\nsound.m3u8\n",
		"large.m3u8": media("large.bin"), "small.m3u8": media("small.bin"), "sound.m3u8": media("sound.bin"), "words.m3u8": media("words.vtt"),
		"large.bin": strings.Repeat("\x01\x02", 900), "small.bin": strings.Repeat("\x01\x03", 400), "sound.bin": strings.Repeat("\x01\x04", 300), "words.vtt": "WEBVTT\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	p := read(t, dir)
	publish.DeclareLadder(p.Manifest)
	mixed := mixOf(p)
	require.Equal(t, "#EXTM3U\n"+alternatives+large+"large.m3u8?v=0\n", string(mixed.Top(func(v int) string { return fmt.Sprint("v=", v) })))
	require.Equal(t, "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\nlarge.bin?c=0\n#EXT-X-GAP\n#EXTINF:4,\nlost\n#EXTINF:4,\nlarge.bin?c=1\n#EXT-X-ENDLIST\n",
		string(mixed.Variants[0].Playlist(func(i int32) string { return fmt.Sprint("c=", i) })))

	single, err := publish.Synthetic("film", 1, 2, 100, 4)
	require.NoError(t, err)
	require.Nil(t, mixOf(single))
}

// A publisher's chunk has passed its hash, but may be malformed all the same.
func TestFitSurvivesMalformedFragments(t *testing.T) {
	t.Parallel()
	_, p := pack(t, fragments)
	variant := mixOf(p).Variants[0]
	good, err := p.Chunk(variant.Tracks()[2], 1)
	require.NoError(t, err)
	dice, refused := rand.New(rand.NewPCG(1, 1)), 0
	for range 3000 {
		b := slices.Clone(good)
		for range 3 {
			b[dice.IntN(900)] = byte(dice.Uint32())
		}
		_, err := variant.Fit(variant.Tracks()[2], 1, b, container.Ends{})
		if err != nil {
			refused++
		}
	}
	require.Positive(t, refused)
}
