package fleet_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

func TestATitleThatAllWatchGetsSpareCopiesWithoutAPlan(t *testing.T) {
	t.Parallel()
	const sites = 24
	r := newOrigin(t, 3, fleet.Config{History: checked(t), Watch: 2 * time.Second})
	r.hold(true)
	for i := range sites {
		name := fmt.Sprint("site-", i)
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: name, StorageGB: 1, BackhaulMbps: 20}}))
		r.enrol(name)
	}
	r.publish("forecast", 1)
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == sites })
	r.hold(false)
	before := r.settle()
	r.hold(true)
	draft, objects := origintest.Draft("hit", 2, chunks, chunkBytes)
	draft.SetVersion(r.Publish(draft, objects).Version)
	hit := draft.Tracks[0].ID

	var tablets []*visitor
	for _, s := range r.sites {
		tablets = append(tablets, r.visit(s.config.Address, r.Authority.Bundle))
	}
	offers := make([]bidding.Offer, sites)
	r.Await(func() (lacking error) {
		for i, tablet := range tablets {
			welcome, err := tablet.hello(apapi.Hello{Tablet: 1, Looks: []bidding.Look{{Track: hit, Stay: 10}}})
			require.NoError(t, err)
			offers[i] = welcome.Offers[0]
			if offers[i].Spare.Len() < chunks/4 {
				lacking = fmt.Errorf("access point %d has %d spare chunks", i, offers[i].Spare.Len())
			}
		}
		if lacking != nil {
			return lacking
		}
		answer, err := tablets[0].Guide(t.Context(), &guide.Ask{Tracks: []chunk.TrackID{hit}, Count: chunks, Before: flow.None, From: flow.None})
		if err == nil && chunk.Set(answer.Ways[0].Copies[:chunk.Words(chunks)]).Len() < chunks/4 {
			return errors.New("the guide does not show the spare chunks")
		}
		return err
	})

	pass := r.passFor("hit")
	for i, offer := range offers {
		tablets[i].show(pass, hit)
		require.Zero(t, offer.Placed.Len())
		for index := range offer.Spare.All() {
			require.Equal(t, objects[index].Data, tablets[i].take(chunk.ID{Track: hit, Index: index}))
		}
	}
	require.Equal(t, before.Active.Digest, r.await(func(*fleetapi.Status) bool { return true }).Active.Digest)
}
