package guide_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// A town is a planned city whose access points are all heard from.
type town struct {
	guide.City
	placed *placement.Placement
	files  *scenario.City
}

func planned(files *scenario.City) (t town, err error) {
	t.files = files
	t.placed, err = plan.First(plan.FromCity(files, false))
	if err != nil {
		return t, err
	}
	aps := len(files.APs)
	t.City = guide.City{
		Number: placement.Number{Era: 1, Serial: 1}, Placement: t.placed, Tree: t.placed.Tree(),
		Flow: flow.Build(aps, files.History.Vehicles), Bulletin: flow.NewBulletin(aps),
	}
	for ap := range int32(aps) {
		t.Bulletin.Set(ap, flow.Load{Crowd: float32(ap % 7)})
	}
	return t, nil
}

var generated = sync.OnceValues(func() (town, error) {
	config := citygen.Default(600)
	config.Titles = 200
	files, _, err := citygen.Generate(config)
	if err != nil {
		return town{}, err
	}
	return planned(files)
})

func newTown(t *testing.T) town {
	made, err := generated()
	require.NoError(t, err)
	made.Bulletin = slices.Clone(made.Bulletin)
	return made
}

// rides asks as tablets do, at each contact of the first vehicles. Every third one knows its route.
func (c *town) rides(vehicles int, visit func(*guide.Ask, *guide.Answer)) {
	history := c.files.History.Vehicles
	for n, vehicle := range history[:min(vehicles, len(history))] {
		ask := guide.Ask{From: flow.None, AP: flow.None}
		for _, track := range plan.CityLadder(c.files, int32(n*n%len(c.files.Titles))) {
			ask.Tracks, ask.Count = append(ask.Tracks, track.ID), track.Count
		}
		var ways [][]int32
		for i, contact := range vehicle.Contacts[:min(len(vehicle.Contacts), 20)] {
			ask.Before, ask.From = ask.From, ask.AP
			ask.AP, ask.Seed = contact.AP, ask.Seed*6364136223846793005+1442695040888963407
			ask.Route = nil
			for _, ahead := range vehicle.Contacts[i+1:] {
				if n%3 == 0 && len(ask.Route) < guide.KnownHops {
					ask.Route = append(ask.Route, ahead.AP)
				}
			}
			ask.Kept = stillPossible(ways, &ask)
			var answer guide.Answer
			c.Answer(&ask, &answer)
			visit(&ask, &answer)
			ways, ask.Number = followed(&ask, &answer), answer.Number
		}
	}
}

func stillPossible(ways [][]int32, ask *guide.Ask) [][]int32 {
	count, _ := guide.Shape(len(ask.Route) > 0)
	if len(ways) != count {
		return nil
	}
	kept := make([][]int32, count)
	for i, way := range ways {
		if len(way) > 2 && way[1] == ask.AP && (len(ask.Route) == 0 || way[2] == ask.Route[0]) {
			kept[i] = way[1:]
		}
	}
	return kept
}

// followed gives the access points of each whole way, and then the one that it leads to.
func followed(ask *guide.Ask, answer *guide.Answer) (ways [][]int32) {
	for i, w := range answer.Ways {
		way := []int32{ask.AP}
		if len(w.Loads) > len(w.New) {
			way = slices.Clone(ask.Kept[i])
		}
		for _, hop := range w.New {
			way = append(way, hop.To)
		}
		ways = append(ways, way)
	}
	return ways
}

func encodedSize(t testing.TB, message any) int {
	encoded, err := wire.CBOR.Marshal(message)
	require.NoError(t, err)
	return len(encoded)
}

func TestWaysFollowTheRoadsWithTheirLoadsAndCopies(t *testing.T) {
	c, keptHops := newTown(t), 0
	c.rides(12, func(ask *guide.Ask, answer *guide.Answer) {
		require.NoError(t, ask.Check())
		track, held := chunk.Track{ID: ask.Tracks[0]}, chunk.NewSet(ask.Count)
		for i, way := range followed(ask, answer) {
			w := answer.Ways[i]
			kept := len(w.Loads) - len(w.New)
			keptHops += kept
			require.Len(t, way, len(w.Loads)+1)
			for n, ap := range way[:len(w.Loads)] {
				require.Equal(t, c.Bulletin.Entry(ap), w.Loads[n])
				if n < kept {
					continue
				}
				c.placed.Held(ap, &track, held)
				require.Equal(t, held, chunk.Set(w.Copies[(n-kept)*len(held):][:len(held)]))
				if n < len(ask.Route) {
					require.Equal(t, ask.Route[n], way[n+1])
				} else if way[n+1] != flow.None {
					require.True(t, slices.ContainsFunc(c.Flow.TurnsAt(ap), func(turn flow.Turn) bool { return turn.To == way[n+1] }))
				}
			}
		}
		require.Empty(t, answer.Proofs)
	})
	require.Positive(t, keptHops)
}

func TestANewPlacementStartsTheWaysAfresh(t *testing.T) {
	c := newTown(t)
	newer := c.City
	newer.Number = c.Number.Next()
	c.rides(6, func(ask *guide.Ask, same *guide.Answer) {
		require.Equal(t, ask.Kept == nil, len(same.Density) > 0)
		var answer guide.Answer
		newer.Answer(ask, &answer)
		require.Equal(t, newer.Number, answer.Number)
		require.Len(t, answer.Density, guide.Blocks(ask.Count))
		for _, w := range answer.Ways {
			require.Len(t, w.New, len(w.Loads))
		}
	})
}

func TestWaysShowPrefetchAndAreToldAgainAsItGrows(t *testing.T) {
	c := newTown(t)
	track := plan.CityTrack(c.files, 0) // The first vehicle plays it.
	for ap := range c.Flow.APs() {
		c.Bulletin.Set(ap, flow.Load{StockDepth: 500})
	}
	c.Placement, c.Densities = nil, new(guide.Densities)
	c.rides(1, func(*guide.Ask, *guide.Answer) {}) // Its density is now known to be none.
	c.Prefetch = c.Prefetch.For([]demand.Hot{{Track: track.ID, Share: 0.02, Outline: demand.Outline{Count: track.Count, Seconds: 4}}})
	answers, afresh := 0, 0
	c.rides(1, func(_ *guide.Ask, answer *guide.Answer) {
		answers++
		if way := answer.Ways[0]; len(way.New) == len(way.Loads) {
			afresh++
			require.Greater(t, chunk.Set(way.Copies).Len(), 10*len(way.New))
			require.Positive(t, answer.Density[10])
		}
	})
	require.InDelta(t, answers/4, afresh, 2)
}

func TestEveryDarkNextTurnHasAProof(t *testing.T) {
	c, proved := newTown(t), 0
	for ap := int32(0); ap < c.Flow.APs(); ap += 2 {
		c.Bulletin.SetDark(ap)
	}
	record := placement.Record{Root: c.Tree.Root()}
	c.rides(12, func(ask *guide.Ask, answer *guide.Answer) {
		require.LessOrEqual(t, len(answer.Proofs), guide.MaxProofs)
		has := map[int32]bool{}
		for _, proof := range answer.Proofs {
			require.True(t, record.Names(proof.AP, c.placed.Share(proof.AP).Digest(), proof.Path))
			require.False(t, has[proof.AP] || proof.AP%2 == 1)
			has[proof.AP] = true
		}
		for _, turn := range c.Flow.TurnsAt(ask.AP) {
			require.Equal(t, turn.To%2 == 0, has[turn.To])
		}
		proved = max(proved, len(has))
	})
	require.Equal(t, guide.MaxProofs, proved)
}

func TestSizesAreWithinATenthOfTheEncodings(t *testing.T) {
	c := newTown(t)
	for range 2 {
		var asks, answers [2]int
		c.rides(30, func(ask *guide.Ask, answer *guide.Answer) {
			asks[0] += encodedSize(t, ask)
			asks[1] += ask.Bytes()
			answers[0] += encodedSize(t, answer)
			answers[1] += answer.Bytes()
		})
		require.InEpsilon(t, asks[0], asks[1], 0.1)
		require.InEpsilon(t, answers[0], answers[1], 0.1)
		c.Bulletin = nil // Then every answer has proofs.
	}
}

type everything struct{}

func (everything) Held(_ int32, _ *chunk.Track, into chunk.Set) {
	for i := range into {
		into[i] = math.MaxUint64
	}
}

func TestAnyAskThatPassesIsAnsweredWithinItsBounds(t *testing.T) {
	c, dice := newTown(t), rand.New(rand.NewPCG(1, 0))
	ap := func() int32 {
		return []int32{dice.Int32N(c.Flow.APs()), flow.None, math.MinInt32, math.MaxInt32}[dice.IntN(4)]
	}
	aps := func(most int) (list []int32) {
		for range most * dice.IntN(3) / 2 {
			list = append(list, ap())
		}
		return list
	}
	cities := []guide.City{c.City, {}, {Placement: everything{}, Tree: c.Tree, Flow: c.Flow}}
	for n := range 90 {
		tracks := 1 + dice.IntN(guide.MaxTracks)
		ask := &guide.Ask{Count: max(int32(guide.MaxChunks/tracks)>>dice.IntN(17), 1), Route: aps(guide.KnownHops), Number: c.Number}
		ask.Before, ask.From = ap(), ap()
		ask.Earlier = aps(guide.MostEarlier)
		ask.AP, ask.Tracks = ap(), slices.Repeat([]chunk.TrackID{chunk.TrackID(dice.Uint64() >> dice.IntN(64))}, tracks)
		ways, hops := guide.Shape(len(ask.Route) > 0)
		for range ways {
			ask.Kept = append(ask.Kept, aps(hops+1))
		}
		require.NoError(t, ask.Check())
		require.LessOrEqual(t, ask.Work(), guide.MaxWork)
		require.Less(t, encodedSize(t, ask), guide.MaxAskBytes/2)
		require.Equal(t, ask, ask.Clone())
		var answer guide.Answer
		cities[n%len(cities)].Answer(ask, &answer)
		require.Less(t, int64(encodedSize(t, answer)), ask.MaxAnswerBytes())
	}
}

func TestAsksOutOfBoundsAreRefused(t *testing.T) {
	one := []chunk.TrackID{1}
	for name, ask := range map[string]guide.Ask{
		"no track":        {Count: 1},
		"no chunk":        {Tracks: one},
		"too many tracks": {Tracks: make([]chunk.TrackID, guide.MaxTracks+1), Count: 1},
		"too many chunks": {Tracks: make([]chunk.TrackID, 2), Count: guide.MaxChunks/2 + 1},
		"a long route":    {Tracks: one, Count: 1, Route: make([]int32, guide.KnownHops+1)},
		"too many ways":   {Tracks: one, Count: 1, Kept: make([][]int32, guide.Guesses+1)},
		"a long way":      {Tracks: one, Count: 1, Kept: [][]int32{make([]int32, guide.GuessedHops+2)}},
	} {
		require.Error(t, ask.Check(), name)
	}
}
