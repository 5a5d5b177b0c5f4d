package publish

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
)

const noisyPicture = "-f lavfi -i testsrc2=s=320x180:r=2:d=8,noise=alls=40:allf=t "

// withHole puts zeros a little way into the first frames of a file.
func (f files) withHole(name string, size int) files {
	const at = 2048
	return f.with(files{name: f[name][:at] + string(make([]byte, size)) + f[name][at+size:]})
}

func TestAHoleInAPackageIsRefused(t *testing.T) {
	t.Parallel()
	const pack, fragments = "-g 8 -hls_time 4 -hls_playlist_type vod ", "-hls_segment_type fmp4 "
	const avc, sound = noisyPicture + "-c:v libx264 -preset ultrafast -qp 10 ", "-f lavfi -i anoisesrc=d=8:seed=1 "
	for name, c := range map[string]struct {
		arguments, segment string
		hole               int
	}{
		"H.264":         {avc + fragments, "index1.m4s", 512},
		"HEVC":          {noisyPicture + "-c:v libx265 -preset ultrafast -x265-params log-level=0:pools=1:qp=10:keyint=8:open-gop=0 " + fragments, "index1.m4s", 512},
		"VP9":           {noisyPicture + "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -b:v 2M " + fragments, "index1.m4s", 512},
		"AC-3":          {sound + "-c:a ac3 " + fragments, "index1.m4s", 4096},
		"Opus":          {sound + "-c:a libopus " + fragments, "index1.m4s", 4096},
		"encrypted TS":  {avc + "-hls_enc 1 -hls_enc_key 0123456789abcdef ", "index1.ts", 512},
		"a file's hole": {avc, "index1.ts", 512},
	} {
		f := packaged(t, c.arguments+pack+"index.m3u8")
		require.NoError(t, readIndex(t, f), name)
		require.ErrorContains(t, readIndex(t, f.withHole(c.segment, c.hole)), c.segment+" is damaged", name)
	}
}

func TestAHoleAnywhereInLosslessSoundIsRefused(t *testing.T) {
	t.Parallel()
	const quiet, loud = "anoisesrc=d=2:seed=1:a=0.1:c=pink", "anoisesrc=d=2:seed=1" // Loud noise is stored raw.
	for _, coding := range []string{quiet + " -c:a alac -ac 2 -sample_fmt s16p", loud + " -c:a alac -sample_fmt s16p", quiet + " -c:a flac -strict -2", loud + " -c:a flac -strict -2"} {
		f := packaged(t, "-f lavfi -i "+coding+" -hls_playlist_type vod -hls_time 4 -hls_segment_type fmp4 index.m3u8")
		init, err := container.ReadInit([]byte(f["init.mp4"]))
		require.NoError(t, err)
		require.NoError(t, readIndex(t, f), coding)
		require.ErrorContains(t, readIndex(t, f.withHole("index0.m4s", 512)), "hole of zeros", coding)
		for at := 2048; at+512 < len(f["index0.m4s"]); at += 512 {
			holed := []byte(f["index0.m4s"])
			clear(holed[at:][:512])
			_, err := container.Inspect(holed, init)
			require.ErrorContains(t, err, "hole of zeros", "%s, at %d", coding, at)
		}
	}
}

func TestZerosOfItsOwnInLosslessSoundAreNoHole(t *testing.T) {
	t.Parallel()
	const bursts = "-f lavfi -i aevalsrc='(random(0)*2-1)*lt(mod(t,0.7),0.3)*(0.001+gt(t,1.4))|sin(999*t)*lt(mod(t,0.5),0.2)':d=3 -af aformat=s16 "
	for _, coding := range []string{"alac -sample_fmt s32p", "alac -sample_fmt s32p -ac 6", "alac -compression_level 0", "flac -strict -2 -sample_fmt s32 -compression_level 0"} {
		require.NoError(t, readIndex(t, packaged(t, bursts+"-c:a "+coding+" -hls_playlist_type vod -hls_segment_type fmp4 index.m3u8")), coding)
	}
}

func TestAHoleThatAPackagerHasCopiedIsRefused(t *testing.T) {
	t.Parallel()
	for _, source := range []string{noisyPicture + "-c:v libx264 -preset ultrafast -qp 10 -g 8 ", "-f lavfi -i anoisesrc=d=8:seed=1 -c:a aac "} {
		whole := packaged(t, source+"film.mp4")
		for _, format := range []string{"mpegts", "fmp4"} {
			for hole, f := range map[bool]files{false: whole, true: whole.withHole("film.mp4", 1024)} {
				dir := f.write(t)
				runFFmpeg(t, dir, "-i film.mp4 -c copy -hls_time 4 -hls_playlist_type vod -hls_segment_type "+format+" index.m3u8")
				err := readIndex(t, filesIn(t, dir))
				require.Equal(t, hole, err != nil, "%s%s: %v", source, format, err)
			}
		}
	}
}

func TestAHoleInDASHIsRefused(t *testing.T) {
	t.Parallel()
	f := packaged(t, noisyPicture+"-c:v libx264 -preset ultrafast -qp 10 -g 8 -f dash -seg_duration 4 film.mpd")
	dir := f.withHole("chunk-stream0-00002.m4s", 512).write(t)
	_, err := Publisher{Origin: newOrigin(), Work: t.TempDir()}.Publish(t.Context(), Item{Name: "film", Source: filepath.Join(dir, "film.mpd")})
	require.ErrorContains(t, err, "hole of zeros")
}

func TestPaddingAndSilenceInAPackageAreNoHoles(t *testing.T) {
	t.Parallel()
	const still = "-f lavfi -i color=s=96x54:r=10:d=8 -f lavfi -i anullsrc=d=8 -c:v libx264 -g 10 -b:v 2M -minrate 2M -maxrate 2M -bufsize 1M -nal-hrd cbr "
	for _, sound := range []string{
		"aac -b:a 512k", "ac3 -b:a 640k", "eac3 -b:a 1024k", "libmp3lame -b:a 320k",
		"ac3 -b:a 640k -hls_segment_type fmp4", "libopus -vbr off -b:a 500k -hls_segment_type fmp4", "flac -strict -2 -hls_segment_type fmp4",
	} {
		require.NoError(t, readIndex(t, packaged(t, still+"-c:a "+sound+" -hls_time 4 -hls_playlist_type vod index.m3u8")), sound)
	}
}

func TestAFilmMustHaveTheLengthThatItsListStates(t *testing.T) {
	t.Parallel()
	// The film plays for 1:32:10.
	dir := files{"film/index.m3u8": media(strings.Repeat("#EXTINF:10,\n0.bin\n", 553)), "film/0.bin": "film"}.write(t)
	publish := func(heading, cell string, ignored ...string) error {
		list := filepath.Join(dir, "list.csv")
		require.NoError(t, os.WriteFile(list, fmt.Appendf(nil, "title;path;%s\nfilm;film;%s", heading, cell), 0o600))
		items, _, err := Items(list, ignored...)
		if err == nil {
			_, err = Publisher{Origin: newOrigin()}.Publish(t.Context(), items[0])
		}
		return err
	}
	for _, cell := range []string{"1:32:10", "01:32:11", "92:10", "92:10:00", "1:32", "92", "93", "92,2", "5530", "92 min", "1h 32m", "PT1H32M10S", "5530 s", "5,530", "5.530", "5,530 s", "5 530", "92.167", "", "n/a"} {
		require.NoError(t, publish("Length", cell), cell)
	}
	for _, cell := range []string{"1:32:15", "1:32:00", "1:34", "94", "91", "5540", "2 h", "92 s", "5,540"} {
		require.ErrorContains(t, publish("Length", cell), "it plays for 1h32m10s", cell)
	}
	for heading, cell := range map[string]string{"Runtime (min)": "92", "minutes": "92", "duration_s": "5530", "Duration (ms)": "5530000", "Running time": "92", "Length (hh:mm:ss)": "1:32:10"} {
		require.NoError(t, publish(heading, cell), heading)
	}
	require.ErrorContains(t, publish("Length (s)", "92"), "it plays for")
	require.ErrorContains(t, publish("Length", "feature"), "is not a length")
	require.NoError(t, publish("Length", "feature", "length"))
}

func TestAThousandsSeparatorLetsNoShortFilmPass(t *testing.T) {
	t.Parallel()
	dir := files{"film/index.m3u8": media(strings.Repeat("#EXTINF:10,\n0.bin\n", 8)), "film/0.bin": "film"}.write(t)
	for _, cell := range []string{"1,320", "1.320", "1,320 min"} {
		list := filepath.Join(dir, "list.csv")
		require.NoError(t, os.WriteFile(list, fmt.Appendf(nil, "title,path,length\nfilm,film,%q", cell), 0o600))
		items, _, err := Items(list)
		require.NoError(t, err)
		_, err = Publisher{Origin: newOrigin()}.Publish(t.Context(), items[0])
		require.ErrorContains(t, err, "is taken to separate thousands", cell)
	}
}

func TestAHoleIsRefusedWhereTheKeyIsOnAnotherServer(t *testing.T) {
	t.Parallel()
	f := files{
		"index.m3u8": media("#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.example/k\"\n#EXTINF:4,\n0.ts\n"),
		"0.ts":       strings.Repeat("\x9c\xe1\x05\xd3", 1024),
	}
	require.NoError(t, readIndex(t, f))
	require.ErrorContains(t, readIndex(t, f.withHole("0.ts", 512)), "hole of zeros")
}

func TestAHoleIsFoundInATrackThatFollowsAnothersData(t *testing.T) {
	t.Parallel()
	const soundFirst = "-f lavfi -i sine=d=4 " + noisyPicture + "-map 0 -map 1 -t 4 -c:v libx264 -preset ultrafast -qp 10 -movflags empty_moov+omit_tfhd_offset -frag_duration 9000000 all.mp4"
	b := []byte(packaged(t, soundFirst)["all.mp4"])
	at := bytes.Index(b, []byte("moof")) - 4
	init, err := container.ReadInit(b[:at])
	require.NoError(t, err)
	_, err = container.Inspect(b[at:], init)
	require.NoError(t, err)
	clear(b[len(b)-5000:][:1024])
	_, err = container.Inspect(b[at:], init)
	require.ErrorContains(t, err, "hole of zeros")
}
