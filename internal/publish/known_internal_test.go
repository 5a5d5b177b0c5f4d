package publish

import (
	"testing"

	"github.com/stretchr/testify/require"

	issue "velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueAHoleWithinALosslessFramePassesInAPackage(t *testing.T) {
	t.Parallel()
	f := packaged(t, "-f lavfi -i anoisesrc=d=7:seed=1 -c:a flac -strict -2 -hls_time 4 -hls_playlist_type vod -hls_segment_type fmp4 index.m3u8")
	require.NoError(t, readIndex(t, f))
	issue.Bug(t, readIndex(t, f.withHole("index1.m4s", 512)) != nil, "512 zeros within a frame of FLAC were taken")
}
