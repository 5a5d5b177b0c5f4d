package publish

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/hls"
)

const brief = testPicture + testSound + asPackage + "-t 1 -ar 48000 "

// verdictOn gives "refused" or "warned" and the cause, or "" for a package that every browser plays.
func verdictOn(t *testing.T, f files) string {
	t.Helper()
	p, err := ReadHLS(t.Context(), "film", filepath.Join(f.write(t), "index.m3u8"), nil)
	switch {
	case err != nil:
		return "refused: " + err.Error()
	case len(p.Warnings) > 0:
		return "warned: " + strings.Join(p.Warnings, "; ")
	}
	return ""
}

func TestCodecsThatBrowsersLackAreNamed(t *testing.T) {
	t.Parallel()
	const fragments = "-hls_segment_type fmp4 -strict -2 "
	for arguments, verdict := range map[string]string{
		"-c:a libmp3lame":                         "^$",
		"-map 0 -map 1 -map 1 -c:a:1 mp2":         "^$",
		fragments + "-c:a libopus":                "^$",
		"-c:v mpeg2video -r 25":                   "^refused.*picture of index.m3u8 is MPEG-2",
		"-c:v mpeg4":                              "^refused.*is MPEG-4 part 2",
		"-c:v libvpx-vp9":                         "^refused.*picture .* MPEG-TS type 0x06",
		"-c:a mp2":                                "^refused.*sound of index.m3u8 is MP2",
		"-hls_segment_options mpegts_flags=latm":  "^refused.*LATM",
		"-hls_segment_options mpegts_m2ts_mode=1": "^refused.*M2TS",
		fragments + "-c:v mpeg4":                  "^refused.*MPEG-4 part 2",
		fragments + "-c:a libvorbis":              "^refused.*Vorbis",
		"-c:a ac3":                                "^warned.*AC-3",
		"-c:a flac":                               "^warned.*unknown kind",
		"-pix_fmt yuv422p":                        "^warned.*4:2:2",
		fragments + "-pix_fmt yuv444p":            "^warned.*4:4:4",
	} {
		require.Regexp(t, verdict, verdictOn(t, packaged(t, brief+arguments+" index.m3u8")), arguments)
	}
	whole := packaged(t, testPicture+testCoding+"-t 1 0.mkv").with(files{"index.m3u8": vod("#EXTINF:1,", "0.mkv")})
	require.Regexp(t, "^refused.*Matroska", verdictOn(t, whole))
}

func TestAPlayerMustBeAbleToAvoidWhatItCannotPlay(t *testing.T) {
	t.Parallel()
	f := packaged(t, brief+"good.m3u8", brief+"-c:v mpeg4 bad.m3u8", brief+"-c:a ac3 dolby.m3u8")
	variant := func(name, codecs string) string {
		return fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=%q\n%s.m3u8", codecs, name)
	}
	good := variant("good", "avc1.42c00a,mp4a.40.2")
	for variants, verdict := range map[string]string{
		good + "\n" + variant("dolby", "avc1.42c00a,ac-3"):    "^$",
		good + "\n" + variant("dolby", ""):                    "^warned.*AC-3",
		good + "\n" + variant("bad", "mp4v.20.9,mp4a.40.2"):   "^warned.*MPEG-4",
		good + "\n" + variant("bad", "avc1.42c00a,mp4a.40.2"): "^refused.*MPEG-4",
		"#EXT-X-STREAM-INF:RESOLUTION=96x54\ngood.m3u8":       "^refused.*no valid BANDWIDTH",
		variant("good", "h264,aac"):                           `^refused.*"h264"`,
		variant("good", "hvc1.1.6.L93.B0,mp4a.40.2"):          "^refused.*HEVC, and doesn't hold it",
		variant("good", "avc1.42c00a"):                        "^warned.*leave out its sound",
	} {
		require.Regexp(t, verdict, verdictOn(t, f.with(files{"index.m3u8": multivariant(variants)})), variants)
	}
}

func TestEveryMethodThatBrowsersDecryptIsChecked(t *testing.T) {
	t.Parallel()
	plain := []byte(packaged(t, brief+"a.m3u8")["a0.ts"])
	key, iv := strings.Repeat("k", 32), make([]byte, aes.BlockSize)
	block, err := aes.NewCipher([]byte(key))
	require.NoError(t, err)
	counted := make([]byte, len(plain))
	cipher.NewCTR(block, iv).XORKeyStream(counted, plain)
	gcm, err := cipher.NewGCMWithNonceSize(block, len(iv))
	require.NoError(t, err)
	for method, b := range map[string][]byte{"AES-256": hls.Encrypt(plain, block, iv), "AES-256-CTR": counted, "AES-256-GCM": gcm.Seal(iv, iv, plain, nil)} {
		f := files{"index.m3u8": vod("#EXT-X-KEY:METHOD="+method+`,URI="key"`, "#EXTINF:1,", "0.ts"), "key": key, "0.ts": string(b)}
		require.ErrorContains(t, read(t, f).seen.checkMethods(), method+", which ExoPlayer")
		requireCauses(t, f, map[string]files{
			"key is not its key":              f.with(files{"key": strings.Repeat("x", 32)}),
			"must have 32 for " + method:      f.with(files{"key": key[:16]}),
			"must have 16 for AES-128":        f.edit("index.m3u8", method, "AES-128"),
			`don't know the METHOD "AES-192"`: f.edit("index.m3u8", method, "AES-192"),
		})
	}
}

func TestVariablesAreFilledIn(t *testing.T) {
	f := files{
		"index.m3u8": multivariant(`#EXT-X-DEFINE:NAME="size",VALUE="low"`, "#EXT-X-STREAM-INF:BANDWIDTH=1", "{$size}.m3u8"),
		"low.m3u8":   vod(`#EXT-X-DEFINE:IMPORT="size"`, `#EXT-X-DEFINE:NAME="end",VALUE=".bin?token=1"`, "#EXTINF:4,", "{$size}/0{$end}"),
		"low/0.bin":  "first",
	}
	media := read(t, f).Manifest.Playlist("low.m3u8")
	require.Equal(t, "low/0.bin", media.Segments[0].Path, "for a tablet too")
	requireCauses(t, f, map[string]files{
		"no #EXT-X-DEFINE before it gives {$ending}": f.edit("low.m3u8", "{$end}", "{$ending}"),
		"no top playlist defines it":                 f.edit("low.m3u8", `IMPORT="size"`, `IMPORT="other"`),
		"comes from the playlist's address":          f.edit("low.m3u8", `IMPORT=`, `QUERYPARAM=`),
	})
}
