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

// In the spool, purgedViewsFile has their grants, and outlastedFile what all the other views have outlasted.
const purgedViewsFile, outlastedFile = "ended", "outlasted"

// purgedViews keeps a view ended once the list has lost its purge. The list drops the oldest, and all of a cluster that
// the tablet leaves, while the view and its chunks may still be in the spool.
type purgedViews struct {
	spool *spool.Store
	list  *withhold.Holder
	// Neither is ever nil. outlasted has the last list of each era by which all views have been judged.
	grants    atomic.Pointer[[]withheld.Grant]
	outlasted atomic.Pointer[[]withheld.Version]
	// isSaved is set while the spool has the grants.
	isSaved bool
}

func recallPurgedViews(s *spool.Store, list *withhold.Holder) *purgedViews {
	p := &purgedViews{spool: s, list: list, isSaved: true}
	p.grants.Store(new(spool.RecallTwins[[]withheld.Grant](s, purgedViewsFile)))
	p.outlasted.Store(new(spool.RecallTwins[[]withheld.Version](s, outlastedFile)))
	return p
}

// ends reports whether a purge has ended a view.
func (p *purgedViews) ends(g withheld.Grant) bool {
	return p.list.EndsAfter(g, *p.outlasted.Load()) || slices.Contains(*p.grants.Load(), g)
}

// note takes the grants of all views, and saves those that are purged.
func (p *purgedViews) note(views []withheld.Grant) {
	purged := slices.DeleteFunc(slices.Clone(*p.grants.Load()), func(g withheld.Grant) bool {
		return !slices.ContainsFunc(views, func(v withheld.Grant) bool { return v.Title == g.Title && v.Given == g.Given })
	})
	for _, g := range views {
		if g.First != 0 && p.ends(g) && !slices.Contains(purged, g) {
			purged = append(purged, g)
		}
	}
	if slices.Equal(purged, *p.grants.Swap(&purged)) && p.isSaved {
		return
	}
	err := p.spool.Keep(purgedViewsFile, purged)
	if p.isSaved = err == nil; !p.isSaved {
		slog.Warn("the views that were purged can't be saved, so only the list ends them after a restart", "error", err)
	}
}

// noteOutlasted follows note. Only a view from before a restore needs it, so it mostly writes nothing.
func (p *purgedViews) noteOutlasted(judge withheld.Version, views []withheld.Grant) {
	before := *p.outlasted.Load()
	isNeeded := slices.ContainsFunc(views, func(g withheld.Grant) bool { return g.Given.Era < judge.Era })
	isJudged := p.isSaved && !slices.ContainsFunc(views, func(g withheld.Grant) bool { return g.First == 0 })
	if !isNeeded || !isJudged || slices.Contains(before, judge) {
		return
	}
	after := append(slices.DeleteFunc(slices.Clone(before), func(v withheld.Version) bool { return v.Era == judge.Era }), judge)
	p.outlasted.Store(&after)
	_ = p.spool.Keep(outlastedFile, after) // The horizon then decides.
}

// follow notes them after each change of the list, until ctx ends.
func (p *purgedViews) follow(ctx context.Context, views func() []withheld.Grant) {
	for {
		next, isLast := p.list.Changed(), ctx.Err() != nil
		judge := p.list.Version()
		grants := views()
		p.note(grants)
		p.noteOutlasted(judge, grants)
		if isLast {
			return
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}
