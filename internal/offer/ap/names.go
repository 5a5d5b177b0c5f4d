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
func (d *Daemon) sourceNames(sources ...int32) []string {
	ctx, cancel := context.WithTimeout(context.Background(), nameWait)
	defer cancel()
	names := make([]string, len(sources))
	for i, source := range sources {
		names[i] = d.sourceName(ctx, source)
	}
	return names
}

func (d *Daemon) sourceName(ctx context.Context, source int32) string {
	if source == duty.Origin {
		return "the origin"
	}
	a := d.agent.Load()
	if a != nil {
		peer, err := a.Peer(ctx, source)
		if err == nil {
			return peer.Name
		}
	}
	return fmt.Sprint("access point ", source)
}

// chunkName gives a chunk by its title and rendition.
func (d *Daemon) chunkName(id chunk.ID) string {
	ctx, cancel := context.WithTimeout(context.Background(), nameWait)
	defer cancel()
	track, err := d.track(ctx, id.Track)
	if err != nil {
		return fmt.Sprint(id)
	}
	return fmt.Sprintf("%d of %s (%s)", id.Index, track.Title, track.Playlist)
}
