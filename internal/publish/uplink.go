package publish

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// An uplink sends titles one after another, and begins the next while the last batches of one are under way.
// Titles that shared the link would end together, and leave it idle while the next were read.
type uplink struct {
	// turn is held by the title whose batches are being begun.
	turn    *semaphore.Weighted
	batches *window
	// allBegun is called when a title's last batch is under way.
	allBegun func()
}

func newUplink(mostBatches int) *uplink {
	return &uplink{turn: semaphore.NewWeighted(1), batches: newWindow(min(uploadsAtOnce, mostBatches), mostBatches), allBegun: func() {}}
}

// telling gives the same link, for one title.
func (u *uplink) telling(allBegun func()) *uplink {
	return &uplink{turn: u.turn, batches: u.batches, allBegun: allBegun}
}

// each calls send for each batch, until one fails.
func (u *uplink) each(ctx context.Context, batches [][]place, send func(context.Context, []place) error) error {
	if len(batches) == 0 {
		return ctx.Err()
	}
	err := u.turn.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, batch := range batches {
		end, err := u.batches.begin(groupCtx)
		if err != nil {
			break
		}
		group.Go(func() error {
			defer end()
			return send(groupCtx, batch)
		})
	}
	u.turn.Release(1)
	u.allBegun()
	return cmp.Or(group.Wait(), ctx.Err())
}
