package tablet

import (
	"context"
	"log/slog"
	"slices"
)

// learnHash asks the origin for the hash of a get's chunk, unless that is known.
func (g *get) learnHash(ctx context.Context) error {
	view := g.loader.view
	if !view.edition.LacksHash(g.want) {
		return nil
	}
	pass := view.edition.Pass()
	described, err := view.engine.links.Origin.DescribeFor(ctx, g.Request.Chunk, pass)
	if err != nil {
		return view.engine.catalog.UnlessRenewable(pass, err)
	}
	g.want.Hash = described.Hash
	view.edition.Describe(g.Request.Chunk, described.Hash)
	return nil
}

// complete fetches the whole manifest, once that no longer keeps the loader's first chunk from the cellular link.
func (s *loader) complete() {
	eng, outline := s.view.engine, s.view.edition
	mayFetch := s.next > s.first || eng.radio != nil || outline.IsWhole()
	if !s.outlined || s.completing || !mayFetch {
		return
	}
	s.completing = true
	eng.spawn(func() {
		err := eng.catalog.Complete(outline)
		if err != nil {
			slog.Debug("the whole manifest has not come", "title", outline.Name, "error", err)
		}
		eng.mu.Lock()
		defer eng.mu.Unlock()
		s.completing = false
		for _, other := range slices.Clone(eng.loaders) {
			other.takeWhole()
		}
	})
}

// takeWhole lets a loader that began on an outline use what the tablet holds, and the access point in range.
func (s *loader) takeWhole() {
	if s.stopped || !s.outlined || !s.view.edition.IsWhole() {
		return
	}
	s.outlined = false
	s.adoptHeld()
	s.look(s.looks())
	s.view.changed.raise()
	s.step()
}
