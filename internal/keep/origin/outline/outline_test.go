package outline

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

func TestEachTrackNamesTheLargestOfItsLadder(t *testing.T) {
	p, err := publish.SyntheticLadder("film", 0, 3, []int{10, 40, 20}, 4)
	require.NoError(t, err)
	m := p.Manifest
	m.Tracks = append(m.Tracks, title.Track{Playlist: "sound.m3u8", Chunks: slices.Clone(m.Tracks[0].Chunks)})
	var largest []int
	for _, shape := range Of(m).Tracks {
		largest = append(largest, shape.Largest)
	}
	require.Equal(t, []int{1, 1, 1, 3}, largest)

	m.Findings[2].Lead = m.Findings[2].Track
	require.Equal(t, 0, Of(m).Tracks[0].Largest, "a tablet doesn't mix it, so it is planned by itself")
}

func TestRungsInTwoLanguagesThatWereFoundToBeALadderArePlannedApart(t *testing.T) {
	p, err := publish.SyntheticLadder("film", 0, 3, []int{40, 20}, 4)
	require.NoError(t, err)
	m := p.Manifest
	top := "#EXTM3U\n"
	for i, language := range []string{"en", "pt"} {
		top += fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,LANGUAGE=%[1]q,NAME=\"Sound\"\n", language)
		top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=%q\n%s\n", language, m.Tracks[i].Playlist)
	}
	m.File(m.Entry).Parts[0].Inline = []byte(top)
	require.Len(t, m.Ladders(), 1)
	require.Equal(t, 1, Of(m).Tracks[1].Largest)
}

// BenchmarkShapesOfALadder is what a node does once for each title.
func BenchmarkShapesOfALadder(b *testing.B) {
	p, err := publish.SyntheticLadder("film", 0, 1111, []int{80, 40, 20, 10}, 4)
	require.NoError(b, err)
	for b.Loop() {
		Of(p.Manifest)
	}
}
