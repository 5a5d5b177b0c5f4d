package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/serve"
)

func TestAChunkThatCellularNeverBringsIsRelayed(t *testing.T) {
	for name, fails := range map[string]bool{"silence": false, "errors": true} {
		f := road(nil)
		v, _ := joined(t, config, f, 1, nil)
		v.Playing(1, 6)
		relayed := false
		for now := 0.0; now < 40 && !relayed; now += 0.1 {
			for _, g := range step(v, now, f).Gets {
				switch {
				case g.Cellular && fails:
					v.Ended(now, g.ID, 0, fetch.Cut)
				case g.Cellular:
				case now > 10 && g.Request.Chunk.Index == 1:
					relayed = true
				default:
					v.Answered(now, g.ID, serve.NoBackhaul)
				}
			}
		}
		require.True(t, relayed, name)
	}
}
