package ap

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/chunk"
)

// The pause between two chunks: usually, which takes a full disk in under a day, and after damage
// was found, since it seldom comes alone.
const (
	scrubPause = time.Second
	hastyPause = 10 * time.Millisecond
)

// scrub verifies every copy in turn, so that damage is repaired before a tablet meets it.
func (d *Daemon) scrub(ctx context.Context) {
	var todo []chunk.ID
	for hasty := 0; ; hasty-- {
		if len(todo) == 0 {
			// A random start keeps an access point that often restarts from checking only its first chunks.
			todo = d.store.Copies()
			at := rand.IntN(len(todo) + 1)
			todo = slices.Concat(todo[at:], todo[:at])
		}
		pause := scrubPause
		if hasty > 0 && len(todo) > 0 {
			pause = hastyPause
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		case <-d.scrubDue:
			if hasty <= 0 {
				todo, hasty = nil, len(d.store.Copies())+1
			}
		}
		if len(todo) > 0 {
			if reader, err := d.open(todo[0]); err == nil {
				reader.Close()
			}
			todo = todo[1:]
		}
	}
}
