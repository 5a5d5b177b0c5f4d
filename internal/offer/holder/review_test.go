package holder_test

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/offer/holder"
)

func TestAReviewBesideOtherCallsEndsAsOneAfterThem(t *testing.T) {
	held := slices.Collect(lanes(0).Chunks())
	for name, meanwhile := range map[string]func(*rig, holder.Fill){
		"nothing": func(*rig, holder.Fill) {},
		"stored":  func(r *rig, f holder.Fill) { r.Stored(f) },
		"lost":    func(r *rig, _ holder.Fill) { r.Lost(held[0]) },
		"found":   func(r *rig, _ holder.Fill) { r.Found(slices.Collect(lanes(3).Chunks())...) },
		"cramped": func(r *rig, f holder.Fill) {
			r.Failed(0, f)
			r.Cramped(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := func(review func(*holder.Review)) *rig {
				r := newRig(t, 1700)
				r.take(order(1, 1, lanes(0), nil, lanes(1)))
				r.fill()
				r.take(order(2, 1, lanes(0), lanes(0, 2), lanes(1)))
				f, _ := r.NextFill(0)
				give(t, r.Holder, order(3, 1, lanes(0), lanes(0, 2, 3), lanes(1)), table)
				work, _ := r.Work()
				var reviewing sync.WaitGroup
				reviewing.Go(func() { review(work.Review) })
				meanwhile(r, f)
				reviewing.Wait()
				r.Done(nil)
				r.work()
				return r
			}
			beside, after := run((*holder.Review).Run), run(func(*holder.Review) {})
			require.Equal(t, after.Report(0), beside.Report(0))
			require.Equal(t, after.stored, beside.stored)
			require.Equal(t, after.fill(), beside.fill())
		})
	}
}

func TestDamageAndAFullDiskLeaveTheReviewToTheCaller(t *testing.T) {
	held := slices.Collect(lanes(0, 1).Chunks())
	for name, mishap := range map[string]func(*rig, holder.Fill){
		"lost":    func(r *rig, _ holder.Fill) { r.Lost(held[0], held[0], held[7]) },
		"found":   func(r *rig, _ holder.Fill) { r.Found(slices.Collect(lanes(0, 2).Chunks())...) },
		"cramped": func(r *rig, f holder.Fill) { r.Cramped(f) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1e6)
			r.take(order(1, 1, lanes(0), nil, lanes(1)))
			r.fill()
			r.take(order(2, 1, lanes(0), lanes(0, 2), lanes(1)))
			f, _ := r.NextFill(0)
			r.Failed(0, f)
			mishap(r, f)
			atOnce := r.Report(0)

			work, _ := r.Work()
			require.NotNil(t, work.Review, "it was done under the lock")
			work.Review.Run()
			r.Done(errors.New("a review needs no disk"))
			require.Equal(t, r.Report(0).PendingMissing, atOnce.PendingMissing)
			require.Equal(t, r.Report(0).ActiveMissing, atOnce.ActiveMissing)
			work, _ = r.Work()
			require.Nil(t, work.Review)
		})
	}
}

func TestALossDuringAReviewIsReportedAtOnceAndReviewedByTheCaller(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(order(1, 1, lanes(0), nil, nil))
	lost := r.fill()[0].ID
	give(t, r.Holder, order(2, 1, lanes(0), lanes(0), nil), table)
	work, _ := r.Work()
	work.Review.Run()
	r.Lost(lost)
	r.Done(nil)
	require.False(t, r.ready(lanes(0)))

	work, _ = r.Work()
	require.NotNil(t, work.Review, "it was done under the lock")
	r.Done(nil)
	require.Equal(t, lost, r.fill()[0].ID)
	require.True(t, r.ready(lanes(0)))
}

func TestASaveThatKeepsFailingHoldsUpNoReview(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(order(1, 1, lanes(0), nil, nil))
	lost := r.fill()[0].ID
	give(t, r.Holder, order(2, 1, lanes(0), lanes(1), nil), table)
	r.Lost(lost)
	for range 2 {
		_, _ = r.Work()
		r.Done(errors.New("the disk is full"))
	}
	require.Equal(t, lost, r.fill()[0].ID)
}

func TestAReportTakesAListThatWasMadeAheadUnlessAChunkHasBeenLost(t *testing.T) {
	r, asking := newRig(t, 1e6), order(1, 0, nil, lanes(0, 1), nil)
	r.take(asking)
	fills := r.fill()
	r.Lost(fills[0].ID)
	asking.Ask = true
	r.take(asking)
	early, _ := r.Verified()()
	require.Same(t, &early[0], &r.Report(0).Verified[0])

	r.Found(fills[0].ID)
	list := r.Verified()
	r.Lost(fills[0].ID)
	listed, _ := list()
	require.Equal(t, lanes(0, 1).Encode(), listed)
	require.Equal(t, early, r.Report(0).Verified)
}
