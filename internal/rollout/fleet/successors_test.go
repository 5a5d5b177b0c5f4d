package fleet_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestARepublishFetchesOnlyTheChunksThatChanged(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const edited = 30
		r := newTown(t, 1, fleet.Config{})
		for edition := range 2 {
			before := r.settle()
			first := r.filled.Load()
			published := map[chunk.TrackID][]title.Object{}
			passes := map[chunk.TrackID]originapi.Pass{}
			r.hold(true)
			for i := range titles {
				name := fmt.Sprint("film ", i)
				_, objects := origintest.Draft(name, uint64(i), chunks, chunkBytes)
				objects[edited] = title.NewObject(bytes.Repeat([]byte{byte(i), byte(edition)}, chunkBytes/2))
				draft := origintest.DraftOf(name, objects)
				draft.SetVersion(r.Publish(draft, objects).Version)
				published[draft.Tracks[0].ID] = objects
				passes[draft.Tracks[0].ID] = r.passFor(name)
			}
			r.hold(false)
			after := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Active.Digest != before.Active.Digest })
			r.requireServed(after)
			offered := 0
			for _, s := range r.sites {
				offered += r.requireOffersAre(s, published, passes)
			}
			fetched := int(r.filled.Load()-first) / chunkBytes
			t.Logf("%d of %d copies were fetched", fetched, offered)
			require.Positive(t, fetched)
			require.Less(t, fetched, offered/10)
		}
	})
}

func TestNewDetailsInAHoldLeaveATitleOnTheRoadside(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{})
		copies, filled := r.copiesOf("film 1"), r.filled.Load()
		require.Positive(t, copies)
		r.hold(true)
		_, objects := origintest.Draft("film 0", 0, chunks, chunkBytes)
		objects[1] = title.NewObject(make([]byte, chunkBytes))
		r.Publish(origintest.DraftOf("film 0", objects), objects)
		r.publish("newcomer", titles)
		for i := 1; i < titles; i++ {
			draft, objects := origintest.Draft(fmt.Sprint("film ", i), uint64(i), chunks, chunkBytes)
			draft.Details.Series = "Harbour"
			r.Publish(draft, objects)
		}
		r.requireServed(r.settle())
		require.Equal(t, copies, r.copiesOf("film 1"))
		require.Equal(t, filled, r.filled.Load())
		require.Zero(t, r.copiesOf("film 0")+r.copiesOf("newcomer"), "the hold keeps new bytes back")

		r.hold(false)
		r.requireServed(r.settle())
		require.Positive(t, r.copiesOf("film 0"))
	})
}

// requireOffersAre takes every copy that a site offers, as a tablet does, and counts them.
func (r *rig) requireOffersAre(s *site, published map[chunk.TrackID][]title.Object, passes map[chunk.TrackID]originapi.Pass) int {
	tablet := r.visit(s.config.Address, r.Authority.Bundle)
	defer tablet.leave()
	for track, pass := range passes {
		tablet.show(pass, track)
	}
	offered := s.daemon.Offered()
	for _, id := range offered {
		require.Contains(r.t, published, id.Track)
		require.Equal(r.t, published[id.Track][id.Index].Data, tablet.take(id))
	}
	return len(offered)
}
