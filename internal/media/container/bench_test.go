package container

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func benchChunk(b *testing.B) []byte {
	arguments := "-v error -f lavfi -i testsrc2=d=4,noise=alls=60:allf=t -f lavfi -i sine=d=4 -c:v libx264 -b:v 6M -f mpegts -"
	chunk, err := exec.CommandContext(b.Context(), "ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(b, err)
	b.SetBytes(int64(len(chunk)))
	return chunk
}

// BenchmarkReadPackets is all that a publisher does with a rung's MPEG-TS chunk, but for hashing it.
func BenchmarkReadPackets(b *testing.B) {
	chunk := benchChunk(b)
	for b.Loop() {
		_, err := Inspect(chunk, Init{})
		require.NoError(b, err)
		_, err = Describe(chunk, Init{})
		require.NoError(b, err)
		require.Len(b, Codecs(chunk, Init{}), 2)
	}
}

// BenchmarkReadEnds is what a tablet does with each MPEG-TS chunk of a ladder.
func BenchmarkReadEnds(b *testing.B) {
	chunk := benchChunk(b)
	for b.Loop() {
		ReadEnds(chunk)
	}
}

// BenchmarkSplice is what it adds at a change of rung.
func BenchmarkSplice(b *testing.B) {
	chunk := benchChunk(b)
	for b.Loop() {
		Splice(chunk, Ends{First: Counters{0: 5, 256: 5, 257: 5}})
	}
}
