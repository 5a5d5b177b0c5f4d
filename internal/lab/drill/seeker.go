package drill

import (
	"context"
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/tablet"
)

// chunksBetweenSeeks is how much a seeker plays at each place.
const chunksBetweenSeeks = 4

// seek is a passenger who keeps jumping about in titles, which no scenario's views do. Only the
// waits are recorded, and only in the window.
func (d *Drill) seek(ctx context.Context, t *tablet.Tablet, rng *rand.Rand) {
	city := d.options.City
	for d.sleepUntil(ctx, max(d.now(), city.ScoreFromS)+rng.Float64()*city.ChunkS) {
		title := city.Titles[pick(rng, d.options.Live.Views).Title]
		view, err := t.Open(ctx, tablet.Start{Title: title.Name, Ladder: true})
		if err != nil {
			continue
		}
		for jumps, index := 0, int32(0); jumps < 5 && ctx.Err() == nil; jumps, index = jumps+1, rng.Int32N(title.Chunks) {
			asked := time.Now()
			_, ok := persist(ctx, "seeker", func() ([]byte, error) { return view.Chunk(ctx, index) })
			// A wait that the end of the run cuts short counts only if it is already long.
			if waited := time.Since(asked).Seconds(); jumps > 0 && (ok || waited > city.ChunkS) {
				d.trace.Add(trace.Entry{Seek: &trace.Wait{Seconds: waited}})
			}
			for i := index + 1; i < min(index+chunksBetweenSeeks, title.Chunks) && pause.For(ctx, duration(city.ChunkS)); i++ {
				persist(ctx, "seeker", func() ([]byte, error) { return view.Chunk(ctx, i) })
			}
		}
		view.Close()
	}
}
