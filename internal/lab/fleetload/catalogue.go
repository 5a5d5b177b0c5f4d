package fleetload

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
)

// Publish publishes a city's live titles at their full length and size. Each rung is one chunk over
// and over, so the origin stores next to nothing, while the planner has the real work.
func Publish(ctx context.Context, operator *originapi.Client, city *scenario.City) error {
	return publishWhere(ctx, operator, city, func(t scenario.Title) bool { return t.Status != scenario.StatusNew })
}

// PublishNew does the same for the titles that the city's release brings, or for the first so many.
func PublishNew(ctx context.Context, operator *originapi.Client, city *scenario.City, most uint) error {
	taken := uint(0)
	return publishWhere(ctx, operator, city, func(t scenario.Title) bool {
		if t.Status != scenario.StatusNew {
			return false
		}
		taken++
		return most == 0 || taken <= most
	})
}

func publishWhere(ctx context.Context, operator *originapi.Client, city *scenario.City, wanted func(scenario.Title) bool) error {
	sizes := make([]int, city.Rungs())
	for rung := range sizes {
		sizes[rung] = int(city.RungBytes(rung))
	}
	one, err := publish.SyntheticLadder("stand-in", 0, 1, sizes, city.ChunkS)
	if err != nil {
		return err
	}
	if city.IsLastResort(len(sizes) - 1) {
		one.EndWithLastResort()
	}
	if _, err := publish.Send(ctx, operator, one, 0, nil); err != nil {
		return err
	}
	group, publishing := errgroup.WithContext(ctx)
	group.SetLimit(enrolling)
	for _, t := range city.Titles {
		if !wanted(t) {
			continue
		}
		group.Go(func() error {
			draft := *one.Manifest
			draft.Name, draft.Tracks = t.Name, slices.Clone(draft.Tracks)
			for i := range draft.Tracks {
				draft.Tracks[i].Chunks = slices.Repeat(draft.Tracks[i].Chunks, int(t.Chunks))
			}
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
