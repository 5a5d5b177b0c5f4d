package experience

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// street is a board that hears of one trip every 10 s, each by another vehicle.
type street struct {
	*Board
	now float64
}

func newStreet() *street {
	s := &street{Board: NewBoard()}
	s.Radios.SetFleet(12_000)
	return s
}

func (s *street) trips(n int, routed bool, passes ...Pass) {
	for range n {
		s.now += 10
		s.hearNew(s.now, &Report{Vehicle: fmt.Sprint(s.now), Line: "7", Routed: routed, Passes: append([]Pass{{AP: NoAP}}, passes...)})
	}
	s.Review(s.now)
}

func joined(ap int32) Pass             { return Pass{AP: ap} }
func missed(ap int32) Pass             { return Pass{AP: ap, Missed: true} }
func gave(ap int32, rate float32) Pass { return Pass{AP: ap, Bytes: rate, Seconds: 1} }

func TestADeadRadioIsQuietUntilSomeoneJoins(t *testing.T) {
	s := newStreet()
	s.trips(50, true, joined(0), joined(1), joined(2))
	s.trips(2, true, joined(0), missed(1), joined(2))
	require.Empty(t, s.Radios.Fault(1))
	s.trips(1, true, joined(0), missed(1), joined(2))
	require.Equal(t, Quiet, s.Radios.Fault(1))
	s.NoteFaults(s.now, make([]Finding, 3))
	require.Equal(t, []Suspect{{AP: 1, Fault: Quiet}}, s.Suspects(s.now, s.Lines()["7"]))

	s.hearNew(s.now, &Report{Passes: []Pass{joined(1)}}) // It joined before its last report.
	s.Review(s.now + 3600)
	require.Equal(t, Quiet, s.Radios.Fault(1))
	s.trips(1, true, joined(1))
	require.Empty(t, s.Radios.Fault(1))
}

func TestADeadRadioIsFoundWithoutRoutes(t *testing.T) {
	s := newStreet()
	s.trips(50, false, joined(0), joined(1), joined(2))
	s.trips(3, false, joined(0), joined(2))
	require.Equal(t, Quiet, s.Radios.Fault(1))
	require.Equal(t, 3.0, s.Fleet(s.now)[Misses])
}

func TestOneVehiclesTabletsAreOneWitness(t *testing.T) {
	s := newStreet()
	s.trips(50, true, joined(1))
	for range 8 {
		s.hearNew(s.now, &Report{Vehicle: "bus", Passes: []Pass{joined(0), missed(1)}})
	}
	require.Empty(t, s.Radios.Fault(1))
}

func TestASiteThatIsOftenMissedIsNotQuiet(t *testing.T) {
	for _, share := range []float64{0.01, 0.1, 0.3, 0.6} {
		s, rng := newStreet(), rand.New(rand.NewPCG(1, 1))
		for trip := range 5000 {
			s.hearNew(float64(trip), &Report{Passes: []Pass{{AP: NoAP}, {AP: 1, Missed: rng.Float64() < share}}})
			require.Empty(t, s.Radios.Fault(1), "trip %d, with %g missed", trip, share)
		}
	}
}

func TestASlowRadioIsOneThatEveryTabletFindsSlow(t *testing.T) {
	s := newStreet()
	s.trips(3, true, gave(0, 6e6), gave(1, 5e6), gave(2, 2e6))
	s.trips(2, true, gave(1, 3e5))
	require.Empty(t, s.Radios.Fault(1))
	s.trips(1, true, gave(1, 3e5))
	require.Equal(t, Slow, s.Radios.Fault(1))
	require.Empty(t, s.Radios.Fault(2))
	s.trips(1, true, gave(1, 4e6))
	require.Empty(t, s.Radios.Fault(1))
}

func TestFiguresLeaveTheWindowAndStayInTheTotal(t *testing.T) {
	b := NewBoard()
	b.hearNew(1000, &Report{Vehicle: "bus", Line: "7", Figures: map[Figure]float32{PlayedSeconds: 90, StalledSeconds: 10}})
	line := b.Lines()["7"].Figures(1200)
	require.InDelta(t, 0.1, line.StallShare(), 1e-9)
	b.Review(1001 + WindowSeconds)
	require.Zero(t, b.Fleet(1001+WindowSeconds))
	require.Empty(t, b.Vehicles())
	require.Equal(t, 10.0, b.Total[StalledSeconds])
}

func TestAWildReportIsBroughtWithinLimits(t *testing.T) {
	nan := float32(math.NaN())
	r := Report{
		Vehicle: strings.Repeat("é", 100), Line: "7\x1b[2J\xff",
		Figures: map[Figure]float32{PlayedSeconds: 1e30, Stalls: nan, Starts: -1, 200: 1},
		Passes:  append(make([]Pass, 100), Pass{AP: 1 << 30}, Pass{AP: -7, Missed: true}, Pass{AP: 1, Bytes: nan}, Pass{AP: 1, Bytes: 1}),
	}
	r.Tidy()
	require.NoError(t, CheckName(r.Vehicle))
	require.NoError(t, CheckName(r.Line))
	require.Equal(t, map[Figure]float32{PlayedSeconds: 576_000}, r.Figures)
	require.Len(t, r.Passes, MaxPasses)
	s := newStreet()
	s.Hear(1, &r)
	require.Zero(t, s.Radios.Rate(1))
}

// BenchmarkCity gives the time of a report, and of a review, among 60,000 vehicles on 300 lines.
func BenchmarkCity(b *testing.B) {
	board := NewBoard()
	board.Radios.SetFleet(12_000)
	reports := make([]Report, 60_000)
	for i := range reports {
		at := int32(i%300*39 + i/300)
		reports[i] = Report{
			Vehicle: fmt.Sprint("bus ", i), Line: fmt.Sprint(i % 300), Passes: []Pass{joined(at), gave(at+1, 5e6)},
			Figures: map[Figure]float32{PlayedSeconds: 15, InRung(0): 15, WatchedBytes: 1e7, Joins: 1},
		}
		board.hearNew(1000, &reports[i])
	}
	b.Run("report", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			board.hearNew(1000, &reports[i%len(reports)])
		}
	})
	b.Run("review", func(b *testing.B) {
		for b.Loop() {
			board.Review(1000)
		}
	})
}

var lastID atomic.Uint64

// hearNew gives a report an ID of its own.
func (b *Board) hearNew(now float64, r *Report) (Heard, bool) {
	r.ID = lastID.Add(1)
	return b.Hear(now, r)
}
