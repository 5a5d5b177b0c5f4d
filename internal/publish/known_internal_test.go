package publish

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	knownissue "velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueAHoleThatEndsWithItsFramePasses(t *testing.T) {
	t.Parallel()
	f := packaged(t, noisyPicture+"-c:v libx264 -preset ultrafast -qp 10 -g 8 -hls_time 4 -hls_playlist_type vod -hls_segment_type fmp4 index.m3u8")
	require.NoError(t, readIndex(t, f))
	segment := []byte(f["index1.m4s"])
	frame := segment[strings.Index(f["index1.m4s"], "mdat")+len("mdat"):]
	end := 4 + binary.BigEndian.Uint32(frame)
	clear(frame[end-1024 : end])
	knownissue.Bug(t, readIndex(t, f.with(files{"index1.m4s": string(segment)})) != nil, "it is published with a garbled key frame")
}
