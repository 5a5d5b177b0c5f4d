package guide_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/guide"
)

func TestTabletsOfOneTitleShareItsDensity(t *testing.T) {
	c := newTown(t)
	c.Densities = new(guide.Densities)
	first := map[uint64]*uint8{}
	c.rides(6, func(ask *guide.Ask, _ *guide.Answer) {
		var answer guide.Answer
		afresh := *ask
		afresh.Kept = nil
		c.Answer(&afresh, &answer)
		require.Len(t, answer.Density, guide.Blocks(ask.Count))
		track := uint64(ask.Tracks[0])
		if first[track] == nil {
			first[track] = &answer.Density[0]
		}
		require.Same(t, first[track], &answer.Density[0])
	})
	require.Len(t, first, 6)
}
