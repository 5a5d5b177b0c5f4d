package packed

import (
	"context"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/index"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// learnLost enters the tracks of a manifest that is lost, as far as any node has saved them. Their packs may be whole.
func (l *locator) learnLost(ctx context.Context, c *catalogue.Catalogue, x *index.Index, manifest title.Hash) error {
	version, _ := c.Library.VersionOf(manifest) // One that has been purged has no tracks.
	for _, id := range version.Tracks {
		track, err := l.trackOfLost(ctx, manifest, id)
		if err == nil {
			err = enter(x, track)
		}
		if err != nil && !blob.Lost(err) {
			return err
		}
	}
	return ctx.Err()
}

// trackOfLost asks the other nodes only once, since requests wait for it. The maintainer goes on asking.
func (l *locator) trackOfLost(ctx context.Context, manifest title.Hash, id chunk.TrackID) (*title.Track, error) {
	track, err := l.outlines.Track(ctx, manifest, id)
	_, wasSought := l.sought.Load(id)
	if !blob.Lost(err) || wasSought {
		return track, err
	}
	if l.CopyTrack(ctx, id) {
		return l.outlines.Track(ctx, manifest, id)
	}
	if ctx.Err() == nil {
		l.sought.Store(id, true)
	}
	return nil, err
}
