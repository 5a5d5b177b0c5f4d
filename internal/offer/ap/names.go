package ap

import (
	"context"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

// nameWait is as long as a line of the log may hold up a transfer. What it names is nearly always at hand.
const nameWait = 20 * time.Millisecond

// sourceNames gives sources as an operator knows them.
func (u *upstream) sourceNames(sources ...int32) []string {
	ctx, cancel := context.WithTimeout(context.Background(), nameWait)
	defer cancel()
	names := make([]string, len(sources))
	for i, source := range sources {
		names[i] = u.sourceName(ctx, source)
	}
	return names
}

func (u *upstream) sourceName(ctx context.Context, source int32) string {
	if source == duty.Origin {
		return "the origin"
	}
	a := u.agent.Load()
	if a != nil {
		peer, err := a.Peer(ctx, source)
		if err == nil {
			return peer.Name
		}
	}
	return fmt.Sprint("access point ", source)
}

// chunkName gives a chunk by its title and rendition.
func (t *tracks) chunkName(id chunk.ID) string {
	ctx, cancel := context.WithTimeout(context.Background(), nameWait)
	defer cancel()
	track, err := t.track(ctx, id.Track)
	if err != nil {
		return fmt.Sprint(id)
	}
	return fmt.Sprintf("%d of %s (%s)", id.Index, track.Title, track.Playlist)
}
