package ap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
)

func TestAPullThatIsAbandonedAsItEndsLeavesNoEmptyOffer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 1000)
		s.knows(f)
		id := f.chunk(0)
		s.update(func() {
			s.puller.startPull(id, true)
			s.puller.pulls[id].standing.Store(int32(running))
			delete(s.puller.pulls, id) // Its cancellation comes too late to stop it.
		})
		for range 100 {
			s.backhaul.pulls.grant(grant{rate: 1e6})
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(t, int64(1000), s.received(duty.Origin))
		v := s.visit(1, nil)
		_, offer := v.look(f)
		require.Equal(t, s.store.Size(id) > 0, offer.Spare.Has(id.Index))
		b, _, err := v.get(request(id, true))
		require.NoError(t, err)
		require.Equal(t, f.chunks[0], b)
	})
}
