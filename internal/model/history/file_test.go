package history_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
)

func readAll(text string) (events []history.Event, err error) {
	for r := history.NewReader(strings.NewReader(text)); ; {
		e, err := r.Next()
		if errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, e)
	}
}

func TestARunMayEndInATornLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	stored := history.Event{At: 5, Kind: history.Stored, AP: 3, Track: 1<<63 + 1, Chunks: chunk.Set{1<<63 + 1}}
	for range 2 {
		w, err := history.Append(path)
		require.NoError(t, err)
		w.Record(stored)
		w.Record(history.Event{Kind: history.Booted})
		require.NoError(t, w.Close())
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		closingAt := strings.LastIndex(string(text), `{"roadside_history"`)
		require.NoError(t, os.Truncate(path, int64(closingAt-9)))
	}
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	events, err := readAll(string(text))
	require.NoError(t, err)
	require.Equal(t, []history.Event{stored, stored}, events)
}

const header, booted = `{"roadside_history":1}` + "\n", `{"at":1,"kind":"booted"}` + "\n"

func TestBadFilesAreRefused(t *testing.T) {
	for text, says := range map[string]string{
		"kind,start_s\n":                           "not a roadside history",
		`{"roadside_history":2}`:                   "format 2",
		header + "{\"at\n" + booted:                "line 2",
		header + `{"at":1,"placement":"AAAAAAA="}`: "placement",
	} {
		_, err := readAll(text)
		require.ErrorContains(t, err, says)
	}
}

func TestAFileSavedByAnEditorReadsTheSame(t *testing.T) {
	events, err := readAll("\ufeff" + strings.ReplaceAll(header+booted+"\n", "\n", "\r\n"))
	require.NoError(t, err)
	require.Len(t, events, 1)
}

func FuzzReader(f *testing.F) {
	f.Add(header + booted + `{"at":2,"kind":"offered","chunks":[5],"number":{"era":1,"serial":2}}`)
	f.Fuzz(func(t *testing.T, text string) {
		events, _ := readAll(text)
		require.LessOrEqual(t, len(events), strings.Count(text, "\n"))
	})
}

func TestEndlessLineIsRefused(t *testing.T) {
	zeros, err := os.Open("/dev/zero")
	require.NoError(t, err)
	defer zeros.Close()
	_, err = history.NewReader(zeros).Next()
	require.ErrorContains(t, err, "line 1 is longer than 256 MiB")
}
