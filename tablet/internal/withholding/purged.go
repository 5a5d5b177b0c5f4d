package withholding

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// purgedViewsFile, in the spool, has their grants.
const purgedViewsFile = "ended"

// purgedViews keeps a view ended once the list has lost its purge. The list drops the oldest, and all of a cluster that
// the tablet leaves, while the view and its chunks may still be in the spool.
type purgedViews struct {
	spool *spool.Store
	list  *withhold.Holder
	// grants is never nil.
	grants atomic.Pointer[[]withheld.Grant]
}

func recallPurgedViews(s *spool.Store, list *withhold.Holder) *purgedViews {
	p := &purgedViews{spool: s, list: list}
	p.grants.Store(new(spool.RecallTwins[[]withheld.Grant](s, purgedViewsFile)))
	return p
}

func (p *purgedViews) has(g withheld.Grant) bool { return slices.Contains(*p.grants.Load(), g) }

// note takes the grants of all views, and saves those that are purged.
func (p *purgedViews) note(views []withheld.Grant) {
	purged := slices.DeleteFunc(slices.Clone(*p.grants.Load()), func(g withheld.Grant) bool {
		return !slices.ContainsFunc(views, func(v withheld.Grant) bool { return v.Title == g.Title && v.Given == g.Given })
	})
	for _, g := range views {
		if g.First != 0 && p.list.Ends(g) && !slices.Contains(purged, g) {
			purged = append(purged, g)
		}
	}
	if slices.Equal(purged, *p.grants.Swap(&purged)) {
		return
	}
	err := p.spool.Keep(purgedViewsFile, purged)
	if err != nil {
		slog.Warn("the views that were purged can't be saved, so only the list ends them after a restart", "error", err)
	}
}

// follow notes them after each change of the list, until ctx ends.
func (p *purgedViews) follow(ctx context.Context, views func() []withheld.Grant) {
	for {
		next, isLast := p.list.Changed(), ctx.Err() != nil
		p.note(views())
		if isLast {
			return
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}
