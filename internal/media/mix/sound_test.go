package mix_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/mix"
)

// twoSounds makes a package whose small picture and cheap sound come first. cheap has further arguments for that sound.
func twoSounds(t *testing.T, arguments, cheap string) (dir string) {
	dir, top := pair(t, "-an", ""), "#EXTM3U\n"
	for n, group := range []string{"cheap", "good"} {
		own := strings.ReplaceAll(arguments, "RUNG", group) + " " + []string{"-b:a 24k " + cheap, "-b:a 128k"}[n]
		ffmpeg(t, dir, fmt.Sprintf("-f lavfi -i anoisesrc=duration=3:seed=1 -c:a aac -hls_time 1 -hls_playlist_type vod %s %s.m3u8", own, group))
		top += fmt.Sprintf(`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,LANGUAGE="en",NAME="Main",URI="%[1]s.m3u8"`+"\n", group)
	}
	write(t, dir, "index.m3u8", top+variantLine(5, "cheap", 1)+variantLine(9, "good", 0))
	return dir
}

func variantLine(bandwidth int, group string, rung int) string {
	return fmt.Sprintf(`#EXT-X-STREAM-INF:BANDWIDTH=%d,CODECS="avc1.640015,mp4a.40.2",AUDIO=%q`+"\nr%d-.m3u8\n", bandwidth, group, rung)
}

func topOf(mixed *mix.Title) string {
	return string(mixed.Top(func(v int) string { return fmt.Sprint(v) }))
}

func TestASoundInTwoGroupsIsMixedUnderTheGoodOnesPlaylist(t *testing.T) {
	for _, arguments := range []string{"", fragments} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			dir := twoSounds(t, arguments, "")
			want := "#EXTM3U\n" + `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="good",LANGUAGE="en",NAME="Main",URI="good.m3u8?1"` + "\n" +
				strings.Replace(variantLine(9, "good", 0), ".m3u8", ".m3u8?0", 1)
			p := read(t, dir)
			mixed := mixOf(p)
			require.Equal(t, want, topOf(mixed))
			require.False(t, mixed.HasRivals())
			require.Greater(t, mixed.Beside("good.m3u8"), mixed.Beside("cheap.m3u8"))

			sound := mixed.Variant(1)
			extension := map[string]string{"": ".ts", fragments: ".mp4"}[arguments]
			text := strings.ReplaceAll(string(sound.Playlist(func(index int32) string { return fmt.Sprint(index, extension) })), "?", "-")
			write(t, dir, "mixed.m3u8", text)
			playlist, err := hls.Parse("mixed.m3u8", []byte(text))
			require.NoError(t, err)
			var next container.Counters
			for index, s := range playlist.Segments {
				track := sound.Tracks()[(index+1)%2]
				b, err := p.Chunk(track, index)
				require.NoError(t, err)
				fitted, err := sound.Fit(track, int32(index), b, container.Ends{First: next})
				require.NoError(t, err)
				next = sound.Ends(track, int32(index), b).Next
				require.NoError(t, os.WriteFile(filepath.Join(dir, s.Path), fitted, 0o600))
			}
			decoded := func(name string) int { return len(ffmpeg(t, dir, "-fflags discardcorrupt -i "+name+" -f s16le -")) }
			require.Equal(t, decoded("good.m3u8"), decoded("mixed.m3u8"))

			edit(t, dir, "index.m3u8", variantLine(9, "good", 0), variantLine(8, "cheap", 0)+variantLine(6, "good", 1)+variantLine(9, "good", 0))
			require.Equal(t, want, topOf(mixOf(read(t, dir))), "each picture is listed with each sound")
		})
	}
}

func TestOnlyTheSameSoundIsMixed(t *testing.T) {
	t.Parallel()
	dir := twoSounds(t, "", "")
	original, err := os.ReadFile(filepath.Join(dir, "index.m3u8"))
	require.NoError(t, err)
	for _, c := range []struct {
		edits []string
		mixes bool
	}{
		{[]string{`"en"`, `"fr"`}, false},
		{[]string{"Main", "Commentary"}, false},
		{[]string{"mp4a.40.2", "mp4a.40.5"}, false},
		{[]string{"Main", "audio_0", "Main", "audio_1"}, true},
	} {
		text := string(original)
		for change := range slices.Chunk(c.edits, 2) {
			text = strings.Replace(text, change[0], change[1], 1)
		}
		write(t, dir, "index.m3u8", text)
		require.Equal(t, c.mixes, mixOf(read(t, dir)).Variant(1) != nil, c.edits)
	}
}

func TestThePlayerChoosesBetweenSoundsThatCannotBeMixedByWhatEachNeeds(t *testing.T) {
	t.Parallel()
	mixed := mixOf(read(t, twoSounds(t, "", "-ar 24000")))
	variants := func(mixed *mix.Title) []hls.Rendition {
		top, err := hls.Parse("index.m3u8", []byte(topOf(mixed)))
		require.NoError(t, err)
		return slices.DeleteFunc(top.Renditions, func(r hls.Rendition) bool { return r.Role != hls.Variant })
	}
	both := variants(mixed)
	require.Len(t, both, 2)
	require.True(t, mixed.HasRivals())
	var cheap, good float64
	_, err := fmt.Sscan(both[0].Bandwidth+" "+both[1].Bandwidth, &cheap, &good)
	require.NoError(t, err)
	require.Greater(t, cheap, 8*mixed.Beside("cheap.m3u8"))
	require.InDelta(t, 128_000-24_000, good-cheap, 30_000)

	best := variants(mixed.WithBestSound())
	require.Len(t, best, 1)
	require.Equal(t, "good", best[0].Groups[0].ID)
}

func TestRungsThatCannotBeMixedAreRankedAllTheSame(t *testing.T) {
	t.Parallel()
	dir, p := pack(t, "")
	p.Manifest.Findings = nil
	require.Equal(t, map[int]int{0: 0, 1: 1, 2: 2}, mix.Ranks(p.Manifest, p.Manifest.Ladders()))

	listed := func(attributes ...string) map[int]int {
		top := "#EXTM3U\n"
		for rung, own := range attributes {
			top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=1%s\nr%d-.m3u8\n", own, rung)
		}
		write(t, dir, "index.m3u8", top)
		m := read(t, dir).Manifest
		m.Findings = nil
		return mix.Ranks(m, m.Ladders())
	}
	require.Equal(t, map[int]int{0: 0, 1: 1, 2: 2}, listed("", "", ""), "by their bytes")
	const avc, hevc = `,CODECS="avc1.640015,mp4a.40.2",RESOLUTION=`, `,CODECS="hvc1.1.6.L30.90,mp4a.40.2",RESOLUTION=`
	require.Equal(t, map[int]int{0: 0, 1: 0, 2: 1}, listed(avc+"256x144", hevc+"256x144", hevc+"64x36"), "another codec is no smaller picture")
	require.Equal(t, map[int]int{0: 0, 1: 1, 2: 2}, listed(avc+"256x144", avc+"128x72", hevc+"64x36"))
}
