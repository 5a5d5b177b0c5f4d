package plan_test

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// largeCatalogue is a street city with a release, and titles enough to keep its cut-offs.
var largeCatalogue = sync.OnceValue(func() city {
	c := citygen.Default(100)
	c.Kind, c.Titles, c.Chunks, c.DiskShare, c.HistoryS, c.WarmupS, c.ScoredS = citygen.Release, 800, 200, 0.04, 1800, 60, 600
	return planned(citygen.Generate(c.Street()))
})

const rungs = 4

func nightFleet(active *placement.Placement) plan.Fleet {
	return plan.Fleet{Active: active, Down: make([]bool, len(active.Shares)), Idle: slices.Repeat([]int64{idleRate}, len(active.Shares))}
}

// allTracks lists the tracks from before and after the release, by their IDs.
func allTracks(c city) []plan.Track {
	tracks := append(c.input(false).Tracks, c.input(true).Tracks...)
	slices.SortFunc(tracks, func(a, b plan.Track) int { return int(a.ID) - int(b.ID) })
	return slices.CompactFunc(tracks, func(a, b plan.Track) bool { return a.ID == b.ID })
}

// newLadders gives the release's titles, the most watched first.
func newLadders(c city) [][]plan.Track {
	fresh := slices.DeleteFunc(c.input(true).Tracks, func(t plan.Track) bool { return !t.New })
	ladders := slices.Collect(slices.Chunk(fresh, rungs))
	slices.SortStableFunc(ladders, func(a, b []plan.Track) int { return int(1e9 * (b[0].Forecast - a[0].Forecast)) })
	return ladders
}

func byLevels(t *testing.T, in *plan.Input, fleet plan.Fleet, change plan.Change) *plan.Result {
	t.Helper()
	change.TitlesOnly, change.Judged = true, true
	r, err := plan.Replan(in, fleet, change)
	require.NoError(t, err)
	require.True(t, r.KeptCutOffs)
	return r
}

// stepsOf follows a change of titles to its last step, and checks that each fits.
func stepsOf(t *testing.T, in *plan.Input, fleet plan.Fleet, change plan.Change) (steps []*plan.Result) {
	t.Helper()
	change.TitlesOnly = true
	for more := true; more; change.Continues = true {
		require.Less(t, len(steps), 100)
		r, err := plan.Replan(in, fleet, change)
		require.NoError(t, err)
		require.True(t, r.KeptCutOffs)
		require.False(t, r.Placement.Table.InChain())
		if r.Stepped {
			requireFits(t, in, allTracks(largeCatalogue()), fleet, r)
		}
		fleet.Active, more, steps = r.Placement, r.More, append(steps, r)
	}
	return steps
}

func lastOf(steps []*plan.Result) *placement.Placement { return steps[len(steps)-1].Placement }

// requireSound checks that a plan overfills no disk, and that every title can be played from its smallest rung.
func requireSound(t *testing.T, in *plan.Input, p *placement.Placement) {
	t.Helper()
	for ap, capacity := range in.Capacities() {
		require.LessOrEqual(t, p.Planned[ap].Bytes(), capacity)
	}
	index := p.Index()
	for ladder := range slices.Chunk(in.Tracks, rungs) {
		smallest := ladder[rungs-1]
		for i := range smallest.Count {
			require.NotEmpty(t, index.Holders(chunk.ID{Track: smallest.ID, Index: i}, nil))
		}
	}
}

func TestAReleaseByLevelsIsAsGoodAsOneThatRanksAnew(t *testing.T) {
	c := largeCatalogue()
	in, fleet := c.input(true), nightFleet(c.first)
	ranked, err := plan.Replan(in, fleet, plan.Change{})
	require.NoError(t, err)
	require.False(t, ranked.KeptCutOffs)

	kept := byLevels(t, in, fleet, plan.Change{})
	requireFits(t, in, allTracks(c), fleet, kept)
	require.Less(t, kept.MissAfter, ranked.MissAfter+0.003)
	require.Less(t, kept.Bytes, ranked.Bytes*11/10)
	end := lastOf(stepsOf(t, in, fleet, plan.Change{}))
	requireSound(t, in, end)
	require.Less(t, missShare(t, in, end), ranked.MissAfter+0.003)
}

func TestStepsByLevelsKeepTheirBudgetsAndBringTheBestFirst(t *testing.T) {
	c := largeCatalogue()
	in, fleet := c.input(true), nightFleet(c.first)
	whole := byLevels(t, in, fleet, plan.Change{})
	const busy = 7
	fleet.Idle[busy] /= 4
	seconds := secondsFor(fleet, whole.Bytes) / 8
	steps := stepsOf(t, in, fleet, plan.Change{StepSeconds: seconds})
	judge, fetched, halfGainAt := plan.Judge(in), int64(0), whole.Bytes
	for _, step := range steps {
		for ap, bytes := range step.Incoming {
			require.LessOrEqual(t, float64(bytes), seconds*float64(fleet.Idle[ap]))
			fetched += bytes
		}
		if fetched < halfGainAt && judge(step.Placement) < (whole.MissBefore+whole.MissAfter)/2 {
			halfGainAt = fetched
		}
	}
	require.Less(t, halfGainAt, whole.Bytes/4)
	require.InEpsilon(t, whole.Bytes, fetched, 0.1)
	end := lastOf(steps)
	require.False(t, end.Table.Rises())
	require.NotEmpty(t, end.Shares[busy].Gaps())
	require.InDelta(t, whole.MissAfter, missShare(t, in, end), 0.003)
}

func TestAStepTakesWhatHasBeenFilledAheadAndDefersWhatItsDeadlineCannotBring(t *testing.T) {
	c := largeCatalogue()
	in, fleet := c.input(true), nightFleet(c.first)
	first := byLevels(t, in, fleet, plan.Change{StepSeconds: 1})
	require.Zero(t, first.Deferred)
	fleet.Active = first.Placement
	change := plan.Change{StepSeconds: 1, Seconds: secondsFor(fleet, first.Bytes) / 2, Continues: true}
	unfilled := byLevels(t, in, fleet, change)
	require.InDelta(t, 0.85, secondsFor(fleet, unfilled.Bytes)/change.Seconds, 0.1)
	require.InEpsilon(t, first.Bytes, unfilled.Bytes+unfilled.Deferred, 0.05)

	filled, risen := first.Bytes/10/int64(len(in.APs)), fleet.Active.Table.Risen()
	ahead := func(ap int) *placement.Share { return placement.NewShare(risen, fleet.Active.Planned[ap].Cuts(), nil) }
	fleet.Lacking = map[int]int64{}
	for ap, share := range fleet.Active.Shares {
		fleet.Lacking[ap] = ahead(ap).BytesBeyond(share) - filled
	}
	var asked, unforeseen int64
	step := byLevels(t, in, fleet, change)
	for ap, share := range step.Placement.Shares {
		asked, unforeseen = asked+step.Incoming[ap], unforeseen+share.BytesBeyond(ahead(ap))
	}
	require.InDelta(t, 0.85, float64(asked)/float64(first.Bytes/10), 0.15)
	require.Less(t, unforeseen, asked/20)
}

func TestOneTitleChangesNoOthersLevelsAndLeavesRepairsInPlace(t *testing.T) {
	c := largeCatalogue()
	in, fleet := c.input(false), nightFleet(c.first)
	fleet.Down[7] = true
	var standIns int64
	for more := true; more; {
		r := repaired(t, in, &fleet, plan.Bulk)
		standIns, more = standIns+r.Bytes, r.More
	}
	title := newLadders(c)[50]
	in.Tracks = append(in.Tracks[rungs:], title...)

	r := byLevels(t, in, fleet, plan.Change{Seconds: 3600})
	requireFits(t, in, allTracks(c), fleet, r)
	require.False(t, r.More)
	for _, e := range r.Placement.Table.Entries() {
		if e.Title != title[0].Title {
			require.Equal(t, fleet.Active.Table.Entry(e.Track).Spans, e.Spans)
		}
	}
	var ofTitle int64
	for ap, share := range r.Placement.Shares {
		for id := range share.Minus(fleet.Active.Shares[ap]) {
			require.Equal(t, title[0].Title, r.Placement.Table.Entry(id.Track).Title)
			ofTitle += r.Placement.Table.Entry(id.Track).Bytes
		}
	}
	require.Positive(t, ofTitle)
	require.Equal(t, ofTitle, r.Bytes)

	fleet.Active = r.Placement
	require.Less(t, repaired(t, in, &fleet, plan.Bulk).Bytes, standIns/10, "the stand-ins stay")
}

func TestManySmallChangesEndNearAPlanFromNothing(t *testing.T) {
	c := largeCatalogue()
	in, fleet := c.input(false), nightFleet(c.first)
	for i, title := range newLadders(c)[20:36] {
		in.Tracks = append(in.Tracks[i%2*rungs:], title...)
		fleet.Active = lastOf(stepsOf(t, in, fleet, plan.Change{}))
	}
	requireSound(t, in, fleet.Active)
	require.Zero(t, plan.Short(fleet.Active, nil))
	fresh, err := plan.First(in)
	require.NoError(t, err)
	require.Less(t, missShare(t, in, fleet.Active), missShare(t, in, fresh)+0.005)
}

func TestLevelsAreTheSameOnAnyNumberOfCores(t *testing.T) {
	c := largeCatalogue()
	many := byLevels(t, c.input(true), nightFleet(c.first), plan.Change{})
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	one := byLevels(t, c.input(true), nightFleet(c.first), plan.Change{})
	require.Equal(t, many.Placement.Tree().Root(), one.Placement.Tree().Root())
}

func TestCutOffsAreKeptOnlyForTheDisksAndTheCatalogueThatTheyWereMadeFor(t *testing.T) {
	for name, change := range map[string]func(*plan.Input){
		"new sites":      func(in *plan.Input) { in.APs = append(in.APs, in.APs[:3]...) },
		"a retired site": func(in *plan.Input) { in.APs[0].Disk = 0 },
		"few titles":     func(in *plan.Input) { in.Tracks = in.Tracks[:450*rungs] },
		"a longer title": func(in *plan.Input) { in.Tracks[0].Count = 5000 },
	} {
		t.Run(name, func(t *testing.T) {
			c := largeCatalogue()
			in, fleet := c.input(false), plan.Fleet{Active: c.first}
			in.Tracks = in.Tracks[rungs:]
			change(in)
			r, err := plan.Replan(in, fleet, plan.Change{TitlesOnly: true})
			require.NoError(t, err)
			require.False(t, r.KeptCutOffs)
		})
	}
}
