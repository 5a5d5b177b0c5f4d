package tablet

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// A view that begins over cellular has at first only its manifest's outline. Until the whole has come, it takes
// chunks from the origin alone, which also tells it each hash that it lacks. journal/quick-start.md has the gain.

// completeWithin bounds one try for the whole manifest. The stream's next step makes another.
const completeWithin = 30 * time.Second

// A completion has what an outline lacks, as far as that has come.
type completion struct {
	// described maps a chunk.ID to the title.Hash that the origin gave.
	described sync.Map
	whole     atomic.Pointer[edition]
}

// fullest gives the edition of the whole manifest if that has come, and otherwise e.
func (e *edition) fullest() *edition {
	if e.completion == nil {
		return e
	}
	return cmp.Or(e.completion.whole.Load(), e)
}

func (e *edition) isWhole() bool { return e.fullest().completion == nil }

// chunk gives a zero hash for a chunk whose hash has yet to come.
func (e *edition) chunk(track int, index int32) title.Chunk {
	c := e.fullest().Tracks[track].Chunks[index]
	if e.completion != nil && c.Hash == (title.Hash{}) {
		hash, _ := e.completion.described.Load(chunk.ID{Track: e.Tracks[track].ID, Index: index})
		c.Hash, _ = hash.(title.Hash)
	}
	return c
}

// learnHash asks the origin for the hash of a get's chunk, unless that is known.
func (g *get) learnHash(ctx context.Context) error {
	view := g.stream.view
	if view.edition.completion == nil || g.want.Hash != (title.Hash{}) {
		return nil
	}
	pass := view.edition.pass()
	described, err := view.tablet.origin.DescribeFor(ctx, g.Request.Chunk, pass)
	if err != nil {
		return view.tablet.renewer.unlessRenewable(pass, err)
	}
	g.want.Hash = described.Hash
	view.edition.completion.described.Store(g.Request.Chunk, described.Hash)
	return nil
}

// complete fetches the whole manifest, once that no longer keeps the stream's first chunk from the cellular link.
func (s *stream) complete() {
	t, outline := s.view.tablet, s.view.edition
	mayFetch := s.next > s.first || t.radio != nil || outline.isWhole()
	if !s.outlined || s.completing || !mayFetch {
		return
	}
	s.completing = true
	t.spawn(func() {
		err := outline.complete(t)
		if err != nil {
			slog.Debug("the whole manifest has not come", "title", outline.Name, "error", err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		s.completing = false
		for _, other := range slices.Clone(t.streams) {
			other.takeWhole()
		}
	})
}

func (e *edition) complete(t *Tablet) error {
	ctx, cancel := context.WithTimeout(t.life, completeWithin)
	defer cancel()
	whole, err := t.fetchEdition(ctx, wantedBlob{digest: e.digest}, e.pass())
	if err != nil {
		return err
	}
	e.completion.whole.Store(whole)
	return t.names.replaceOutline(whole)
}

// takeWhole lets a stream that began on an outline use what the tablet holds, and the access point in range.
func (s *stream) takeWhole() {
	if s.stopped || !s.outlined || !s.view.edition.isWhole() {
		return
	}
	s.outlined = false
	s.adoptHeld()
	s.look(s.looks())
	s.view.changed.raise()
	s.step()
}
