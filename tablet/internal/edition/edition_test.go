package edition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

func TestALastResortIsNoVariantAndSpeaksItsSoundsLanguage(t *testing.T) {
	p, err := publish.SyntheticLadder("film", 0, 3, []int{50, 40, 30, 20, 10}, 4)
	require.NoError(t, err)
	m := p.Manifest
	m.Findings, m.Tracks[3].LastResortOf, m.Tracks[4].LastResortOf = nil, new(0), new(2)
	m.File(m.Entry).Parts = []title.Part{{Inline: []byte(`#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="English",URI="1/index.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="French",URI="2/index.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=100,AUDIO="sound"
index.m3u8
`)}}
	encoded, err := m.Encode()
	require.NoError(t, err)
	e, err := decode(encoded)
	require.NoError(t, err)
	require.Equal(t, []int{0, 3}, e.MainLadder())
	require.False(t, e.HasVariants())
	require.True(t, e.Viewed[&e.Tracks[3]])
	require.Equal(t, "French", e.Dubs.ByPlaylist[e.Tracks[4].Playlist])
}
