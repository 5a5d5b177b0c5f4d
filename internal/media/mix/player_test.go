package mix_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

// menu makes up a title from lines such as "a 720 av1 30 en": a ladder's letter, and a rung's height, codec, bytes and sound.
func menu(rungs ...string) *mix.Title {
	codecs := map[string]string{"h264": "avc1.640028", "hevc": "hvc1.1.6.L120.90", "av1": "av01.0.08M.08", "hvc": "hvc1.1.4.L63.B01"}
	m, leads := &title.Manifest{Entry: "top.m3u8"}, map[string]int{}
	add := func(name, text string) {
		m.Files = append(m.Files, title.File{Path: name, Parts: []title.Part{{Inline: []byte("#EXTM3U\n" + text)}}})
	}
	var top string
	for _, sound := range []string{"en", "pt"} {
		top += fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,NAME=%[1]q,LANGUAGE=%[1]q,URI=\"%[1]s.m3u8\"\n", sound)
	}
	for i, line := range rungs {
		var ladder, codec, sound string
		var height, size int32
		_, _ = fmt.Sscan(line+" en", &ladder, &height, &codec, &size, &sound)
		name := fmt.Sprintf("%02d-%s-%d.m3u8", i, codec, height)
		top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,CODECS=\"%s,mp4a.40.2\",AUDIO=%q\n%s\n", size, height*16/9, height, codecs[codec], sound, name)
		add(name, "#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n")
		if _, known := leads[ladder]; !known {
			leads[ladder] = i
		}
		m.Tracks = append(m.Tracks, title.Track{Playlist: name, Chunks: []title.Chunk{{Size: size, Micros: 4e6}}})
		m.Findings = append(m.Findings, title.Finding{Track: i, Lead: leads[ladder]})
	}
	add(m.Entry, top)
	return mix.New(m, m.Ladders())
}

func named(playlist []byte) string {
	return strings.Join(regexp.MustCompile(`\w+-\d+\b`).FindAllString(regexp.MustCompile(`(?m)^(#.*|\d+-)`).ReplaceAllString(string(playlist), ""), -1), " ")
}

func TestAPlayerIsShownTheThriftiestLadderThatServesIt(t *testing.T) {
	const h264, hevc, av1 = "a 1080 h264 80,a 720 h264 40,a 360 h264 10,", "b 1080 hevc 56,b 720 hevc 24,b 360 hevc 7,", "c 1080 av1 48,c 720 av1 26,c 360 av1 6"
	for _, c := range []struct{ rungs, screen, codecs, want string }{
		{h264 + hevc + av1, "", "", "h264-1080 hevc-1080 av1-1080"},
		{h264 + hevc + av1, "", "h264,hevc,av1", "av1-1080"},
		{h264 + hevc + av1, "1280x720", "h264,hevc,av1", "hevc-720"},
		{h264 + hevc + av1, "", "h264,av1-10", "h264-1080"},
		{h264 + "b 1080 hvc 56,b 360 hvc 7", "", "h264,hevc", "h264-1080"},
		{h264 + "b 1080 hvc 56,b 360 hvc 7", "", "hevc", "hvc-1080"},
		{hevc + av1, "", "h264", "hevc-1080 av1-1080"},
		{h264 + "c 720 av1 26,c 360 av1 6", "", "h264,av1", "h264-1080"},
		{h264 + "c 720 av1 26,c 360 av1 6", "1280x800", "h264,av1", "av1-720"},
		{h264 + "c 1080 av1 48", "", "h264,av1", "h264-1080"},
		{h264 + "c 1080 av1 48 pt,c 360 av1 6 pt", "", "h264,av1", "h264-1080 av1-1080"},
		{"a 1080 h264 80 pt,a 720 h264 40", "1280x720", "", "h264-720 h264-720"},
		{"a 1080 h264 80,b 720 h264 40,c 360 h264 10", "1280x720", "", "h264-720 h264-360"},
		{"a 1080 h264 80 pt,b 720 h264 40,c 360 h264 10", "640x360", "", "h264-1080 h264-360"},
	} {
		player, err := display.ParsePlayer(c.screen, c.codecs)
		require.NoError(t, err)
		shown := menu(strings.Split(c.rungs, ",")...).On(player.Screen).For(player)
		require.Equal(t, c.want, named(shown.Top(func(int) string { return "" })), c)
		require.Equal(t, strings.Contains(c.rungs, "b 720 h264"), shown.HasChoice(), c)
	}
}

// twoCodecs lists H.264 and a larger HEVC, each with further attributes. The group "both" has a dub that "own" lacks.
func twoCodecs(h264, hevc string) *mix.Title {
	const sound = `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="%s",NAME="%s in %[1]s",LANGUAGE="%[2]s",URI="%[2]s-%[1]s.m3u8"` + "\n"
	const media = "#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"
	m := &title.Manifest{Entry: "top.m3u8"}
	for i, name := range []string{"0-hevc-720.m3u8", "1-h264-360.m3u8"} {
		m.Files = append(m.Files, title.File{Path: name, Parts: []title.Part{{Inline: []byte("#EXTM3U\n" + media)}}})
		m.Tracks = append(m.Tracks, title.Track{Playlist: name, Chunks: []title.Chunk{{Size: 90 >> i, Micros: 4e6}}})
		m.Findings = append(m.Findings, title.Finding{Track: i, Lead: i, Languages: "none"})
	}
	top := "#EXTM3U\n" + fmt.Sprintf(sound, "both", "en") + fmt.Sprintf(sound, "both", "pt") + fmt.Sprintf(sound, "own", "en") +
		`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="English",NAME="English",URI="a.m3u8"` + "\n" + `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="Dub",NAME="Dub",URI="b.m3u8"` + "\n" +
		`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="told",NAME="en",LANGUAGE="en",CHARACTERISTICS="public.accessibility.describes-video",URI="c.m3u8"` + "\n" +
		`#EXT-X-STREAM-INF:BANDWIDTH=6,RESOLUTION=640x360,CODECS="avc1.42c01e,mp4a.40.2",` + h264 + "\n1-h264-360.m3u8\n" +
		`#EXT-X-STREAM-INF:BANDWIDTH=9,RESOLUTION=1280x720,CODECS="hvc1.1.6.L93.90,mp4a.40.2",` + hevc + "\n0-hevc-720.m3u8\n"
	m.Files = append(m.Files, title.File{Path: m.Entry, Parts: []title.Part{{Inline: []byte(top)}}})
	return mix.New(m, m.Ladders())
}

func TestAPlayerThatKeepsToOneVariantHasItsCodecAndEveryLanguage(t *testing.T) {
	const both, own = `AUDIO="both"`, `AUDIO="own"`
	for _, c := range []struct{ h264, hevc, codecs, want string }{
		{both, both, "", "hevc-720"},
		{both, both, "h264", "h264-360"},
		{both, both + ",VIDEO-RANGE=SDR", "h264", "h264-360"},
		{both, both + ",VIDEO-RANGE=HLG", "h264", "h264-360"},
		{both, own, "h264", "h264-360"},
		{own, both, "h264", "h264-360 hevc-720"},
		{both, own, "", "h264-360 hevc-720"},
		{own, both, "", "hevc-720"},
		{`AUDIO="English"`, `AUDIO="Dub"`, "h264", "h264-360 hevc-720"},
		{`AUDIO="told"`, own, "h264", "h264-360 hevc-720"},
	} {
		player, err := display.ParsePlayer("", c.codecs)
		require.NoError(t, err)
		shown := twoCodecs(c.h264, c.hevc).For(player).LargestOfEachLanguage()
		assert.Equal(t, c.want, named(shown.Top(func(int) string { return "" })), c)
	}
}

func TestAScreenGetsNoRungThatIsTooLarge(t *testing.T) {
	mixed := menu("a 1080 h264 80", "a 720 h264 40", "a 720 h264 30", "a 360 h264 10", "b 1080 av1 48")
	require.Equal(t, []int{0, 1, 2, 3}, mixed.On(display.Size{}).Variants[0].Tracks())
	require.Equal(t, []int{1, 2, 3}, mixed.On(display.SizeOf("800x1280")).Variants[0].Tracks())
	require.Equal(t, "h264-720 h264-720 h264-360 av1-1080", named(mixed.PublishedFor(display.SizeOf("800x1280"))))
}
