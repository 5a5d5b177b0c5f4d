package publish

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

func withRungsAdded(t *testing.T, f files) (Result, files) {
	t.Helper()
	origin := newOrigin()
	item := Item{Name: "film", Source: filepath.Join(f.write(t), "index.m3u8")}
	result, err := Publisher{Origin: origin, Work: t.TempDir(), AddRungs: new(true)}.Publish(t.Context(), item)
	require.NoError(t, err)
	m := origin.titles["film"]
	return result, assemble(t, &Package{Manifest: m, read: func(track, index int, into []byte) error {
		copy(into, origin.chunks[m.Tracks[track].Chunks[index].Hash])
		return nil
	}})
}

// decoded gives the time of each frame of picture and sound, and fails at any complaint of the decoder.
func decoded(t *testing.T, playlist string) []string {
	t.Helper()
	var complaints strings.Builder
	command := ffmpegtest.Command(t.Context(), "ffprobe", "-v", "error", "-allowed_extensions", "ALL", "-of", "csv", "-show_entries", "frame=media_type,pts", playlist)
	command.Stderr = &complaints
	out, err := command.Output()
	require.NoError(t, err)
	require.Empty(t, complaints.String())
	return slices.Sorted(slices.Values(regexp.MustCompile(`(video|audio),-?\d+`).FindAllString(string(out), -1)))
}

func TestAddedRungsMixWithThePackagesOwn(t *testing.T) {
	t.Parallel()
	const film = "-f lavfi -i testsrc2=s=384x216:r=25:d=3,noise=alls=8:allf=t -f lavfi -i sine=d=3 -c:v libx264 -preset veryfast -g 25 -b:a 32k -hls_time 2 -hls_playlist_type vod "
	for name, arguments := range map[string]string{
		"MPEG-TS whose clock wraps": "-output_ts_offset 95441 -colorspace bt709 -hls_segment_options mpegts_start_pid=777 index.m3u8",
		"encrypted Baseline":        "-profile:v baseline -hls_enc 1 -hls_enc_key 0123456789abcdef index.m3u8",
		"interlaced Main":           "-profile:v main -flags +ildct index.m3u8",
		"PAL":                       "-color_trc gamma28 -colorspace bt470bg -color_primaries bt470bg index.m3u8",
		"a gamma of 2.2":            "-color_trc gamma22 index.m3u8",
		"fMP4 in ranges":            "-hls_segment_type fmp4 -hls_flags single_file index.m3u8",
		"sound of its own":          "-map 0 -map 1 -hls_segment_type fmp4 -master_pl_name index.m3u8 -var_stream_map v:0,agroup:a\ta:0,agroup:a part%v.m3u8",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			command := ffmpegtest.Command(t.Context(), "ffmpeg", strings.Split("-v error "+film+arguments, " ")...)
			command.Dir = dir
			require.NoError(t, command.Run())
			own := filesIn(t, dir)
			result, published := withRungsAdded(t, own)
			require.Len(t, result.Ladders, 1)
			ladder := result.Ladders[0]
			require.Len(t, ladder, 4)
			require.Equal(t, own[ladder[0].Playlist], published[ladder[0].Playlist])
			for i, rung := range ladder {
				require.InEpsilon(t, 1/float64(int(1)<<i), float64(rung.Bytes)/float64(ladder[0].Bytes), 0.3, rung.Playlist)
			}
			dir = published.write(t)
			require.Equal(t, decoded(t, filepath.Join(dir, ladder[0].Playlist)), decoded(t, filepath.Join(dir, ladder[3].Playlist)))
		})
	}
}

func TestAPackageThatCanHaveNoRungsIsPublishedAsItIs(t *testing.T) {
	t.Parallel()
	for _, arguments := range []string{
		testPicture + asPackage + "-t 6 -g 70 -hls_flags split_by_time index.m3u8",
		testSound + asPackage + "-t 2 index.m3u8",
	} {
		own := packaged(t, arguments)
		_, published := withRungsAdded(t, own)
		require.Equal(t, own, published)
	}
}
