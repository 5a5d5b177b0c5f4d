package withhold_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/api/withhold/withholdtest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// busyOrigin refuses every second request.
type busyOrigin struct {
	*withholdtest.Origin
	requests int
}

func (o *busyOrigin) Return(ctx context.Context, r originapi.Return) error {
	if o.requests++; o.requests%2 == 0 {
		return wire.ErrOverloaded
	}
	return o.Origin.Return(ctx, r)
}

func TestARefusalDoesNotBeginAHandBackAnew(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	origin, site := &busyOrigin{Origin: withholdtest.New(authority, "city")}, withhold.Open(withhold.Config{Bundle: authority.Bundle})
	for night := range 4 {
		var purges []withheld.Entry
		for i := range 5000 {
			purges = append(purges, withheld.Purged(chunk.TrackID(1<<40+night*5000+i), withheld.Forever))
		}
		require.NoError(t, site.Take(origin.Set(purges...)))
	}
	origin.Restore(2)
	origin.Set()
	require.NoError(t, site.CatchUp(t.Context(), origin))

	for tries := 0; site.HandBack(t.Context(), origin, site.Version()) != nil; tries++ {
		require.Less(t, tries, 6, "it sends the same parts again and again")
	}
	require.NoError(t, site.CatchUp(t.Context(), origin))
	require.False(t, site.Owes(site.Version()))
}
