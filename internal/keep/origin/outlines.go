package origin

import (
	"context"
	"io"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// A node keeps the outlines of so many titles, since making one takes a film's start tens of milliseconds. Those
// of days-long titles are not kept, which bounds the memory.
const keptOutlines, largestKeptOutline = 2048, 128 << 10

// openOutline gives a manifest's outline, or the manifest if that is small.
func (m *manifestReader) openOutline(ctx context.Context, manifest title.Hash) (io.ReadSeekCloser, error) {
	outline, isKept := m.finder.outlines.Get(manifest)
	if isKept {
		return blob.InMemory(outline), nil
	}
	whole, err := blob.ReadAll(m.gates.read(ctx, m.titles, manifest))
	if err != nil {
		return nil, err
	}
	if len(whole) < title.OutlinedFrom {
		return blob.InMemory(whole), nil
	}
	outline, err = title.Outline(whole)
	if err != nil {
		return nil, err
	}
	if len(outline) <= largestKeptOutline {
		m.finder.outlines.Add(manifest, outline)
	}
	return blob.InMemory(outline), nil
}
