package fleet_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestAddingLastResortsFetchesLittleElse(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const small = chunkBytes / 32
		r := newTown(t, 1, fleet.Config{})
		before, filled := r.settle(), r.filled.Load()
		r.hold(true)
		for i := range titles {
			draft, objects := origintest.Draft(fmt.Sprint("film ", i), uint64(i), chunks, chunkBytes)
			lastResort, added := origintest.Draft("", uint64(titles+i), chunks, small)
			draft.Tracks = append(draft.Tracks, title.Track{Playlist: "last-resort.m3u8", Chunks: lastResort.Tracks[0].Chunks, LastResortOf: new(0)})
			r.Publish(draft, append(objects, added...))
		}
		r.settle()
		require.Positive(t, r.copiesOf("film 1"), "a hold leaves the copies in place")
		require.Equal(t, filled, r.filled.Load())
		r.hold(false)
		r.requireServed(r.settle())
		t.Logf("%d bytes were fetched, where %d were placed", r.filled.Load()-filled, before.Active.Bytes)
		require.Less(t, r.filled.Load()-filled, before.Active.Bytes/10)
	})
}

func TestTheStatusNamesTitlesWithoutALastResort(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		const large, small = 150_000, 100_000
		for name, sizes := range map[string][]int{"earlier": {large}, "declined": {large}, "ended": {large, small / 2}, "small": {large, small}} {
			p, err := publish.SyntheticLadder(name, 0, 1, sizes, 4)
			require.NoError(t, err)
			if name == "ended" {
				p.EndWithLastResort()
			}
			if name != "earlier" {
				p.Manifest.Lack = title.LackWish
			}
			_, err = publish.Send(t.Context(), r.Operator, p, 1, nil)
			require.NoError(t, err)
		}
		require.Equal(t, []fleetapi.Lack{
			{Cause: string(title.LackAsking), Titles: fleetapi.Named{Count: 1, Names: []string{"earlier"}}},
			{Cause: string(title.LackWish), Titles: fleetapi.Named{Count: 1, Names: []string{"declined"}}},
		}, r.await(func(*fleetapi.Status) bool { return true }).NoLastResort)
	})
}
