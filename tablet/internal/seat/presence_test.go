package seat

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

// A bus has seats with no views and no disk, in virtual time.
type bus struct {
	*Seats
	t     *testing.T
	taken int
}

type roomyEngine struct{ playback.Engine }

func (roomyEngine) Allowed() int64 { return 1 << 30 }
func (roomyEngine) Reserve(int64)  {}

func onBus(t *testing.T, test func(*bus)) {
	synctest.Test(t, func(t *testing.T) {
		tasks, store := task.NewGroup(), spool.New("", nil)
		defer tasks.Wait()
		defer tasks.Stop()
		meters := meter.New(tasks, store, 0)
		meters.Restore(nil)
		b := &bus{Seats: New(Config{OriginsTime: time.Now, Tasks: tasks, Spool: store, Engine: roomyEngine{}, Viewing: meters.Viewing}), t: t}
		b.Start()
		test(b)
	})
}

func (b *bus) board(address string) *Seat {
	time.Sleep(time.Millisecond)
	b.taken++
	s, err := b.Take(fmt.Sprint(b.taken), netip.MustParseAddr(address))
	require.NoError(b.t, err)
	return s
}

func (b *bus) has(s *Seat) bool {
	return len(b.those(func(other *Seat) bool { return other == s })) > 0
}

func TestAnAddressThatHasAllTheTurnsGivesWayToOthersAndNeverToItself(t *testing.T) {
	onBus(t, func(b *bus) {
		var first []*Seat
		for n := range MostPlaying {
			first = append(first, b.board(fmt.Sprint("fd00::", n+1))) // A host can take any address of its IPv6 network.
			require.NoError(t, b.Play(first[n]))
		}
		require.ErrorIs(t, b.Play(b.board("fd00::99")), ErrFull)
		for n := range MostPlaying - 1 {
			require.NoError(t, b.Play(b.board(fmt.Sprint("10.0.0.", n))))
			require.ErrorIs(t, b.Play(first[MostPlaying-1-n]), ErrFull, "its latest has stopped")
		}
		require.ErrorIs(t, b.Play(b.board("10.0.1.1")), ErrFull, "nobody loses their only one")
		require.NoError(t, b.Play(first[0]))
		require.NoError(t, b.Play(b.Own))
	})
}

func TestATurnOutlastsAPauseButNotAGlance(t *testing.T) {
	onBus(t, func(b *bus) {
		watches, glances := b.board("10.0.0.2"), b.board("10.0.0.2")
		for range 60 {
			time.Sleep(4 * time.Second)
			require.NoError(t, b.Play(watches))
		}
		require.NoError(t, b.Play(glances))
		time.Sleep(mostTurn - time.Second)
		require.True(t, b.IsPlaying(watches))
		require.False(t, b.IsPlaying(glances))
		time.Sleep(time.Second)
		require.False(t, b.IsPlaying(watches))
	})
}

func TestAFloodDisplacesOnlyItsOwnSeats(t *testing.T) {
	onBus(t, func(b *bus) {
		before := b.board("10.0.0.66")
		for range MostKept {
			b.board("10.0.0.66")
		}
		elsewhere, playing := b.board("10.0.0.2"), b.board("10.0.0.66")
		require.NoError(t, b.Play(playing))
		for range 4 * MostKept {
			b.board("10.0.0.66")
		}
		require.True(t, b.has(before) && b.has(elsewhere) && b.has(playing))
		require.Len(t, b.those(anybody), MostKept)
	})
}

func TestSilenceEndsASeat(t *testing.T) {
	onBus(t, func(b *bus) {
		leaves, stays := b.board("10.0.0.2"), b.board("10.0.0.2")
		time.Sleep(LeftAfter - time.Minute)
		require.True(t, b.has(leaves))
		require.Equal(t, stays, b.Find("2", netip.MustParseAddr("10.0.0.3")))
		time.Sleep(2 * time.Minute)
		require.False(t, b.has(leaves))
		require.True(t, b.has(stays))
		require.ErrorIs(t, leaves.Bookmarks.Put("", Bookmark{Title: "late"}), ErrLeft)
	})
}

func TestWhoeverHasPausedGetsASpareTurnAndStopsNobody(t *testing.T) {
	onBus(t, func(b *bus) {
		var paused, flood []*Seat
		for range spareTurns + 1 {
			paused = append(paused, b.board("10.0.0.2"))
		}
		for range 20 {
			for _, s := range paused {
				require.NoError(t, b.Play(s))
			}
			time.Sleep(4 * time.Second)
		}
		time.Sleep(mostTurn)
		for n := range MostPlaying {
			flood = append(flood, b.board("10.0.0.2"))
			require.NoError(t, b.Play(flood[n]))
		}
		require.ErrorIs(t, b.Play(b.board("10.0.0.2")), ErrFull)
		for _, s := range append(paused[:spareTurns:spareTurns], flood...) {
			require.NoError(t, b.Play(s))
		}
		require.ErrorIs(t, b.Play(paused[spareTurns]), ErrFull)
	})
}

func TestANewcomerTakesTheTurnOfAFilmThatWasClosed(t *testing.T) {
	for name, c := range map[string]struct {
		films       int
		each, since time.Duration
	}{
		"just now":           {2, 24 * time.Second, 0},
		"a while ago":        {2, 24 * time.Second, 20 * time.Second},
		"after some glances": {onePlayers, 4 * time.Second, 0},
		"after many films":   {onePlayers + 2, 4 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			onBus(t, func(b *bus) {
				var others []*Seat
				watch := func(s *Seat, lasts time.Duration) {
					for end := time.Now().Add(lasts); ; time.Sleep(4 * time.Second) {
						for _, s := range append(others, s) {
							require.NoError(t, b.Play(s))
						}
						if !time.Now().Before(end) {
							return
						}
					}
				}
				watch(b.board("10.0.1.1"), time.Minute)
				for range c.films - 2 {
					watch(b.board("10.0.1.1"), c.each)
				}
				last := b.board("10.0.1.1")
				watch(last, c.since)
				for _, playing := b.Count(); playing < MostPlaying; _, playing = b.Count() {
					others = append(others, b.board(fmt.Sprint("10.0.0.", playing)))
					watch(last, 0)
				}
				require.NoError(t, b.Play(b.board("10.0.2.1")))
				watch(last, time.Minute)
			})
		})
	}
}
