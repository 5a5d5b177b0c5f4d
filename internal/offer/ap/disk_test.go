package ap

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/disk"
)

const (
	stockChunks = 40
	stockBytes  = 4096 // one block, so the chunk file's n-th block is one copy
)

// stocked gives a site on a model disk that holds one film, and a tablet at it.
func stocked(o *testOrigin) (*site, *disk.Model, film, *visitor) {
	model := &disk.Model{}
	s, f := o.site(0, on(model)), o.publish("a", 1, stockChunks, stockBytes)
	return s, model, f, s.visit(1, o.place(0, 1, o.part(duty.Origin, f)))
}

func everyRead(string, int64, int) bool { return true }

func TestADiskThatFailsEveryReadLosesNoCopyHoweverLongItLasts(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		gets := s.origin.chunkGets.Load()
		model.FailReads(everyRead)
		_, _, err := v.get(request(f.chunk(0), false))
		requireRefusal(t, bidding.NotHeld, err)
		s.health.retryReadsAt(time.Now())
		_, offer := v.look(f)
		require.Zero(t, offer.Placed.Len())
		require.ErrorIs(t, s.ready(t.Context()), syscall.EIO)
		require.True(t, s.origin.settled(0), "a short outage starts no repair")

		s.health.retryReadsAt(time.Now().Add(100 * lasting))
		eventually(t, func() bool { return s.origin.report(0).ActiveMissing == stockChunks*stockBytes })

		model.FailReads(nil)
		eventually(t, func() bool { return s.origin.settled(0) && len(s.Offered()) == stockChunks })
		for i := range int32(stockChunks) {
			require.True(t, v.mustGet(f, i))
		}
		require.NoError(t, s.ready(t.Context()))
		require.Equal(t, gets, s.origin.chunkGets.Load(), "nothing was fetched again")
	})
}

func TestABadSectorCostsOneCopyOnceItHasLasted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		gets := s.origin.chunkGets.Load()
		model.FailReads(func(_ string, off int64, _ int) bool { return off == 7*stockBytes })
		var bad []int32
		for i := range int32(stockChunks) {
			_, _, err := v.get(request(f.chunk(i), false))
			if err != nil {
				requireRefusal(t, bidding.NotHeld, err)
				bad = append(bad, i)
			}
		}
		require.Len(t, bad, 1)
		s.health.retryReadsAt(time.Now().Add(lasting / 2))
		_, offer := v.look(f)
		require.False(t, offer.Placed.Has(bad[0]))
		require.Equal(t, stockChunks-1, offer.Placed.Len())
		require.Len(t, s.store.Copies(), stockChunks)

		release := s.origin.holdChunks()
		s.health.retryReadsAt(time.Now().Add(lasting))
		eventually(t, func() bool { return s.origin.report(0).ActiveMissing == stockBytes })
		model.FailReads(nil) // Writing a bad sector replaces it.
		release()
		eventually(t, func() bool { return s.origin.settled(0) })
		require.True(t, v.mustGet(f, bad[0]))
		require.Equal(t, gets+1, s.origin.chunkGets.Load())
	})
}

func TestTimeWithoutADiskDoesNotCountAgainstACopy(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		model.FailReads(everyRead)
		_, _, err := v.get(request(f.chunk(0), false))
		requireRefusal(t, bidding.NotHeld, err)
		s.health.retryReadsAt(time.Now())
		var reads atomic.Int32
		model.FailReads(func(_ string, off int64, _ int) bool { return off > 0 && reads.Add(1) > witnesses/2 })
		s.health.retryReadsAt(time.Now().Add(2 * lasting))
		require.Len(t, s.store.Copies(), stockChunks)
	})
}

func TestAStartWaitsForTheDiskAndGetsPastABadSectorInTheIndex(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, _, _ := stocked(o)
		s.stop()
		var reads atomic.Int32
		model.FailReads(func(string, int64, int) bool { return reads.Add(1) == 1 })
		s.start()
		require.Len(t, s.Offered(), stockChunks)
		s.stop()

		const spare = 5 * stockBytes // beyond the frames of so small a store
		writes := model.Calls()
		model.FailReads(func(name string, off int64, n int) bool {
			return name == "index.0" && off <= spare && spare < off+int64(n)
		})
		_, err := openStore(model, 1e6, 0, slog.New(slog.DiscardHandler))
		require.ErrorIs(t, err, syscall.EIO, "a model's sector stays bad")
		require.Greater(t, model.Calls(), writes, "it was written over")
		model.FailReads(nil)
		s.start()
		require.Len(t, s.Offered(), stockChunks)
	})
}

func TestADiskThatTurnsReadOnlyServesRefusesRelaysAndRecovers(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		other := s.origin.publish("b", 1, 4, stockBytes)
		s.knows(other)
		model.SetReadOnly(true)
		_, _, err := v.get(request(other.chunk(2), true))
		require.NoError(t, err, "a first viewer's chunk needs no disk")
		_, _, err = s.visit(v.id+1, v.record).get(request(other.chunk(0), true))
		require.Error(t, err)
		eventually(t, func() bool { return disk.ReadOnly(s.ready(t.Context())) })
		_, err = v.ask(request(other.chunk(1), true))
		requireRefusal(t, bidding.NoRoom, err)
		require.True(t, v.mustGet(f, 0))

		both := s.origin.part(duty.Origin, f, other)
		s.origin.order(0, duty.Order{Record: *v.record, Active: s.origin.part(duty.Origin, f), Pending: both})
		model.SetReadOnly(false)
		eventually(t, func() bool { return s.origin.settled(0) && s.ready(t.Context()) == nil })
	})
}
