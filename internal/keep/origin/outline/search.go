package outline

import (
	"context"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// A Search looks for many chunks in many manifests.
type Search struct {
	cache  *Cache
	marks  [1 << 16]bool
	wanted map[title.Hash]bool
	// Found has each chunk once.
	Found []title.Hash
}

// Search begins one.
func (c *Cache) Search(hashes []title.Hash) *Search {
	s := &Search{cache: c, wanted: map[title.Hash]bool{}}
	for _, hash := range hashes {
		s.marks[markOf(hash)], s.wanted[hash] = true, true
	}
	return s
}

// In adds to Found what a manifest names.
func (s *Search) In(ctx context.Context, manifest title.Hash) error {
	o, err := s.cache.Outline(ctx, manifest)
	if err != nil {
		return err
	}
	for i, marks := range o.Marks {
		if len(s.wanted) == 0 || !slices.ContainsFunc(marks, func(mark uint16) bool { return s.marks[mark] }) {
			continue
		}
		track, err := s.cache.Track(ctx, manifest, o.Tracks[i].ID)
		if err != nil {
			return err
		}
		for _, c := range track.Chunks {
			if s.marks[markOf(c.Hash)] && s.wanted[c.Hash] {
				s.Found = append(s.Found, c.Hash)
				delete(s.wanted, c.Hash)
			}
		}
	}
	return nil
}
