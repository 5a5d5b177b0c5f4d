package catalogue

import (
	"context"
	"strings"
)

// A publish counts copies, and commits some time later. In between, a disk that it counted may be replaced or lose
// a pack. The catalogue does not name the copies yet, so that node would lack nothing and call itself healed, and the
// operator would replace the next. So a node first voids the counts that are under way, by a record that breaks
// every Fence. A publish then either commits before that, and is among what the node must hold, or counts again.

// diskSuffix ends the name of such a record. It lies among the sweepers', where an earlier release's fence covers it too.
const diskSuffix = "/disk"

func voidsCounts(record string) bool { return strings.HasSuffix(record, diskSuffix) }

// VoidCounts returns once no publish can commit on an earlier count of a node's copies, and the mirror has all that did.
func (c *Shelves) VoidCounts(ctx context.Context, shelf Shelf, node string) error {
	err := c.mirror.Update(ctx, func() error {
		return c.mirror.write(ctx, nil, c.sweepers.put(string(shelf)+"/"+node+diskSuffix, sweeper{}))
	})
	if err != nil {
		return err
	}
	return c.mirror.Sync(ctx)
}
