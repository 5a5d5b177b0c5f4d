package ap

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/store"
)

func TestADamagedTwinIsWithdrawnWhenALinkFindsIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		defer s.origin.holdChunks()()
		_, err := store.Corrupt(model, stockChunks, rand.New(rand.NewPCG(1, 1)))
		require.NoError(t, err)
		for i, c := range f.manifest.Tracks[0].Chunks {
			s.store.Link(store.Chunk{ID: chunk.ID{Track: f.id + 1, Index: int32(i)}, Size: c.Size, Digest: c.Hash})
		}
		require.Less(t, len(s.store.Copies()), stockChunks)
		_, offer := v.look(f)
		require.Len(t, s.store.Copies(), offer.Placed.Len())
	})
}

func TestAChunkThatTheOriginLacksHoldsUpNoOtherAndIsReported(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, stockChunks, stockBytes)
		o.with(func() {
			for _, c := range f.manifest.Tracks[0].Chunks[:duty.MostFills] {
				delete(o.objects, originapi.PathChunks+c.Hash.String())
			}
		})
		o.order(0, duty.Order{Pending: o.part(duty.Origin, f)})
		eventually(t, func() bool { return len(s.store.Copies()) == stockChunks-duty.MostFills && o.report(0).Denied })
	})
}

func TestADiskWithABadSectorInEveryCopyIsFilledAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		model.FailReads(func(_ string, off int64, _ int) bool { return off > 0 && off <= stockChunks*stockBytes })
		for i := range int32(stockChunks) {
			_, _, err := v.get(request(f.chunk(i), false))
			require.Error(t, err)
		}
		release := s.origin.holdChunks()
		s.health.retryReadsAt(time.Now())
		s.health.retryReadsAt(time.Now().Add(2 * lasting))
		require.Empty(t, s.store.Copies())
		model.FailReads(nil) // Writing a bad sector replaces it.
		release()
		eventually(t, func() bool { return len(s.Offered()) == stockChunks })
	})
}
