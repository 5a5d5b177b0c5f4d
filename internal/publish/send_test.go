package publish

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// purging sweeps every upload away just before its commit, until some time.
type purging struct {
	*fakeOrigin
	until time.Time
}

func (o purging) Commit(ctx context.Context, draft *title.Manifest, forecast float64) (originapi.Title, error) {
	if time.Now().Before(o.until) {
		clear(o.chunks)
	}
	return o.fakeOrigin.Commit(ctx, draft, forecast)
}

func TestSendOutlastsThePurgeOfACatalogueAndEndsBesideAnEndlessOne(t *testing.T) {
	p, err := Synthetic("film", 1, 20, 100, 4)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		result, err := Send(t.Context(), purging{newOrigin(), time.Now().Add(3 * time.Minute)}, p, 1, nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Version)

		_, err = Send(t.Context(), purging{newOrigin(), time.Now().Add(10 * time.Minute)}, p, 1, nil)
		require.True(t, originapi.IsMissing(err), err)
	})
}
