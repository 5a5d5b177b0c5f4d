package drill_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/tablets"
)

func TestLinksFollowTheirSignalAndALadderIsHandedOver(t *testing.T) {
	t.Parallel()
	const signal, cellular = 0.2, 0.5
	options := town(t, citygen.Evening)
	city := options.City
	options.Settle, options.Policy = 0, tablets.Greedy
	options.RadioGuess = 2
	city.RadioProfile, city.Ladder = []float64{0.5, 0.5}, []float64{1, 0.5}
	for _, vehicle := range options.Live.Vehicles {
		for i := range vehicle.Contacts {
			vehicle.Contacts[i].Fade, vehicle.Contacts[i].CellularFade = 1-signal, 1-cellular
		}
	}
	path := filepath.Join(t.TempDir(), "log.csv")
	result, err := drill.Score(t.Context(), options, path)
	require.NoError(t, err)
	requireKept(t, result)

	radio := 0.5 * signal * scenario.BytesPerSecond(city.RadioLinkMbps)
	rates := map[string]float64{"placed": radio, "passed": radio, "cellular": cellular * scenario.BytesPerSecond(city.CellularLinkMbps)}
	rows := map[string]int{}
	for _, r := range readLog(t, path) {
		rows[r.kind]++
		if rates[r.kind] > 0 {
			const clockSlack = 0.1
			require.LessOrEqual(t, r.bytes, rates[r.kind]*(r.end-r.start+clockSlack)+float64(city.ChunkBytes)/4, "%+v", r)
		}
	}
	require.Positive(t, rows["placed"]+rows["passed"])
	require.Positive(t, rows["control"])
	require.GreaterOrEqual(t, rows["handed"], result.PlayedChunks)
}

type logRow struct {
	kind              string
	start, end, bytes float64
}

func readLog(t *testing.T, path string) (rows []logRow) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	records, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	require.NoError(t, err)
	for _, cells := range records[1:] {
		r := logRow{kind: cells[0]}
		_, err := fmt.Sscan(cells[1]+" "+cells[2]+" "+cells[7], &r.start, &r.end, &r.bytes)
		require.NoError(t, err)
		rows = append(rows, r)
	}
	return rows
}
