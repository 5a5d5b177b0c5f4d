package origin_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	publishing "velmora.example/roadside.git/internal/publish"
)

func TestTitleWithoutFindingsGetsItsLadderAndKeepsItsTracks(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		operator := c.Operator
		clip, err := publishing.ReadHLS(t.Context(), "film", "../../lab/demo/clip", nil)
		require.NoError(t, err)
		want := clip.Manifest.Ladders()
		require.Len(t, want, 1)
		clip.Manifest.Findings = nil
		sent, err := publishing.Send(t.Context(), operator, clip, 7, nil)
		require.NoError(t, err)

		var entry originapi.Title
		c.Await(func() error {
			entry, err = operator.Title(t.Context(), "film")
			if err == nil && entry.Manifest == sent.Manifest {
				return errors.New("not examined yet")
			}
			return err
		})
		require.Equal(t, sent.Version, entry.Version)
		require.Equal(t, sent.Forecast, entry.Forecast)
		again, err := publishing.Send(t.Context(), operator, clip, 7, nil)
		require.NoError(t, err)
		require.Equal(t, entry.Manifest, again.Manifest, "the same package again keeps the findings")

		_, err = operator.Purge(t.Context(), "film")
		require.NoError(t, err)
		c.AwaitHealed()
		c.Stop(0, 1, 2)
		c.StartAll()
		former, err := operator.Manifest(t.Context(), sent.Manifest)
		require.NoError(t, err, "a tablet may have just looked it up")
		examined, err := operator.Manifest(t.Context(), entry.Manifest)
		require.NoError(t, err)
		require.Equal(t, want, examined.Ladders())
		require.Equal(t, former.Tracks, examined.Tracks)
		_, err = operator.Track(t.Context(), examined.Tracks[0].ID)
		require.NoError(t, err)

		_, err = operator.Withdraw(t.Context(), "film")
		require.NoError(t, err)
		_, err = operator.Purge(t.Context(), "film")
		require.NoError(t, err)
		c.Await(func() error {
			_, err := operator.Manifest(t.Context(), sent.Manifest)
			if err == nil {
				return errors.New("the former manifest outlives its version")
			}
			return nil
		})
	})
}
