package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// requireFits checks what every result promises. Tracks must include those that were withdrawn.
func requireFits(t *testing.T, in *plan.Input, tracks []plan.Track, fleet plan.Fleet, r *plan.Result) {
	t.Helper()
	p, err := placement.Decode(r.Placement.Encode())
	require.NoError(t, err)
	require.Len(t, p.Shares, len(in.APs))
	for ap, s := range p.Shares {
		had := fleet.Active.Share(int32(ap))
		require.Equal(t, ap < len(fleet.Down) && fleet.Down[ap], p.Unconfirmed[ap])
		incoming := size(tracks, s, had)
		require.LessOrEqual(t, incoming, r.Incoming[ap], "access point %d", ap)
		if p.Unconfirmed[ap] {
			require.Zero(t, incoming)
		}
		if incoming > 0 {
			require.LessOrEqual(t, size(tracks, had, nil)+incoming, in.APs[ap].Disk, "access point %d", ap)
		}
		if fleet.Budget != nil {
			require.LessOrEqual(t, incoming, fleet.Budget[ap])
		}
	}
}

// holdings gives a track's chunks on each access point.
func holdings(p *placement.Placement, track *chunk.Track) (all []uint64) {
	for ap := range int32(len(p.Shares)) {
		held := chunk.NewSet(track.Count)
		p.Held(ap, track, held)
		all = append(all, held...)
	}
	return all
}

func TestReleaseIsAChainInWhichEachTitleMovesOnce(t *testing.T) {
	c := testCity()
	in, moves, links := c.input(true), map[chunk.TrackID]int{}, 0
	fleet := plan.Fleet{Active: c.first}
	for more := true; more; links++ {
		r, err := plan.Replan(in, fleet, plan.Change{})
		require.NoError(t, err)
		requireFits(t, in, append(c.input(false).Tracks, in.Tracks...), fleet, r)
		require.Equal(t, r.Placement.Shares[links].BytesBeyond(fleet.Active.Shares[links]), r.Incoming[links])
		for i := range in.Tracks {
			if track := &in.Tracks[i].Track; !slices.Equal(holdings(fleet.Active, track), holdings(r.Placement, track)) {
				moves[track.ID]++
				require.Equal(t, 1, moves[track.ID])
			}
		}
		fleet.Active, more = r.Placement, r.More
	}
	require.Greater(t, links, 1)
	fresh, err := plan.First(in)
	require.NoError(t, err)
	require.Less(t, missShare(t, in, fleet.Active), missShare(t, in, c.first)-0.02)
	require.Less(t, missShare(t, in, fleet.Active), missShare(t, in, fresh)+0.01)
}

func TestAFewFullDisksDoNotMakeLinksTiny(t *testing.T) {
	c := testCity()
	links := func(full int) (n int) {
		in, fleet := c.input(true), plan.Fleet{Active: c.first}
		for more := true; more && n < 100; n++ {
			r, err := plan.Replan(in, fleet, plan.Change{})
			require.NoError(t, err)
			fleet.Active, more = r.Placement, r.More
			for ap := range full {
				in.APs[ap].Disk = fleet.Active.Shares[ap].Bytes()
			}
		}
		return n
	}
	require.LessOrEqual(t, links(3), 3*links(0))
}

func TestSingleSwitchNeedsTheLargerReserve(t *testing.T) {
	c := testCity()
	before, after := c.input(false), c.input(true)
	_, err := plan.Replan(after, plan.Fleet{Active: c.first}, plan.Change{SingleSwitch: true})
	require.ErrorIs(t, err, plan.ErrNoRoom)

	before.Reserve, after.Reserve = plan.SingleSwitchReserve, plan.SingleSwitchReserve
	roomy, err := plan.First(before)
	require.NoError(t, err)
	r, err := plan.Replan(after, plan.Fleet{Active: roomy}, plan.Change{SingleSwitch: true})
	require.NoError(t, err)
	require.False(t, r.More)
	requireFits(t, after, append(before.Tracks, after.Tracks...), plan.Fleet{Active: roomy}, r)
}

func TestAnotherDaysTrafficMovesLittle(t *testing.T) {
	c := testCity()
	in := c.input(false)
	in.Vehicles = c.live.Vehicles
	r, err := plan.Replan(in, plan.Fleet{Active: c.first}, plan.Change{})
	require.NoError(t, err)
	require.Less(t, r.Bytes, in.Capacities()[0]*int64(len(in.APs))*2/100)
}

func TestNewTastesAreFollowedAndCanBeUndone(t *testing.T) {
	c := testCity()
	in := c.input(false)
	for i := range in.Tracks {
		in.Tracks[i].Forecast, in.Tracks[i].Views = float64(i*i), 0
	}
	follow := func(p *placement.Placement, change plan.Change) *placement.Placement {
		for more := true; more; change = (plan.Change{}) {
			r, err := plan.Replan(in, plan.Fleet{Active: p}, change)
			require.NoError(t, err)
			p, more = r.Placement, r.More
		}
		return p
	}
	followed := follow(c.first, plan.Change{})
	require.Less(t, missShare(t, in, followed), missShare(t, in, c.first)-0.1)
	undone := follow(followed, plan.Change{Back: c.first})
	require.Equal(t, c.first.Tree().Root(), placement.New(undone.Table, undone.Planned).Tree().Root())
}

func unevenTrack(r *rand.Rand, id chunk.TrackID) plan.Track {
	t := plan.Track{Track: chunk.Track{ID: id, Count: 1 + r.Int32N(40), Bytes: 100, Seconds: 4}, Title: uint64(id / 2), Forecast: r.ExpFloat64()}
	for start := float32(0); len(t.Sizes) < int(t.Count); start += 1 + 6*r.Float32() {
		t.Sizes, t.Starts = append(t.Sizes, 20+r.Int32N(160)), append(t.Starts, start)
	}
	return t
}

// smallerTrack gives a rung of the ladder that full is the top of.
func smallerTrack(full plan.Track, id chunk.TrackID, halvings int) plan.Track {
	small := plan.Track{Track: full.Track, Title: full.Title, Full: full.ID}
	small.ID, small.Bytes, small.Sizes = id, full.Bytes>>halvings, nil
	return small
}

// Ladders come and go at random, and the fleet comes to read rungs at some point.
func TestAnyHistoryOfLaddersEndsAtRest(t *testing.T) {
	for seed := range uint64(25) {
		t.Log("seed", seed)
		r := rand.New(rand.NewPCG(seed, 0))
		in := &plan.Input{APs: slices.Repeat([]plan.AP{{Disk: 4000, Backhaul: 50, Crowd: 30 * r.Float64()}}, 5), RadioRate: 100, SharedLanes: true}
		first, err := plan.First(in)
		require.NoError(t, err)
		var tracks []plan.Track
		fleet := plan.Fleet{Active: first, Down: make([]bool, len(in.APs))}
		step := stepper(t, in, &tracks, &fleet)
		for range 30 {
			switch r.IntN(6) {
			case 0, 1:
				full := unevenTrack(r, chunk.TrackID(len(tracks)+1))
				full.Title, full.Sizes = uint64(full.ID), nil
				ladder := []plan.Track{full, smallerTrack(full, full.ID+1, 1), smallerTrack(full, full.ID+2, 3)}
				tracks, in.Tracks = append(tracks, ladder...), append(in.Tracks, ladder...)
			case 2:
				in.Tracks = in.Tracks[min(3, len(in.Tracks)):]
			case 3:
				ap := r.IntN(len(in.APs))
				fleet.Down[ap] = !fleet.Down[ap]
			case 4:
				in.SharedLanes = false
			}
			if r.IntN(2) == 0 {
				step(plan.Replan(in, fleet, plan.Change{}))
			} else {
				step(plan.Repair(in, fleet, plan.Stage(r.IntN(4))))
			}
		}
		fleet.Down = nil
		for steps := 0; step(plan.Repair(in, fleet, plan.Bulk)) || step(plan.Replan(in, fleet, plan.Change{})); steps++ {
			require.Less(t, steps, 100)
		}
		require.Equal(t, !in.SharedLanes && len(in.Tracks) > 0, fleet.Active.Table.HasRungs())
		require.Zero(t, plan.Short(fleet.Active, nil))
	}
}

// stepper gives a function that checks a result, makes its placement the active one, and reports whether it had one.
func stepper(t *testing.T, in *plan.Input, tracks *[]plan.Track, fleet *plan.Fleet) func(*plan.Result, error) bool {
	return func(result *plan.Result, err error) bool {
		require.NoError(t, err)
		if result.Placement != nil {
			requireFits(t, in, *tracks, *fleet, result)
			fleet.Active = result.Placement
		}
		return result.Placement != nil
	}
}

// Titles and access points come and go at random, in mid-chain too. Every placement must fit, and
// once things are calm the planner must come to rest with all targets met.
func TestAnyHistoryEndsAtRest(t *testing.T) {
	for seed := range uint64(25) {
		t.Log("seed", seed)
		r, in := rand.New(rand.NewPCG(seed, 0)), &plan.Input{APs: slices.Repeat([]plan.AP{{Disk: 4000}}, 5)}
		first, err := plan.First(in)
		require.NoError(t, err)
		var tracks []plan.Track
		fleet := plan.Fleet{Active: first, Down: make([]bool, 99)}
		step := stepper(t, in, &tracks, &fleet)
		for range 30 {
			switch ap := r.IntN(len(fleet.Active.Shares)); r.IntN(7) {
			case 0, 1:
				tracks = append(tracks, unevenTrack(r, chunk.TrackID(len(tracks))))
				in.Tracks = append(in.Tracks, tracks[len(tracks)-1])
			case 2:
				if len(in.Tracks) > 2 { // A withdrawn track is known only by its mean chunk.
					tracks[in.Tracks[0].ID].Sizes, in.Tracks = nil, in.Tracks[1:]
				}
			case 3:
				fleet.Down[ap] = !fleet.Down[ap]
			case 4:
				in.APs = append(in.APs, plan.AP{Disk: r.Int64N(8000)})
			case 5:
				fleet.Active = fleet.Active.Clone()
				fleet.Active.Shares[ap] = fleet.Active.Shares[ap].Restrict(func(chunk.ID) bool { return r.IntN(3) > 0 })
			}
			fleet.Budget = slices.Repeat([]int64{r.Int64N(3000)}, len(in.APs))
			if r.IntN(2) == 0 {
				step(plan.Replan(in, fleet, plan.Change{}))
			} else {
				step(plan.Repair(in, fleet, plan.Stage(r.IntN(4))))
			}
		}
		fleet.Down, fleet.Budget = nil, nil
		for steps := 0; step(plan.Repair(in, fleet, plan.Bulk)) || step(plan.Replan(in, fleet, plan.Change{})); steps++ {
			require.Less(t, steps, 100)
		}
		require.Len(t, fleet.Active.Table.Entries(), len(in.Tracks))
		require.Zero(t, plan.Short(fleet.Active, nil))
	}
}
