package bus

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

const shrunk = 4

// inBox gives a test a street with so many films, and the address of one tablet.
func inBox(t *testing.T, films int, test func(t *testing.T, s *street, box string)) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		s := newStreet(t, films, shrunk)
		test(t, s, s.startTablet())
	})
}

func seatAt(box string, n int) string {
	return fmt.Sprintf("%s/seats/%s%d", box, strings.Repeat("k", 22), n)
}

// passengers each have a seat, and take the films in turn.
func (s *street) passengers(box string, n int) (players []*player) {
	for i := range n {
		players = append(players, s.newPlayer(seatAt(box, i), i%len(s.films)))
	}
	return players
}

// screens all play through the tablet's own seat.
func (s *street) screens(box string, n int) (players []*player) {
	for i := range n {
		players = append(players, s.newPlayer(box, i))
	}
	return players
}

func requireSmooth(t *testing.T, r ride) {
	t.Log(r)
	require.Zero(t, r.stalled)
	require.Less(t, r.slowestStart, 2*time.Second)
	require.Zero(t, r.rungs[lastResort])
}

func TestFortyPassengersBesideASiteGetTheFullPictureWithoutCellular(t *testing.T) {
	inBox(t, 40, func(t *testing.T, s *street, box string) {
		r := s.ride(s.passengers(box, 40), false)
		requireSmooth(t, r)
		require.Zero(t, r.rungs[1])
		require.Less(t, r.cellular, 5.0)
	})
}

func TestTwentyFourScreensOfOneSeatPlayThroughTheGapsOfARoad(t *testing.T) {
	inBox(t, 24, func(t *testing.T, s *street, box string) {
		r := s.ride(s.screens(box, 24), true)
		requireSmooth(t, r)
		require.Less(t, r.cellular, 20.0)
	})
}

func TestPassengersWhoWatchOneFilmFetchItOnce(t *testing.T) {
	inBox(t, 1, func(t *testing.T, s *street, box string) {
		r := s.ride(s.passengers(box, 20), false)
		requireSmooth(t, r)
		require.Less(t, r.radio+r.cellular, 1.2*filmChunks*float64(rungBytes[0])/1e6)
	})
}

func TestPassengersWhoWatchOneFilmShareTheModemsChunks(t *testing.T) {
	inBox(t, 1, func(t *testing.T, s *street, box string) {
		s.radio.lost.Store(true)
		r := s.ride(s.passengers(box, 20), false)
		requireSmooth(t, r)
		require.Less(t, r.cellular, 2*filmChunks*float64(rungBytes[0])/1e6)
	})
}

func TestScreensThatHaveTheirFirstChunksAllReadAheadBeforeATunnel(t *testing.T) {
	inBox(t, 24, func(t *testing.T, s *street, box string) {
		players := s.screens(box, 24)
		links := make([][]string, len(players))
		take := func(from, to int) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for index := from; index < to; index++ {
				var taking sync.WaitGroup
				for i, p := range players {
					taking.Go(func() { p.check(p.chunk(ctx, links[i], index)) })
				}
				taking.Wait()
			}
		}
		time.Sleep(3 * time.Second)
		for i, p := range players { // Each begins while the earlier ones ask for nothing.
			var err error
			links[i], err = p.open(t.Context())
			require.NoError(t, err)
			require.NoError(t, p.chunk(t.Context(), links[i], 0))
		}
		time.Sleep(15 * time.Second)
		s.radio.lost.Store(true)
		s.modem.lost.Store(true)
		take(1, 6)
	})
}

// seekWildly has a player jump about in one film after another, and never wait for long.
func (p *player) seekWildly(ctx context.Context, films []int) {
	for turn := 0; ctx.Err() == nil; turn++ {
		p.film = p.films[films[turn%len(films)]]
		links, err := p.open(ctx)
		for jump := 0; err == nil && jump < 8 && ctx.Err() == nil; jump++ {
			brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
			_ = p.chunk(brief, links, (turn+7*jump)%len(links))
			cancel()
			pause.For(ctx, 20*time.Millisecond)
		}
		pause.For(ctx, 100*time.Millisecond)
	}
}

func TestASeatThatSeeksWildlyInManyViewsStarvesNobodyOfTheModem(t *testing.T) {
	const honest, wild = 4, 20
	inBox(t, honest+wild, func(t *testing.T, s *street, box string) {
		s.radio.lost.Store(true)
		ctx, stop := context.WithCancel(t.Context())
		var seeking sync.WaitGroup
		for i := range wild { // The tablet's own seat has no limits at the server.
			seeking.Go(func() { s.newPlayer(box, 0).seekWildly(ctx, []int{honest + i, honest + (i+1)%wild}) })
		}
		r := s.ride(s.passengers(box, honest), false)
		stop()
		seeking.Wait()
		t.Log(r)
		require.Zero(t, r.stalled)
		require.Less(t, r.slowestStart, 3*time.Second)
	})
}
