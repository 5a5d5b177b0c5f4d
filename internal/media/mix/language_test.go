package mix_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

func TestRungsInDifferentLanguagesAreNeverMixed(t *testing.T) {
	const top = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="large",LANGUAGE="en",NAME="Sound"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="small",%s
#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO="large"
r0-.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="small"
r1-.m3u8
`
	const same = `LANGUAGE="en",NAME="Sound"`
	for name, c := range map[string]struct {
		both, small, declared string
		ladders               int
	}{
		"one language":           {fragments, "", same, 1},
		"by its init section":    {fragments, "-metadata:s:a:0 language=por", same, 2},
		"by its group, fMP4":     {fragments, "", `LANGUAGE="pt",NAME="Sound"`, 2},
		"by its group, MPEG-TS":  {"", "", `LANGUAGE="pt",NAME="Sound"`, 2},
		"a commentary's by name": {"", "", `LANGUAGE="en",NAME="Commentary"`, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := pair(t, c.both, c.small)
			write(t, dir, "index.m3u8", fmt.Sprintf(top, c.declared))
			m := read(t, dir).Manifest
			require.Len(t, m.Ladders(), c.ladders)
			obstacles := m.Findings[0].Obstacle + m.Findings[1].Obstacle
			require.Equal(t, strings.Contains(c.declared, "Commentary"), strings.Contains(obstacles, "NAME"), obstacles)
			require.Len(t, mix.New(m, m.Ladders()).LargestOfEachLanguage().Variants, c.ladders)
			publish.DeclareLadder(m)
			require.Len(t, mix.Ladders(m), c.ladders, "with findings that took them for one")
		})
	}
}

func TestMpvIsShownEachLanguageThatOnlyTheChunksName(t *testing.T) {
	for name, c := range map[string]struct {
		both, small string
		shown       int
	}{
		"two languages":              {"", "-metadata:s:a:0 language=por", 2},
		"and other chunk times":      {"-metadata:s:a:0 language=eng", "-metadata:s:a:0 language=por -hls_time 2", 2},
		"one language":               {"-metadata:s:a:0 language=eng", "-hls_time 2", 1},
		"none":                       {"", "-hls_time 2", 1},
		"none, which one calls that": {"", "-metadata:s:a:0 language=und -hls_time 2", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := read(t, pair(t, c.both, c.small)).Manifest
			require.Len(t, m.Ladders(), 2)
			require.Len(t, mix.New(m, m.Ladders()).LargestOfEachLanguage().Variants, c.shown)
			for i, f := range m.Findings {
				m.Findings[i] = title.Finding{Track: f.Track, Lead: f.Lead, Obstacle: f.Obstacle}
			}
			require.Len(t, mix.New(m, m.Ladders()).LargestOfEachLanguage().Variants, 2, "with an earlier release's findings")
		})
	}
}
