package floor_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// A sending is a view's next chunk, in one rendition.
type sending struct{ view, rung int }

// bestSchedule tries every order and every rung for the chunks that one radio has yet to send.
func bestSchedule(city *scenario.City, live *scenario.Live, left []int32, sent []sending) float64 {
	if slices.Max(left) == 0 {
		return lossOf(city, live, sent)
	}
	best := math.Inf(1)
	for view := range left {
		if left[view] == 0 {
			continue
		}
		left[view]--
		for rung := range city.Ladder {
			best = min(best, bestSchedule(city, live, left, append(sent, sending{view, rung})))
		}
		left[view]++
	}
	return best
}

// lossOf sends the chunks one after another, and has the product's own scorer judge them.
func lossOf(city *scenario.City, live *scenario.Live, sent []sending) float64 {
	scorer := score.New(city, live, nil)
	now := 0.0
	for _, s := range sent {
		contact := live.Vehicles[s.view].Contacts[0]
		now = max(now, live.Views[s.view].Start, float64(contact.Enter)+city.JoinS)
		now += float64(city.RungBytes(s.rung)) / scenario.BytesPerSecond(city.RadioLinkMbps*contact.Signal())
		scorer.Player(int32(s.view)).Play(now, s.rung)
	}
	return scorer.Result().ViewingLoss
}

func TestNoScheduleOfATinyRadioBeatsTheBound(t *testing.T) {
	var bounds, bests float64
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		city, live := parked(2, 1, 0.5)
		city.Titles = make([]scenario.Title, 2)
		city.Districts = []string{"all"}
		city.RadioLinkMbps = 2 + 5*r.Float64()
		city.RadioAPMbps = city.RadioLinkMbps
		city.ScoreFromS = float64(r.IntN(2) * 6)
		city.ScoreToS = float64(14 + r.IntN(30))
		for v := range live.Views {
			live.Views[v].Start = float64(v * r.IntN(4))
			live.Views[v].Chunks = 3
			live.Vehicles[v].Contacts[0].Enter = 4 * r.Float32()
			live.Vehicles[v].Contacts[0].Fade = r.Float32() / 2
		}
		best := bestSchedule(city, live, []int32{3, 3}, nil)
		bound := least(t, city, live, strict)
		require.LessOrEqual(t, bound, best, "seed %d", seed)
		bounds += bound
		bests += best
	}
	require.Greater(t, bounds, bests/5)
}

// deals gives every order of the titles.
func deals(titles []int32) (all [][]int32) {
	if len(titles) == 0 {
		return [][]int32{nil}
	}
	for i, title := range titles {
		for _, rest := range deals(slices.Delete(slices.Clone(titles), i, i+1)) {
			all = append(all, append(rest, title))
		}
	}
	return all
}

// Four vehicles pass some of three access points, which have no backhaul and room for one chunk each.
// Over all the ways to deal four one-chunk titles to them, no one placement does better than the bound.
func TestNoPlacementBeatsTheBoundOnAverage(t *testing.T) {
	const aps, titles = 3, 4
	var bounds, bests float64
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		city, live := parked(4)
		city.StartupS = 30
		city.ScoreToS = 40
		city.APs = slices.Repeat([]scenario.AP{{StorageGB: 0.003}}, aps)
		for v := range live.Views {
			live.Views[v].Chunks = 1
			live.Vehicles[v].Contacts = nil
			for stop, ap := range r.Perm(aps)[:1+r.IntN(2)] {
				enter := float32(10 * stop)
				live.Vehicles[v].Contacts = append(live.Vehicles[v].Contacts, scenario.Contact{AP: int32(ap), Enter: enter, Leave: enter + 10})
			}
		}
		all := deals([]int32{0, r.Int32N(2), 2, 3})
		// A placement's digits in base 4 are the titles on the access points.
		late := make([]float64, titles*titles*titles)
		bound := 0.0
		for _, deal := range all {
			for v, title := range deal {
				live.Views[v].Title = title
				for placement := range late {
					holds := func(c scenario.Contact) bool { return int32(placement>>(2*c.AP))%titles == title }
					if !slices.ContainsFunc(live.Vehicles[v].Contacts, holds) {
						late[placement] += 1 / float64(len(deal)*len(all))
					}
				}
			}
			bound += least(t, city, live, withDisks) / float64(len(all))
		}
		require.LessOrEqual(t, bound, slices.Min(late)+1e-6, "seed %d", seed)
		bounds += bound
		bests += slices.Min(late)
	}
	require.Greater(t, bounds, 0.8*bests)
}
