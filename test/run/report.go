package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// shownLines is how much of each end of a failure's log is printed.
const shownLines = 60

var (
	errTestsFailed = errors.New("tests failed")

	failedTest  = regexp.MustCompile(`(?m)^--- FAIL: (\S+)`)
	ranToItsEnd = regexp.MustCompile(`(?m)^FAIL$`)
	knownIssue  = regexp.MustCompile(`KNOWN ISSUE .*`)
)

// A report prints each failure as it comes, and the sums at the end.
type report struct {
	out   io.Writer
	logs  string
	began time.Time

	mu             sync.Mutex
	passed, failed int
	known          []string
	failures       []string
	times          times
}

func newReport(out io.Writer, logs string) (*report, error) {
	return &report{out: out, logs: logs, began: time.Now(), times: times{}}, os.MkdirAll(logs, 0o755)
}

func (r *report) add(j job, o outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.times[j.name] = o.cost
	if o.err == nil {
		r.passed += len(j.tests)
		r.known = append(r.known, knownIssue.FindAllString(o.log, -1)...)
		return
	}
	failed := len(failedTest.FindAllString(o.log, -1))
	if failed == 0 || !ranToItsEnd.MatchString(o.log) { // After a crash, none is known to have passed.
		failed = len(j.tests)
	}
	failed = min(failed, len(j.tests))
	r.passed, r.failed = r.passed+len(j.tests)-failed, r.failed+failed

	path := filepath.Join(r.logs, fmt.Sprintf("%s.%d.log", strings.NewReplacer("/", "-", ":", "-").Replace(j.name), len(r.failures)+1))
	if err := os.WriteFile(path, []byte(o.log), 0o644); err != nil {
		path = err.Error()
	}
	line := fmt.Sprintf("FAIL %s (%.0f s, %v): %s", j.name, o.cost.wall, o.err, path)
	r.failures = append(r.failures, line)
	fmt.Fprintf(r.out, "%s\n%s\n", line, excerpt(o.log))
}

// excerpt shortens a long log to what follows its first verdict or crash, and its end.
func excerpt(log string) string {
	lines := strings.SplitAfter(log, "\n")
	if len(lines) <= 2*shownLines {
		return log
	}
	cause := regexp.MustCompile(`Error Trace:|^panic: |^fatal error: |^WARNING: DATA RACE`)
	end := len(lines) - shownLines
	first := min(max(slices.IndexFunc(lines, cause.MatchString), 0), end-shownLines)
	return strings.Join(slices.Concat([]string{"...\n"}, lines[first:first+shownLines], []string{"...\n"}, lines[end:]), "")
}

func (r *report) finish() error {
	slices.Sort(r.known)
	for _, line := range slices.Concat(r.known, r.failures) {
		fmt.Fprintln(r.out, line)
	}
	if err := r.times.write(filepath.Join(r.logs, "times.txt")); err != nil {
		return err
	}
	fmt.Fprintf(r.out, "%d passed, %d failed in %s\n", r.passed, r.failed, time.Since(r.began).Round(time.Second))
	switch {
	case r.failed > 0:
		return errTestsFailed
	case r.passed == 0:
		return errors.New("no test matches")
	}
	return nil
}
