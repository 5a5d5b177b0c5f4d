package ap

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/holder"
)

func TestACopyThatIsBeingCollectedIsNotOfferedAndCanBeRelayed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		card := &freezer{FS: &disk.Model{}, thawed: make(chan struct{})}
		s := o.site(0, func(c *Config) {
			c.Disk = card
			c.History = func(e history.Event) { card.frozen.Store(e.Kind == history.Collected) }
		})
		thaw := sync.OnceFunc(func() { close(card.thawed) })
		t.Cleanup(thaw)
		kept, dropped := o.publish("a", 1, 1, 1000), o.publish("b", 1, 1, 1000)
		part := o.part(duty.Origin, kept)
		v := s.visit(1, o.place(0, 1, part))
		o.order(0, duty.Order{Record: *v.record, Active: part, Pending: o.part(duty.Origin, kept, dropped)})
		eventually(t, func() bool { return o.settled(0) })
		s.knows(dropped)
		relay := request(dropped.chunk(0), true)
		_, _, err := v.get(relay)
		require.NoError(t, err)

		o.order(0, duty.Order{Record: *v.record, Active: part})
		eventually(t, card.stuck.Load)
		_, offer := v.look(dropped)
		delivery, err := v.ask(relay)
		require.NoError(t, err)
		defer delivery.Close()
		require.Zero(t, offer.Spare.Len())
		thaw()
		got, err := io.ReadAll(delivery)
		require.NoError(t, err)
		require.Equal(t, dropped.chunks[0], got)
	})
}

// holdReviews keeps the site's reviews waiting until the test ends. The flag is set once one has begun.
func (s *site) holdReviews(t *testing.T) (reviewing *atomic.Bool) {
	reviewing = new(atomic.Bool)
	s.update(func() {
		s.saver.review = func(r *holder.Review) {
			reviewing.Store(true)
			<-t.Context().Done()
			r.Run()
		}
	})
	return reviewing
}

func TestATabletJoinsAndIsServedWhileAShareIsReviewed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, stockChunks, stockBytes)
		part := o.part(duty.Origin, f)
		record := o.place(0, 1, part)
		reviewing := s.holdReviews(t)
		o.order(0, duty.Order{Record: *record, Active: part, Pending: part})
		eventually(t, reviewing.Load)
		v := s.visit(1, record)
		_, offer := v.look(f)
		require.Equal(t, stockChunks, offer.Placed.Len())
		require.True(t, v.mustGet(f, 0))
	})
}

func TestATabletJoinsWhileDamageIsReviewed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, stockChunks, stockBytes)
		record := o.place(0, 1, o.part(duty.Origin, f))
		reviewing := s.holdReviews(t)
		s.update(func() { s.withdraw(s.store.Copies()[0]) })
		eventually(t, reviewing.Load)
		_, offer := s.visit(1, record).look(f)
		require.Equal(t, stockChunks-1, offer.Placed.Len())
	})
}
