package fleetload

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/title"
)

// Publish publishes a city's live titles at their full length and size. Each is one chunk over and
// over, so the origin stores next to nothing, while the planner has the real work.
func Publish(ctx context.Context, operator *originapi.Client, city *scenario.City) error {
	one, err := publish.Synthetic("stand-in", 0, 1, int(city.ChunkBytes), city.ChunkS)
	if err != nil {
		return err
	}
	if _, err := publish.Send(ctx, operator, one, 0, nil); err != nil {
		return err
	}
	group, publishing := errgroup.WithContext(ctx)
	group.SetLimit(enrolling)
	for _, t := range city.Titles {
		if t.Status == scenario.StatusNew {
			continue
		}
		group.Go(func() error {
			draft, track := *one.Manifest, one.Manifest.Tracks[0]
			track.Chunks = slices.Repeat(track.Chunks, int(t.Chunks))
			draft.Name, draft.Tracks = t.Name, []title.Track{track}
			_, err := operator.Commit(publishing, &draft, t.Forecast)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = operator.Withdraw(ctx, one.Manifest.Name)
	return err
}
