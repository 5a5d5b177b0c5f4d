package fleet_test

import (
	"errors"
	"fmt"
	"io"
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

	var tablets []*apapi.Client
	for _, s := range r.sites {
		client, err := apapi.Dial(t.Context(), apapi.Config{Address: s.config.Address, Trust: r.Authority.Bundle})
		require.NoError(t, err)
		defer client.Close()
		tablets = append(tablets, client)
	}
	offers := make([]bidding.Offer, sites)
	r.Await(func() (lacking error) {
		for i, client := range tablets {
			welcome, err := client.Hello(t.Context(), apapi.Hello{Tablet: 1, Looks: []bidding.Look{{Track: hit, Stay: 10}}})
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

	for i, offer := range offers {
		require.Zero(t, offer.Placed.Len())
		for index := range offer.Spare.All() {
			request := bidding.Request{Chunk: chunk.ID{Track: hit, Index: index}, Within: 60, Stay: 60, Worth: 1}
			delivery, err := tablets[i].Chunk(t.Context(), apapi.Ask{Tablet: 1, Request: request})
			require.NoError(t, err)
			got, err := io.ReadAll(delivery)
			require.NoError(t, err)
			require.NoError(t, delivery.Close())
			require.Equal(t, objects[index].Data, got)
		}
	}
	require.Equal(t, before.Active.Digest, r.await(func(*fleetapi.Status) bool { return true }).Active.Digest)
}
