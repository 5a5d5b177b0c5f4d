package origin_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// BenchmarkAViewersRequests has a chunk so small that the checks count for more than its bytes.
func BenchmarkAViewersRequests(b *testing.B) {
	c := origintest.Start(b, 3, nil)
	draft, objects := origintest.Draft("film", 1, 1, 1000)
	manifest, err := c.Operator.Manifest(b.Context(), c.Publish(draft, objects).Manifest)
	require.NoError(b, err)
	c.AwaitHealed()
	tablet := c.Client(c.Authority.Bundle)
	b.Run("lookup", func(b *testing.B) {
		for b.Loop() {
			_, err := tablet.Lookup(b.Context(), "film", "nonce")
			require.NoError(b, err)
		}
	})
	b.Run("chunk", func(b *testing.B) {
		for b.Loop() {
			body, err := tablet.OpenChunk(b.Context(), chunkOf(objects[0]), 0, originapi.Grounds{Track: manifest.Tracks[0].ID})
			require.NoError(b, err)
			_, err = io.Copy(io.Discard, body)
			require.NoError(b, err)
			require.NoError(b, body.Close())
		}
	})
}
