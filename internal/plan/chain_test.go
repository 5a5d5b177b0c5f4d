package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// crowdedTown gives a town of 24 small disks with its first plan, and the input after a release of six
// popular titles, which want over half of every disk.
func crowdedTown(t *testing.T, seed uint64) (first *placement.Placement, released *plan.Input) {
	cfg := citygen.Default(24)
	cfg.Seed, cfg.HistoryS, cfg.WarmupS, cfg.ScoredS = seed, 600, 10, 60
	city, _, err := citygen.Generate(cfg)
	require.NoError(t, err)
	in := plan.FromCity(city, false)
	in.Tracks, in.Views = nil, nil
	for ap := range in.APs {
		in.APs[ap].Disk = 160 * 8000
	}
	publish := func(forecast float64) {
		track := chunk.Track{ID: chunk.TrackID(len(in.Tracks) + 1), Count: 40, Bytes: 8000, Seconds: 4}
		in.Tracks = append(in.Tracks, plan.Track{Track: track, Title: uint64(track.ID), Forecast: forecast})
	}
	for rank := range 30 {
		publish(1000 / float64(rank+1))
	}
	first, err = plan.First(in)
	require.NoError(t, err)
	for range 6 {
		publish(600)
	}
	return first, in
}

// chainOf gives the active placement, and then each link of the chain that leads on from it.
func chainOf(t *testing.T, in *plan.Input, fleet plan.Fleet, change plan.Change) []*placement.Placement {
	links := []*placement.Placement{fleet.Active}
	for more := true; more; {
		r, err := plan.Replan(in, fleet, change)
		require.NoError(t, err)
		fleet.Active, more = r.Placement, r.More
		links, change = append(links, r.Placement), plan.Change{}
		require.Less(t, len(links), 100)
	}
	return links
}

// census counts the required copies of each chunk that has any.
func census(p *placement.Placement) (copies map[chunk.ID]int, total int) {
	copies = map[chunk.ID]int{}
	for ap, share := range p.Shares {
		if p.Unconfirmed[ap] {
			continue
		}
		for id := range share.Chunks() {
			copies[id]++
			total++
		}
	}
	return copies, total
}

func TestAChainFreesOnlyTheRoomThatItsNextLinkNeeds(t *testing.T) {
	for seed := range uint64(4) {
		first, in := crowdedTown(t, seed+1)
		links := chainOf(t, in, plan.Fleet{Active: first}, plan.Change{})
		_, before := census(first)
		_, opened := census(links[1])
		require.Greater(t, opened, before*95/100, "the reserve is nearly enough for the first title")
		for _, link := range links {
			_, total := census(link)
			require.Greater(t, total, before*86/100, "a new title takes a tenth of the disks")
		}
	}
}

func TestChunksThatTheNewPlanLeavesOutGoLast(t *testing.T) {
	first, in := crowdedTown(t, 1)
	links := chainOf(t, in, plan.Fleet{Active: first}, plan.Change{})
	had, _ := census(first)
	gone := func(link *placement.Placement) (n int) {
		copies, _ := census(link)
		for id := range had {
			if copies[id] == 0 {
				n++
			}
		}
		return n
	}
	newTitle := slices.IndexFunc(links, func(link *placement.Placement) bool {
		return link.Table.Entry(31) != nil && link.Table.Entry(31).Count() > 0
	})
	require.Less(t, gone(links[newTitle]), gone(links[len(links)-1])/10)
}

func TestALinkKeepsALastCopyWhileItsNewHoldersCannotFetchIt(t *testing.T) {
	idle := slices.Repeat([]int64{500_000}, 24)
	slow := []int32{1, 5, 9, 13, 17, 21}
	for _, ap := range slow {
		idle[ap] = 600
	}
	kept := 0
	for seed := range uint64(4) {
		first, in := crowdedTown(t, seed+1)
		in.Tracks = in.Tracks[:30]
		// Each share goes to the next access point, so every chunk with one copy changes hands.
		moved := placement.New(first.Table, slices.Concat(first.Planned[1:], first.Planned[:1]))
		links := chainOf(t, in, plan.Fleet{Active: first, Slow: slow, Idle: idle}, plan.Change{Back: moved})
		last := links[len(links)-1]
		had, _ := census(first)
		planned, _ := census(placement.New(last.Table, last.Planned))
		for i, link := range links[1:] {
			copies, _ := census(link)
			for id := range planned {
				require.True(t, had[id] == 0 || copies[id] > 0, "seed %d: link %d has no copy of %v", seed, i+1, id)
			}
			for _, ap := range slow {
				require.Zero(t, link.Shares[ap].BytesBeyond(links[i].Shares[ap]), "one chunk takes it longer than the link takes the others")
			}
		}
		for _, share := range last.Shares {
			kept += len(share.Singles())
		}
	}
	require.Positive(t, kept)
}

func TestAChainEndsWithEveryShareAsPlanned(t *testing.T) {
	for seed := range uint64(4) {
		first, in := crowdedTown(t, seed+1)
		in.Tracks = in.Tracks[:30]
		// Whole disks change hands, so a link's old copies take the room of its new ones.
		moved := placement.New(first.Table, slices.Concat(first.Planned[1:], first.Planned[:1]))
		links := chainOf(t, in, plan.Fleet{Active: first}, plan.Change{Back: moved})
		last := links[len(links)-1]
		for ap, planned := range last.Planned {
			require.Equal(t, planned.Digest(), last.Shares[ap].Digest(), "seed %d, access point %d", seed+1, ap)
		}
	}
}
