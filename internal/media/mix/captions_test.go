package mix_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATitleIsSaidToHaveNoCaptionsOnlyIfNoPictureHasAny(t *testing.T) {
	t.Parallel()
	const none = "CLOSED-CAPTIONS=NONE"
	top := func(dir string) string { return string(mixOf(read(t, dir)).Top(strconv.Itoa)) }
	require.NotContains(t, top(pair(t, "", "")), none, "MPEG-TS is not searched")

	// With timing messages, each picture has an SEI unit: its length, its type, and then the message's.
	dir := pair(t, fragments+" -x264-params pic-struct=1", "")
	require.Contains(t, top(dir), "BANDWIDTH=2,"+none+"\n")
	const timing, registered = "\x00\x00\x00\x05\x06\x01", "\x00\x00\x00\x05\x06\x04"
	chunk, err := os.ReadFile(filepath.Join(dir, "r1-2.m4s"))
	require.NoError(t, err)
	require.Greater(t, bytes.Count(chunk, []byte(timing)), 1)
	copy(chunk[bytes.LastIndex(chunk, []byte(timing)):], registered)
	write(t, dir, "r1-2.m4s", string(chunk))
	require.NotContains(t, top(dir), none, "the last picture of the smaller rung may have some")

	dir = pair(t, fragments, "")
	edit(t, dir, "index.m3u8", "BANDWIDTH=2", "BANDWIDTH=2,"+none)
	require.Equal(t, 1, strings.Count(top(dir), none))
}
