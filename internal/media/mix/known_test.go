package mix_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

// GStreamer's hlsdemux asks for the first chunk with the init section's range, unless the chunk has its own.
func TestKnownIssueAMixedPlaylistKeepsItsInitSectionsRange(t *testing.T) {
	_, p := pack(t, "-hls_segment_type fmp4 -hls_flags single_file")
	playlist := string(mixOf(p).Variants[0].Playlist(func(int32) string { return "mixed" }))
	require.Contains(t, playlist, "#EXT-X-MAP")
	require.NotContains(t, playlist, "#EXT-X-BYTERANGE")
	known.Bug(t, !strings.Contains(playlist, "BYTERANGE="), "the init section has a range, and the chunks have none")
}
