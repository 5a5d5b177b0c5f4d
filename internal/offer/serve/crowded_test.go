package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
)

func TestACrowdGetsTheMemoryOfRelays(t *testing.T) {
	r := newRig(links)
	for index := range int32(5) {
		r.SetCrowded(index > 0)
		r.ask(1, request(index, 10, 1), false)
		r.run(4)
	}
	require.Equal(t, []chunk.ID{id(0)}, r.evicted)
	require.EqualValues(t, 4*size, r.SpareBytes())
}
