package origin

import (
	"context"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
)

// NeverPublished implements Services.
func (s *service) NeverPublished(ctx context.Context, names []string) ([]string, error) {
	wasPublished := func(name string) bool { return s.catalogue.Title(name).Version > 0 }
	names = slices.DeleteFunc(slices.Clone(names), wasPublished)
	if len(names) == 0 || s.syncAlone(ctx, s.catalogue.KeyOf(originapi.ListName)) {
		return slices.DeleteFunc(names, wasPublished), nil
	}
	err := s.catalogue.Sync(ctx)
	return slices.DeleteFunc(names, wasPublished), err
}
