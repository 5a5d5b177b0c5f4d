package drill_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/internal/sim/score"
)

func TestWhatOtherMachinesMoveAfterTheRunIsNotLogged(t *testing.T) {
	options := town(t, citygen.Evening)
	at := func(seconds int64) trace.Time { return trace.At(time.Unix(1000+seconds, 0)) }
	records, err := trace.Create(options.Dir, "ap0")
	require.NoError(t, err)
	records.Add(trace.Entry{Run: &trace.Run{Zero: at(0), End: at(30), Renditions: trace.Renditions{Count: 1}}})
	records.Add(trace.Entry{Title: &trace.Title{}})
	records.Add(trace.Entry{Transfer: &trace.Transfer{Kind: score.Pull, From: 1, First: at(29), Last: at(31), Bytes: 1111}})
	records.Add(trace.Entry{Transfer: &trace.Transfer{Kind: score.Pull, From: 1, First: at(31), Last: at(32), Bytes: 2222}})
	require.NoError(t, records.Close())

	path := filepath.Join(t.TempDir(), "log.csv")
	_, err = drill.Judge(options.City, options.Live, options.Dir, path)
	require.NoError(t, err)
	log, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(log), ",1111,")
	require.NotContains(t, string(log), ",2222,")
}
