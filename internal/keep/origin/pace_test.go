package origin_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/pacing"
)

func TestANodePacesADistrictOnTheWordOfManyTablets(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	draft, objects := origintest.Draft("film", 1, 1, 1000)
	c.Publish(draft, objects)
	grounds := beginView(t, c, "film")
	ask := func(client *originapi.Client, group pacing.Group, rate float32) float64 {
		body, horizon, err := client.OpenPaced(t.Context(), chunkOf(objects[0]), 0, grounds, pacing.News{Group: group, Rate: rate})
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, body) // Otherwise its connection may be dropped, and the next has a say of its own.
		require.NoError(t, err)
		require.NoError(t, body.Close())
		return horizon
	}
	tablets := 0
	tablet := func() *originapi.Client {
		tablets++
		return c.Client(c.Credential(trust.RoleTablet, fmt.Sprint("seat", tablets)))
	}
	lit, dark, other := pacing.Group{District: 1}, pacing.Group{District: 1, Dark: true}, pacing.Group{District: 2}
	for range 20 {
		ask(tablet(), lit, 1e6)
		ask(tablet(), other, 1e6)
	}
	stranger, insistent := c.Client(c.Authority.Bundle), tablet()
	for range 30 {
		ask(stranger, other, 1e4)
		ask(insistent, other, 1e4)
	}
	c.Await(func() error {
		if horizon := ask(tablet(), dark, 1e4); horizon > 20 {
			return fmt.Errorf("the horizon is %v", horizon)
		}
		return nil
	})
	require.Less(t, ask(stranger, dark, 0), 100.0)
	require.InDelta(t, pacing.Open, ask(stranger, lit, 0), 0)
	require.Greater(t, ask(stranger, other, 0), 300.0)
	require.InDelta(t, pacing.Open, ask(stranger, pacing.Group{}, 0), 0)
}
