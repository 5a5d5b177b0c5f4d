package drill_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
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

// judgeRequests judges a run in which one vehicle is in range of access point 0 for its first 10 s. Its tablet, number 7,
// records the events, whose times count from the run's start.
func judgeRequests(t *testing.T, entries []trace.Entry, events ...history.Event) *drill.Result {
	const zero = 1000
	options := town(t, citygen.Evening)
	options.Live.Vehicles[0].Contacts = []scenario.Contact{{AP: 0, Enter: 0, Leave: 10}, {AP: 1, Enter: 10, Leave: 20}}
	records, err := trace.Create(options.Dir, "field")
	require.NoError(t, err)
	records.Add(trace.Entry{Run: &trace.Run{Zero: zero * 1e6, End: (zero + 30) * 1e6, Renditions: trace.Renditions{Count: 1}}})
	records.Add(trace.Entry{Rider: &trace.Rider{Tablet: 7}})
	for _, e := range entries {
		records.Add(e)
	}
	require.NoError(t, records.Close())
	tablet, err := history.Create(filepath.Join(options.Dir, "tablet0.history"))
	require.NoError(t, err)
	for _, e := range events {
		e.At, e.Tablet = zero+e.At, 7
		tablet.Record(e)
	}
	require.NoError(t, tablet.Close())
	result, err := drill.Judge(options.City, options.Live, options.Dir, "")
	require.NoError(t, err)
	return result
}

func TestARequestThatARoamEndsBreaksNoAdmission(t *testing.T) {
	admitted := func(kind history.Kind, at, took float64) history.Event {
		return history.Event{At: at, Kind: kind, Took: 0.85, Request: history.Request{Admitted: 0.01, Deadline: 60, Ended: took}}
	}
	result := judgeRequests(t, nil, admitted(history.GaveUp, 5, 2), admitted(history.GaveUp, 10.85, 9), admitted(history.GaveUp, 10.85, 8))
	require.Equal(t, 2, result.Roamed)
	require.Equal(t, 1, result.Requests.GivenUp, "the access point fell silent in range")
	require.InDelta(t, 2000, result.VerdictP99Ms, 20)
}

func TestEachViolationIsPrinted(t *testing.T) {
	var printed bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&printed, nil)))
	waits := slices.Repeat([]history.Event{{At: 1, Kind: history.FellBack, Took: 2}}, 30)
	result := judgeRequests(t, []trace.Entry{{Arrival: &trace.Arrival{Seconds: 3, Wrong: true}}}, waits...)
	require.Equal(t, 31, result.Violations)
	require.Equal(t, 30, strings.Count(printed.String(), `msg=violation promise="a prompt no"`))
	require.Equal(t, 1, strings.Count(printed.String(), `msg=violation promise="right bytes"`))
}

func TestAViolationSaysWhetherAMachineWasStarved(t *testing.T) {
	var printed bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&printed, nil)))
	wait := func(at float64) history.Event { return history.Event{At: at, Kind: history.FellBack, Took: 2} }
	result := judgeRequests(t, []trace.Entry{
		{Machine: &trace.Machine{Index: 1, StealS: 3, Lag: trace.Lag{Packets: 200, LatePackets: 50}}},
		{Stall: &trace.Stall{Machine: 1, From: 1003e6, To: 1004.5e6}},
	}, wait(2), wait(5), wait(9))
	require.Equal(t, 3, result.Violations, "they all count")
	require.Equal(t, drill.Timekeeping{StarvedS: 1.5, StealS: 3, ViolationsWhileStarved: 1, Packets: 200, LatePacketShare: 0.25,
		Machines: []drill.MachineTime{{Machine: 1, StarvedS: 1.5, StealS: 3}}}, result.Timekeeping)
	lines := strings.Split(printed.String(), "\n")
	require.Contains(t, lines[0], "starved=no")
	require.Contains(t, lines[1], `starved="machine 1 for 1.50 s"`)
	require.Contains(t, lines[2], "starved=no")
	require.Contains(t, lines[3], "fell behind")
}

func TestAWaitIsNotPutDownToAMachineThatHadNoPartInIt(t *testing.T) {
	wait := func(at float64) history.Event { return history.Event{At: at, Kind: history.FellBack, Took: 2} }
	result := judgeRequests(t, []trace.Entry{
		{Machine: &trace.Machine{Index: 0, Vehicles: []int32{0}}},
		{Machine: &trace.Machine{Index: 1, APs: []int32{0}}},
		{Machine: &trace.Machine{Index: 2, APs: []int32{1}}},
		{Stall: &trace.Stall{Machine: 0, From: 1001e6, To: 1001.5e6}},
		{Stall: &trace.Stall{Machine: 1, From: 1004e6, To: 1004.5e6}},
		{Stall: &trace.Stall{Machine: 2, From: 1000e6, To: 1010e6}},
	}, wait(2), wait(5), wait(9))
	require.Equal(t, 2, result.ViolationsWhileStarved)
}
