package cut

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/hls"
)

func TestACommentaryAndADescriptionAreMarkedAsSuch(t *testing.T) {
	var p packer
	p.sounds = make([]stream, 3)
	p.sounds[1].Disposition.Commentary, p.sounds[2].Disposition.Described = 1, 1
	tags := p.soundTags()
	require.NotContains(t, tags[0], "CHARACTERISTICS")
	require.Contains(t, tags[1], hls.Commentary)
	require.Contains(t, tags[2], hls.Described)
}
