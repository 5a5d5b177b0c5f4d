package score_test

import (
	"compress/gzip"
	"io"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// town has one vehicle that crosses from east to west at 20 s, with views at 0 s and 30 s.
func town() (*scenario.City, *scenario.Live) {
	city := &scenario.City{
		Physics:   scenario.Physics{ChunkBytes: 1000, ChunkS: 4, StartupS: 2, ScoreFromS: 0, ScoreToS: 60},
		APs:       []scenario.AP{{Name: "a"}, {Name: `b,"2"`, District: 1}},
		Districts: []string{"east", "west"},
		Titles:    []scenario.Title{{Name: "film", Chunks: 100}},
	}
	live := &scenario.Live{
		Period: scenario.Period{
			Vehicles: []scenario.Vehicle{{Contacts: []scenario.Contact{{AP: 0, Leave: 20}, {AP: 1, Enter: 20, Leave: 60}}}},
			Views:    []scenario.View{{Name: "v0", Chunks: 4}, {Name: "v1", Start: 30, First: 10, Chunks: 2}},
		},
		Events: []scenario.Event{{At: 25, Kind: scenario.APDown, Target: 1}},
	}
	return city, live
}

func TestOnlyWholeChunksOverWiFiByTheirDeadlineAreOnTime(t *testing.T) {
	city, live := town()
	s := score.New(city, live, nil)
	shard := s.Shard()
	for _, r := range []score.Row{
		{Kind: score.Placed, Chunk: 0, End: 2, Bytes: 1000},
		{Kind: score.Placed, Chunk: 1, End: 3, Bytes: 400},
		{Kind: score.Passed, Chunk: 1, End: 4, Bytes: 600},
		{Kind: score.Pull, Chunk: 1, End: 4, Bytes: 600, From: score.Origin},
		{Kind: score.Placed, Chunk: 2, Start: 9, End: 10.1, Bytes: 1000},
		{Kind: score.Cellular, Chunk: 3, End: 5, Bytes: 1200},
		{Kind: score.Kept, View: 1, Chunk: 10, Start: 30, End: 30, Bytes: 1000},
		{Kind: score.Fill, End: 1, Bytes: 70, From: score.Origin},
		{Kind: score.Fill, End: 1, Bytes: 30, From: 1},
	} {
		shard.Add(r)
	}
	shard.Verdict(0.025)
	r := s.Result()
	require.EqualValues(t, 6, r.ScoredChunks)
	require.InDelta(t, 3.0/6, r.LateShare, 1e-9)
	require.InDelta(t, 5.0/6, r.PlacementMissShare, 1e-9)
	require.InDelta(t, 0.3, r.OriginLoad, 1e-9)
	require.InDelta(t, 0.2, r.CellularLoad, 1e-9)
	require.InDelta(t, 25, r.VerdictP99Ms, 0.1)
	require.Equal(t, []int64{100, 70}, []int64{r.FillBytes, r.OriginFillBytes})
	require.Equal(t, []int64{4, 2}, []int64{r.ByDistrict[0].ScoredChunks, r.ByDistrict[1].ScoredChunks})
	require.Equal(t, "crossing", r.ByDarkArea[1].Name)
	require.EqualValues(t, 2, r.ByDarkArea[1].ScoredChunks)
}

func TestStallsShiftLaterChunksUntilTheNextViewStarts(t *testing.T) {
	city, live := town()
	s := score.New(city, live, nil)
	p := s.Player(0)
	p.Play(3, 0) // a late start is a wait, not a stall
	p.Play(9, 0) // needed at 7
	chunk, at, ok := p.Need()
	require.True(t, ok)
	require.EqualValues(t, 2, chunk)
	require.InDelta(t, 13, at, 1e-9)
	require.InDelta(t, 30, p.End(), 1e-9)

	r := s.Result()
	require.InDelta(t, (2.0+17)/(2+17+8), r.StallShare, 1e-9)
	require.InDelta(t, 3, r.StartWaitP50S, 1e-9)
	require.InDelta(t, score.NeverStarted, r.StartWaitP99S, 1e-9)
	require.InDelta(t, score.NeverStarted, r.StartWaitP99ByMinuteS[0], 1e-9)
	require.Len(t, r.StartWaitP99ByMinuteS, int(math.Ceil(city.ScoreToS/60)))
	require.Equal(t, "west", r.WorstDistrict.Name)
	require.InDelta(t, 19, r.WorstViewsStallS, 1e-9)
}

func TestWithALadderAStartLastsUntilItsChunkIsHandedOver(t *testing.T) {
	city, live := town()
	city.Physics, live.Views = city.WithLadder(), live.Views[:1]
	s := score.New(city, live, nil)
	s.Player(0).Arrived(0.1)
	s.Player(0).Play(1.5, 0)
	require.InDelta(t, 1.5, s.Result().StartWaitP50S, 1e-9)
}

func TestTheLastResortIsScoredBelowTheLaddersScale(t *testing.T) {
	city, live := town()
	city.Physics, live.Views = city.WithLadder(), live.Views[:1]
	city.LastResort = scenario.UsualLastResort
	s := score.New(city, live, nil)
	s.Player(0).Arrived(0.1)
	for _, rung := range []int{0, 3, 4, 4} {
		s.Player(0).Play(1.5, rung)
	}
	r := s.Result()
	require.InDelta(t, 1.5, r.StartWaitP99S, 1e-9, "the wait lasts until the first chunk is handed over")
	require.InDelta(t, 0.75, r.ReducedShare, 1e-9)
	require.InDelta(t, 0.5, r.LastResortShare, 1e-9)
	const pictures, steps = 1 + 5.0/3 + 5.0/3, 1 + 2.0/3
	require.InDelta(t, (pictures+steps)/4, r.ViewingLoss, 1e-9)
}

func TestLogSplitsLongTransfersAndQuotesNames(t *testing.T) {
	city, live := town()
	path := filepath.Join(t.TempDir(), "log.csv.gz")
	log, err := score.CreateLog(path, city, live)
	require.NoError(t, err)
	s := score.New(city, live, log)
	s.Shard().Add(score.Row{Kind: score.Fill, Start: 1, End: 16, Bytes: 150, From: 1})
	s.Shard().Add(score.Row{Kind: score.Cellular, Start: 0.0126, End: 2, View: 1, Chunk: 7, Bytes: 5})
	s.Result()
	require.NoError(t, log.Close())

	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	require.NoError(t, err)
	text, err := io.ReadAll(unzipped)
	require.NoError(t, err)
	require.Equal(t, `kind,start_s,end_s,ap,view,title,chunk,bytes,from
fill,1.000,11.000,a,,,,100,"b,""2"""
fill,11.000,16.000,a,,,,50,"b,""2"""
cellular,0.013,2.000,,v1,film,7,5,
`, string(text))
}

func TestAViewThatIsForgottenIsScoredTheSameAndKeepsNoRecords(t *testing.T) {
	run := func(forgetAt ...float64) (*score.Result, score.Viewing) {
		city, live := town()
		s := score.New(city, live, nil)
		s.Shard().Add(score.Row{Kind: score.Placed, Chunk: 0, End: 2, Bytes: 1000})
		s.Player(0).Play(3, 0)
		s.Player(0).Play(9, 0) // after a stall of 2 s
		for _, at := range forgetAt {
			s.Forget(at)
		}
		s.Shard().Add(score.Row{Kind: score.Placed, View: 1, Chunk: 11, Start: 35, End: 36, Bytes: 1000})
		s.Player(1).Play(36, 0)
		return s.Result(), s.Player(0).Viewing(9)
	}
	whole, kept := run()
	forgotten, left := run(10, 31, 32)
	require.Equal(t, whole, forgotten)
	require.InDelta(t, 2, kept.Stalled, 1e-9)
	require.Zero(t, left.Stalled)
}
