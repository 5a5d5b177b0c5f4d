package drill_test

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/tablets"
)

// playLadder plays a town whose radios and cellular are too slow for the full rendition. It counts
// the log's rows by kind and rendition.
func playLadder(t *testing.T, change func(*drill.Options)) (*drill.Result, map[string]map[string]int) {
	options := town(t, citygen.Evening)
	city := options.City
	city.Ladder = []float64{1, 0.5, 0.25}
	bitrateMbps := 8 * float64(city.ChunkBytes) / city.ChunkS / 1e6
	city.RadioLinkMbps, city.CellularLinkMbps = bitrateMbps, bitrateMbps/2
	change(&options)
	path := filepath.Join(t.TempDir(), "log.csv")
	result, err := drill.Score(t.Context(), options, path)
	require.NoError(t, err)
	require.Positive(t, result.PlayedChunks)
	require.Zero(t, result.WrongChunks)

	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	require.NoError(t, err)
	kind, rendition := slices.Index(rows[0], "kind"), slices.Index(rows[0], "rendition")
	counts := map[string]map[string]int{}
	for _, row := range rows[1:] {
		if counts[row[kind]] == nil {
			counts[row[kind]] = map[string]int{}
		}
		counts[row[kind]][row[rendition]]++
	}
	return result, counts
}

func TestTabletsPlayTheLastResortWhereTheLadderIsTooLarge(t *testing.T) {
	t.Parallel()
	result, rows := playLadder(t, func(o *drill.Options) {
		o.City.Ladder, o.City.LastResort = []float64{1, 0.9}, 0.125
		o.City.RadioLinkMbps /= 2
	})
	require.Positive(t, result.LastResortShare)
	require.Positive(t, rows["handed"]["2"])
}

func TestTabletsStepDownALadder(t *testing.T) {
	t.Parallel()
	for _, policy := range []tablets.Kind{tablets.Full, tablets.Greedy} {
		t.Run(string(policy), func(t *testing.T) {
			t.Parallel()
			result, rows := playLadder(t, func(o *drill.Options) { o.Policy = policy })
			requireKept(t, result)
			require.Positive(t, result.ReducedShare)
			handed := rows["handed"]
			require.Equal(t, result.PlayedChunks, handed["0"]+handed["1"]+handed["2"])
			require.Positive(t, rows["pull"]["1"]+rows["pull"]["2"])
		})
	}
}

func TestAPinnedRenditionIsTheOnlyOneThatMoves(t *testing.T) {
	t.Parallel()
	result, rows := playLadder(t, func(o *drill.Options) { o.Rendition = new(2) })
	require.InDelta(t, 1, result.ReducedShare, 1e-9)
	for _, kind := range []string{"handed", "holds", "placed"} {
		require.Len(t, rows[kind], 1, kind)
		require.Positive(t, rows[kind]["2"], kind)
	}
}
