package mix_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/mix"
)

// GStreamer's hlsdemux asks for the first chunk with the init section's range, unless the chunk has its own.
func TestAMixedPlaylistHasNoRanges(t *testing.T) {
	_, p := pack(t, "-hls_segment_type fmp4 -hls_flags single_file")
	variant := mixOf(p).Variants[0]
	playlist := string(variant.Playlist(func(int32) string { return "mixed" }))
	require.NotContains(t, playlist, "BYTERANGE")
	require.Contains(t, playlist, "?mixed"+mix.InitSuffix)
	section, err := container.ReadInit(variant.Init(0))
	require.NoError(t, err)
	require.Equal(t, container.MP4, section.Format)
}
