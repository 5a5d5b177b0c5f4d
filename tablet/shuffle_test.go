package tablet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATrackThatHasEndedIsNotStartedAgain(t *testing.T) {
	w := newWorld(t)
	w.film(2, 4)
	r := w.rider(withCellular(w))
	view, err := r.open(r.limit(), "film", 0)
	require.NoError(t, err)
	f := view.lockedFeed(0)
	f.ExpectProbes()
	for index := range int32(2) {
		_, _, err = f.serve(r.limit(), index, true)
		require.NoError(t, err)
	}
	r.locked(func() {
		f.loader.restart()
		require.Empty(t, r.loaders)
	})
}

// shuffle does to a tablet whatever its seed says.
type shuffle struct {
	*rider
	rng   *rand.Rand
	aps   []*fakeAP
	feeds []servedFeed
}

const shuffledChunks = 3

func (s *shuffle) begin() {
	view, err := s.open(s.limit(), "film", 0)
	require.NoError(s.w, err)
	for _, f := range []servedFeed{view.lockedFeed(view.edition.MainLadder()...), view.lockedFeed(0)} {
		f.ExpectProbes()
		s.feeds = append(s.feeds, f)
	}
}

// ask has a player ask for a chunk, and give up soon.
func (s *shuffle) ask(f servedFeed, index int32) {
	ctx, cancel := context.WithTimeout(s.w.Context(), 30*time.Millisecond)
	defer cancel()
	b, part, err := f.serve(ctx, index, s.rng.IntN(2) == 0)
	if err == nil {
		require.NoError(s.w, f.Chunk(part).Verify(b))
	}
}

func (s *shuffle) setCapped(capped bool) {
	var spent int64
	if capped {
		spent = s.meters.Allowance.CurrentLimit()
	}
	s.meters.Allowance.SetSpent(spent)
	s.followAllowance()
}

func (s *shuffle) act() {
	f := s.feeds[s.rng.IntN(len(s.feeds))]
	switch s.rng.IntN(8) {
	case 0, 1:
		s.ask(f, s.rng.Int32N(shuffledChunks))
	case 2, 3:
		for index := range int32(shuffledChunks) {
			s.ask(f, index)
		}
	case 4:
		s.setCapped(s.rng.IntN(2) == 0)
	case 5:
		s.giveUpChunk() // as on a full disk
	case 6:
		s.goTo(nil).goTo(s.aps[s.rng.IntN(len(s.aps))])
	case 7: // a pause
		s.locked(func() {
			if f.loader != nil {
				f.loader.due -= idleAfter / 2
				f.loader.step()
			}
		})
	}
}

func TestViewsOutlastEndsSeeksPausesTheCapAFullDiskAndRoamsInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t)
			w.ladder(shuffledChunks, 0.2)
			s := &shuffle{rng: rand.New(rand.NewPCG(seed, 0)), aps: []*fakeAP{nil, w.ap(&fakeAP{}), w.ap(&fakeAP{index: 1})}}
			s.rider = w.rider(withCellular(w), withRoom(float64(3+2*seed)), func(c *Config) { c.CellularCap = 1e9 })
			for range 3 {
				s.begin()
			}
			for range 80 {
				s.act()
			}
			s.goTo(nil).goTo(s.aps[1])
			for _, f := range s.feeds {
				_, _, err := f.serve(s.limit(), 0, true)
				require.NoError(t, err)
			}
			s.halt()
			require.Zero(t, s.held.reserved)
		})
	}
}
