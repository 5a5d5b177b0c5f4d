package container

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A track's last segment may be that short.
func TestOneWholeAudioFrameIsPackedAudio(t *testing.T) {
	frame := []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x5f, 0xfc, 1, 2, 3} // 10 bytes, at 48 kHz
	require.Equal(t, PackedAudio, Sniff(frame))
	require.Equal(t, Unknown, Sniff(frame[:9]))
	require.Equal(t, Unknown, Sniff(append(frame, 4)))
}
