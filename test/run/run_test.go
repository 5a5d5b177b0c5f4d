package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachTestIsInExactlyOneJob(t *testing.T) {
	all := []string{"TestA", "TestAB", "TestKnownIssueC", "FuzzD"}
	for _, dir := range []string{"tablet", "internal/base/table"} {
		var ran []string
		for _, known := range []bool{false, true} {
			for _, j := range (suite{dir: dir, known: known}).jobs(all, regexp.MustCompile("")) {
				ran = append(ran, j.tests...)
			}
		}
		require.ElementsMatch(t, all, ran)
	}
}

func TestEveryPackageThatASetNamesExists(t *testing.T) {
	for _, s := range []set{split, raced, onDisk, computing} {
		for _, dir := range s {
			require.DirExists(t, filepath.Join("../..", dir))
		}
	}
	require.True(t, raced.has("internal/keep/origin/member/admit"))
	require.False(t, raced.has("internal/keep/blob/s3"))
}

func TestAJobThatDoesNotEndWellFailsTheRun(t *testing.T) {
	for log, want := range map[string]string{
		"--- FAIL: TestA (1s)\n    --- FAIL: TestA/b (1s)\nFAIL\n": "2 passed, 1 failed",
		"--- FAIL: TestA (1s)\npanic: oh\n":                        "0 passed, 3 failed",
		"WARNING: DATA RACE\nPASS\n":                               "0 passed, 3 failed",
		"":                                                         "0 passed, 3 failed",
	} {
		var out strings.Builder
		logs := t.TempDir()
		r, err := newReport(&out, logs)
		require.NoError(t, err)
		r.add(job{name: "some/package", tests: []string{"TestA", "TestB", "TestC"}}, outcome{log: log, err: errors.New("exit status 1")})
		require.ErrorIs(t, r.finish(), errTestsFailed)
		require.Contains(t, out.String(), want)
		require.Contains(t, out.String(), log)
		kept, err := os.ReadFile(filepath.Join(logs, "some-package.1.log"))
		require.NoError(t, err)
		require.Equal(t, log, string(kept))
	}
}

func TestALongLogIsShownFromItsFirstVerdict(t *testing.T) {
	noise := strings.Repeat("level=INFO\n", 1000)
	shown := excerpt(noise + "Error Trace: here\n" + noise + "FAIL\n")
	require.Contains(t, shown, "Error Trace: here\n")
	require.True(t, strings.HasSuffix(shown, "FAIL\n"))
	require.Less(t, strings.Count(shown, "\n"), 3*shownLines)
}

func TestJobsStartLongestFirstWithinTheBudgetAndAllRunOnABusyMachine(t *testing.T) {
	for idle, wantMost := range map[bool]int{true: 4, false: 2} {
		synctest.Test(t, func(t *testing.T) {
			var jobs []job
			for wall := 10.0; wall < 30; wall++ {
				jobs = append(jobs, job{expected: cost{wall, 2 * wall / headroom}}) // Each takes two cores.
			}
			jobs = append(jobs, job{expected: cost{1, 100}}) // It wants more than there is.
			var mu sync.Mutex
			var started []float64
			running, most := 0, 0
			schedule(t.Context(), jobs, 8.1, func() bool { return idle }, func(j job) {
				mu.Lock()
				started, running = append(started, j.expected.wall), running+1
				most = max(most, running)
				mu.Unlock()
				time.Sleep(time.Duration(j.expected.wall) * time.Second)
				mu.Lock()
				running--
				mu.Unlock()
			})
			require.Len(t, started, len(jobs))
			require.IsDecreasing(t, started)
			require.Equal(t, wantMost, most)
			require.Zero(t, running)
		})
	}
}
