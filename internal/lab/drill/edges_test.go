package drill_test

import (
	"bytes"
	"encoding/csv"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestAScenarioThatLeavesTheOriginDownIsStillAuditedAndScored(t *testing.T) {
	t.Parallel()
	options := town(t, citygen.Evening)
	options.Origins = 3
	options.Live.Events = []scenario.Event{{At: 15, Kind: scenario.OriginDown, Target: 0}, {At: 15, Kind: scenario.OriginDown, Target: 1}}
	play(t, options)
}

func TestASiteMayHaveNoDiskOrNoBackhaul(t *testing.T) {
	t.Parallel()
	options := town(t, citygen.Evening)
	options.Settle, options.City.APs[0].StorageGB, options.City.APs[1].BackhaulMbps = 0, 0, 0
	play(t, options)
}

func TestAnOriginWithoutPowerDeliversNothing(t *testing.T) {
	t.Parallel()
	const down, end = 4, 12
	options := town(t, citygen.Evening)
	options.Settle, options.City.ScoreToS = 0, end
	options.City.CellularLinkMbps /= 4 // A chunk then takes seconds to leave the tablet's buffers.
	for i := range options.City.APs {
		options.City.APs[i].StorageGB = 0
	}
	options.Live.Events = []scenario.Event{{At: down, Kind: scenario.OriginDown}}
	path := filepath.Join(t.TempDir(), "log.csv")
	_, err := drill.Score(t.Context(), options, path)
	require.NoError(t, err)
	log, err := os.ReadFile(path)
	require.NoError(t, err)
	rows, err := csv.NewReader(bytes.NewReader(log)).ReadAll()
	require.NoError(t, err)
	var last float64
	for _, row := range rows[1:] {
		kind, from := row[0], row[8]
		if kind == "cellular" || kind == "pull" && from == "" {
			end, err := strconv.ParseFloat(row[2], 64)
			require.NoError(t, err)
			last = max(last, end)
		}
	}
	require.Positive(t, last)
	require.Less(t, last, down+2.0)
}
