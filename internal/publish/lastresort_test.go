package publish

import (
	"context"
	"encoding/binary"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

const (
	// busyFilm is far above a last resort's rate. Its sound sweeps, so a frame that is out of place shows.
	busyFilm = "-f lavfi -i testsrc2=s=512x288:r=10:d=6,noise=alls=8:allf=t -f lavfi -i aevalsrc=sin(300*t*t+2000*t)/2|sin(300*t*t+2000*t)/2+random(0)/50:d=6:s=48000 " +
		"-preset ultrafast -g 20 -b:v 600k -b:a 128k "
	busyAVC    = busyFilm + "-c:v libx264 -bf 2 -hls_time 2 -hls_playlist_type vod "
	busyHEVC   = busyFilm + "-hls_time 2 -hls_playlist_type vod -c:v libx265 -x265-params log-level=none:pools=none:open-gop=0"
	soundApart = "-map 0 -map 1 -master_pl_name index.m3u8 -var_stream_map v:0,agroup:a\ta:0,agroup:a "
)

func (o *fakeOrigin) Chunk(_ context.Context, want title.Chunk) ([]byte, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.chunks[want.Hash], want.Verify(o.chunks[want.Hash])
}

// zigzag writes a variant's chunks into one file, as a tablet would serve them to a player that it takes into the last resort and back.
func zigzag(t *testing.T, o *fakeOrigin, m *title.Manifest, v *mix.Variant, isLow func(index int) bool) string {
	t.Helper()
	tracks := v.Tracks()
	lead, err := mix.OpenOriginal(m, tracks[0])
	require.NoError(t, err)
	_, whole := lead.Init(lead.Media().Segments[0])
	var before container.Ends
	for index, s := range lead.Media().Segments {
		track := tracks[0]
		if isLow(index) {
			track = tracks[len(tracks)-1]
		}
		b := o.chunks[m.Tracks[track].Chunks[index].Hash]
		own := v.Ends(track, int32(index), b)
		b, err = v.Fit(track, int32(index), b, container.Ends{First: before.Next})
		require.NoError(t, err)
		b, err = lead.Decrypt(s, b)
		require.NoError(t, err)
		whole, before = slices.Concat(whole, b), own
	}
	path := filepath.Join(t.TempDir(), "played")
	require.NoError(t, os.WriteFile(path, whole, 0o600))
	return path
}

// worstNoise gives the largest share of a twentieth of a second by which two files' sounds differ.
func worstNoise(t *testing.T, a, b string) (worst float64) {
	t.Helper()
	var sounds [2][]int16
	for i, path := range []string{a, b} {
		out, err := ffmpegtest.Command(t.Context(), "ffmpeg", "-v", "error", "-i", path, "-vn", "-ac", "1", "-f", "s16le", "-").Output()
		require.NoError(t, err)
		sounds[i] = make([]int16, len(out)/2)
		_, err = binary.Decode(out, binary.LittleEndian, sounds[i])
		require.NoError(t, err)
	}
	require.Len(t, sounds[1], len(sounds[0]))
	const window = 2400
	for at := window; at+2*window < len(sounds[0]); at += window {
		var signal, noise float64
		for i := at; i < at+window; i++ {
			signal, noise = signal+math.Pow(float64(sounds[0][i]), 2), noise+math.Pow(float64(sounds[0][i])-float64(sounds[1][i]), 2)
		}
		worst = max(worst, noise/signal)
	}
	return worst
}

func TestAPackagePlaysIntoItsLastResortAndBack(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string]string{
		"encrypted MPEG-TS":       busyAVC + "-hls_enc 1 -hls_enc_key 0123456789abcdef index.m3u8",
		"padded MPEG-TS":          busyAVC + "-hls_segment_options muxrate=2000000:pes_payload_size=0:pat_period=10:sdt_period=10 index.m3u8",
		"fMP4 in ranges":          busyAVC + "-hls_segment_type fmp4 -hls_flags single_file index.m3u8",
		"MPEG-TS, a sound apart":  busyAVC + soundApart + "part%v.m3u8",
		"HEVC in MPEG-TS":         busyHEVC + " index.m3u8",
		"HDR HEVC, a sound apart": busyHEVC + ":max-cll=1000,400 -pix_fmt yuv420p10le -color_trc smpte2084 -tag:v hvc1 -hls_segment_type fmp4 " + soundApart + "part%v.m3u8",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own, origin := packaged(t, arguments), newOrigin()
			result, err := Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), Item{Name: "film", Source: filepath.Join(own.write(t), "index.m3u8")})
			require.NoError(t, err)
			require.Empty(t, result.NoLastResort)
			m := origin.titles["film"]
			require.Equal(t, own["index.m3u8"], string(m.File(m.Entry).Parts[0].Inline))

			mixed, bits := mix.New(m, mix.Ladders(m)), 0.0
			require.NotContains(t, string(mixed.Top(func(int) string { return "mixed" })), lastResortPrefix)
			for position := 0; mixed.Variant(position) != nil; position++ {
				v := mixed.Variant(position)
				require.Len(t, v.Tracks(), 2)
				bits += 8 * float64(m.Tracks[v.Tracks()[1]].Bytes())
				plain := zigzag(t, origin, m, v, func(int) bool { return false })
				played := zigzag(t, origin, m, v, func(index int) bool { return index == 1 })
				require.Equal(t, decoded(t, plain), decoded(t, played))
				if mixed.Variant(position+1) == nil { // It has the sound.
					require.Less(t, worstNoise(t, plain, played), 0.02)
				}
			}
			require.InEpsilon(t, 190e3, bits/6, 0.12)
		})
	}
}

func TestALastResortIsMadeOnceAndKept(t *testing.T) {
	t.Parallel()
	origin, item := newOrigin(), Item{Name: "film", Source: packaged(t, busyAVC+"-t 2 index.m3u8").write(t)}
	publish := func(p Publisher, version uint64, lack title.Lack) Result {
		t.Helper()
		p.Origin, p.Work = origin, t.TempDir()
		result, err := p.Publish(t.Context(), item)
		require.NoError(t, err)
		require.Equal(t, version, result.Version)
		require.Equal(t, lack, result.NoLastResort)
		left, err := os.ReadDir(p.Work)
		require.NoError(t, err)
		require.Empty(t, left)
		return result
	}
	neverCuts := func(_ string, step Step, _ int64) func(int64) {
		require.NotEqual(t, Cutting, step)
		return func(int64) {}
	}
	earlier, err := ReadHLS(t.Context(), item.Name, item.Source, nil)
	require.NoError(t, err)
	_, err = Send(t.Context(), origin, earlier, 1, nil)
	require.NoError(t, err)
	publish(Publisher{Progress: neverCuts}, 1, title.LackAsking)

	added, isAdded, err := Publisher{Origin: origin, Work: t.TempDir()}.AddLastResorts(t.Context(), origin, item.Name)
	require.NoError(t, err)
	require.True(t, isAdded)
	m := origin.titles["film"]
	require.Equal(t, earlier.Manifest.Tracks, m.Tracks[:1])
	require.Equal(t, m.Tracks[1].Bytes(), added.Sent)
	publish(Publisher{Progress: neverCuts}, 2, "")
	publish(Publisher{Progress: neverCuts, LastResort: new(true)}, 2, "")

	whole := maps.Clone(origin.chunks)
	delete(origin.chunks, m.Tracks[1].Chunks[0].Hash)
	publish(Publisher{}, 2, "")
	require.Equal(t, whole, origin.chunks, "it is mended with the same bytes")

	publish(Publisher{LastResort: new(false)}, 3, title.LackWish)
	item.Source = packaged(t, busyAVC+"-t 1 index.m3u8").write(t)
	publish(Publisher{Progress: neverCuts}, 4, title.LackWish)
	publish(Publisher{LastResort: new(true)}, 5, "")
}

func TestATitleThatCanHaveNoLastResortSaysWhy(t *testing.T) {
	sealed := packaged(t, busyAVC+"-t 2 -hls_enc 1 -hls_enc_key 0123456789abcdef index.m3u8").edit("index.m3u8", `URI="`, `URI="https://keys.example/`)
	for _, c := range []struct {
		files files
		lack  title.Lack
	}{
		{sealed, title.LackKey},
		{packaged(t, busyAVC+"-t 3 -g 15 -hls_flags split_by_time index.m3u8"), title.LackMixing},
		{files{"index.m3u8": media("#EXT-X-TARGETDURATION:1", "#EXTINF:1,", "0.bin"), "0.bin": string(slices.Repeat([]byte("made up "), 9000))}, title.LackCodec},
		{packaged(t, busyAVC+"-t 2 index.m3u8"), title.LackFFmpeg},
	} {
		if c.lack == title.LackFFmpeg {
			t.Setenv("PATH", t.TempDir())
		}
		origin := newOrigin()
		result, err := Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), Item{Name: "film", Source: c.files.write(t)})
		require.NoError(t, err)
		require.Equal(t, c.lack, result.NoLastResort)
		require.Len(t, origin.titles["film"].Tracks, 1)
	}
}

// From release 6.1, ffmpeg gives eight channels a layout that their frames' headers can't name.
func TestEightChannelsStayBesideALastResort(t *testing.T) {
	t.Parallel()
	origin, source := newOrigin(), packaged(t, busyAVC+"-t 2 -ac 8 -af aformat=channel_layouts=7.1,aeval=random(0)/4:c=same -b:a 512k index.m3u8").write(t)
	result, err := Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), Item{Name: "film", Source: source})
	require.NoError(t, err)
	require.Empty(t, result.NoLastResort)
	var sounds []map[uint64]container.Sound
	for _, track := range origin.titles["film"].Tracks {
		sounds = append(sounds, container.ReadMakeup(origin.chunks[track.Chunks[0].Hash], container.Init{}).Sounds)
	}
	require.Len(t, sounds[0], 1)
	require.True(t, reflect.DeepEqual(sounds[0], sounds[1]))
}

// A publisher that is paused keeps its locks, though its claim runs out.
func TestAPausedPublishersLastResortHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	film, err := ReadHLS(t.Context(), "film", packaged(t, busyAVC+"-t 2 index.m3u8").write(t), nil)
	require.NoError(t, err)
	p := Publisher{Work: t.TempDir()}
	paused, tidyPaused, _, err := p.makeLastResorts(t.Context(), film)
	require.NoError(t, err)
	defer tidyPaused()
	other, tidy, _, err := p.makeLastResorts(t.Context(), film)
	require.NoError(t, err)
	require.Equal(t, paused.Manifest.Tracks, other.Manifest.Tracks)
	tidy()
	first := paused.Manifest.Tracks[1].Chunks[0]
	b := make([]byte, first.Size)
	require.NoError(t, paused.read(1, 0, b))
	require.NoError(t, first.Verify(b))
}
