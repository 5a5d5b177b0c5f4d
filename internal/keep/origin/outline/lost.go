package outline

import (
	"context"
	"errors"
	"time"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// It takes every node's word to call a manifest lost. That verdict stands until the manifest has been read, so a
// node that then goes away leaves no doubt.

const (
	// lostMark is saved in place of such a manifest's outline.
	lostMark = "lost"
	// lostWait bounds a look for one, since a node may be silent.
	lostWait = time.Second
)

// Forget drops the outline of a manifest that is lost, and reports whether it may have given that out. It keeps the
// tracks, which may be all that still says which chunks are the title's.
func (c *Cache) Forget(ctx context.Context, manifest title.Hash, tracks []chunk.TrackID) bool {
	c.lost.Store(manifest, tracks)
	c.verdicts.Store(manifest, true)
	if !c.isMarkedLost(ctx, manifest) {
		c.folder.remove(ctx, manifest.String()) // A full disk takes no mark.
		c.folder.save(ctx, manifest.String(), []byte(lostMark))
	}
	_, wasInMemory := c.outlines.LoadAndDelete(manifest)
	return wasInMemory
}

// Found follows a read of a manifest that has succeeded.
func (c *Cache) Found(ctx context.Context, manifest title.Hash) {
	_, wasLost := c.verdicts.LoadAndDelete(manifest)
	if wasLost {
		c.folder.remove(ctx, manifest.String())
	}
}

func (c *Cache) isMarkedLost(ctx context.Context, manifest title.Hash) bool {
	return string(c.folder.load(ctx, manifest.String())) == lostMark
}

func (c *Cache) readManifest(ctx context.Context, manifest title.Hash) ([]byte, error) {
	_, isLost := c.verdicts.Load(manifest)
	if isLost {
		brief, cancel := context.WithTimeout(ctx, lostWait)
		defer cancel()
		ctx = brief
	}
	isLost = isLost || c.isMarkedLost(ctx, manifest)
	encoded, err := c.read(ctx, manifest)
	if isLost && err != nil && !blob.Lost(err) && !errors.Is(err, context.Canceled) {
		return nil, blob.ErrNotFound
	}
	return encoded, err
}
