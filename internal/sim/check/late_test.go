package check_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/sim/check"
)

func TestAPlacementIsActiveFromItsFirstEffect(t *testing.T) {
	for at, violations := range map[int]int{12: 1, 13: 0} { // before and after the share is verified
		for _, effect := range []int{15, 17} {
			h := honest(t)
			early := h[effect]
			early.At = h[at].At - 0.5
			require.Equal(t, violations, judge(t, slices.Insert(h, at, early)).Violations, "%s before event %d", early.Kind, at)
		}
	}
}

func TestAnOldVerificationDoesNotOutlastAWipe(t *testing.T) {
	for kept, violations := range map[uint64]int{0b0101: 0, 0b0001: 1, 0: 1} {
		h := append(honest(t)[:7],
			history.Event{At: 1010, Kind: history.Booted},
			history.Event{At: 1010, Kind: history.Stored, Track: 1, Chunks: chunk.Set{kept}},
			history.Event{At: 1011, Kind: history.Proposed, Digest: 2, Placement: place(t, second, first, 0)},
			history.Event{At: 1012, Kind: history.Activated, Number: second, Digest: 2})
		require.Equal(t, violations, judge(t, h).Promises[check.OnePlacement-1].Violations, "the disk kept %b", kept)
	}
}

func TestAPlaybackKeepsItsVersionThroughARestart(t *testing.T) {
	addressed := func(tablet, version uint64) history.Event {
		return history.Event{At: 1030, Kind: history.Addressed, Tablet: tablet, Digest: 7, Title: "film", Version: version}
	}
	older := history.Event{At: 1031, Kind: history.Played, Tablet: 9, Track: 1, Hash: 10}
	newer := history.Event{At: 1031, Kind: history.Played, Tablet: 9, Track: 2, Hash: 20}
	require.Zero(t, judge(t, append(honest(t), addressed(0, 1), addressed(9, 1), older)).Violations)
	for says, restarted := range map[string][]history.Event{
		"got a chunk of": {addressed(9, 1), newer}, "went on with": {addressed(9, 2), newer}, "never began": {newer},
	} {
		examples := judge(t, append(append(honest(t), addressed(0, 1)), restarted...)).Promises[check.RightBytes-1].Examples
		require.Len(t, examples, 1, says)
		require.Contains(t, examples[0], says)
	}
}

func TestAnEarlierTabletTakesUpOnlyAPlaybackThatItBegan(t *testing.T) {
	played := func(run, view uint64, version int) history.Event {
		return history.Event{Kind: history.Played, Tablet: run, View: view, Track: chunk.TrackID(version), Hash: history.Hash(10 * version)}
	}
	// Run 1 begins version 1, and run 0, of another tablet, begins both.
	for name, c := range map[string]struct {
		after []history.Event
		says  string
	}{
		"it goes on":               {[]history.Event{played(2, 1, 1), played(2, 1, 1)}, ""},
		"through two restarts":     {[]history.Event{played(2, 1, 1), played(3, 1, 1)}, ""},
		"on another version":       {[]history.Event{played(2, 1, 2)}, "version 2 in a playback that never began"},
		"and changes version then": {[]history.Event{played(2, 1, 1), played(2, 1, 2)}, "got a chunk of"},
		"as two playbacks":         {[]history.Event{played(2, 1, 1), played(2, 2, 1)}, "never began"},
	} {
		other := honest(t)
		began := history.Event{At: other[7].At, Kind: history.Began, Tablet: 1, Title: "film", Version: 1}
		for i := range c.after {
			c.after[i].At = 1030 + float64(i)
		}
		var paths []string
		for _, events := range [][]history.Event{other, append([]history.Event{began}, c.after...)} {
			path := filepath.Join(t.TempDir(), "history")
			w, err := history.Create(path)
			require.NoError(t, err)
			for _, e := range events {
				w.Record(e)
			}
			require.NoError(t, w.Close())
			paths = append(paths, path)
		}
		report, err := check.Files(check.DefaultSlack, paths...)
		require.NoError(t, err)
		if c.says == "" {
			require.Zero(t, report.Violations, name)
		} else {
			require.Equal(t, 1, report.Violations, name)
			require.Contains(t, report.Promises[check.RightBytes-1].Examples[0], c.says, name)
		}
	}
}
