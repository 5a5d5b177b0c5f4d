package ap

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
)

// The pause between two chunks: usually, which takes a full disk in under a day, and after damage
// was found, since it seldom comes alone.
const (
	scrubPause = time.Second
	hastyPause = 10 * time.Millisecond
)

// scrubBatch is how many chunks' names are held at once.
const scrubBatch = 1024

// scrub verifies every copy in turn, so that damage is repaired before a tablet meets it. It starts
// at random, or an access point that often restarts would check only its first chunks.
func (d *diskHealth) scrub(ctx context.Context) {
	var todo []chunk.ID
	for next, hasty := rand.Int(), 0; ; hasty-- {
		pause := scrubPause
		if hasty > 0 {
			pause = hastyPause
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		case <-d.scrubDue:
			if hasty <= 0 {
				todo, hasty = nil, 2*len(d.store.Copies())
			}
		}
		if len(todo) == 0 {
			all := d.store.Copies()
			next %= max(len(all), 1)
			todo = slices.Clone(all[next:min(next+scrubBatch, len(all))])
			next += len(todo)
		}
		if len(todo) > 0 {
			d.scrubOne(ctx, todo[0])
			todo = todo[1:]
		}
	}
}
