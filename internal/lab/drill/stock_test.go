package drill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/drill"
)

func TestTabletsPlayFromTheirStocks(t *testing.T) {
	t.Parallel()
	result, rows := playLadder(t, func(o *drill.Options) { o.City.TabletGB = 760 * float64(o.City.ChunkBytes) / 1e9 })
	requireKept(t, result)
	require.Greater(t, rows["kept"]["0"], result.PlayedChunks/5)
	require.Positive(t, rows["carries"]["0"])
}
