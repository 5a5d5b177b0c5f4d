package container

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkReadPackets is all that a publisher does with a rung's MPEG-TS chunk, but for hashing it.
func BenchmarkReadPackets(b *testing.B) {
	arguments := "-v error -f lavfi -i testsrc2=d=4,noise=alls=60:allf=t -f lavfi -i sine=d=4 -c:v libx264 -b:v 6M -f mpegts -"
	chunk, err := exec.CommandContext(b.Context(), "ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(b, err)
	b.SetBytes(int64(len(chunk)))
	for b.Loop() {
		_, err := Inspect(chunk, Init{})
		require.NoError(b, err)
		_, err = Describe(chunk, Init{})
		require.NoError(b, err)
		require.Len(b, Codecs(chunk, Init{}), 2)
	}
}
