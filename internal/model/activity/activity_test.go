package activity_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/activity"
)

func TestALogThatAKillCutShortKeepsItsWholeLines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	start := time.Date(2030, 1, 31, 18, 0, 0, 1000, time.UTC)
	piece := activity.Entry{Kind: activity.Pull, Start: start, End: start.Add(time.Second), AP: -1, Track: 1<<63 + 1, Chunk: 2, Bytes: 3e6}
	w, err := activity.Append(path)
	require.NoError(t, err)
	w.Add(piece)
	w.Add(piece)
	require.NoError(t, w.Close())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-9))

	var got []activity.Entry
	require.NoError(t, activity.Read(path, func(e activity.Entry) { got = append(got, e) }))
	require.Equal(t, []activity.Entry{piece}, got)
}
