package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
)

// timesPath holds what the slow jobs cost when they were last recorded. It only orders and weighs jobs, so it may be stale.
const timesPath = "test/run/times.txt"

// A cost is a job's seconds by the clock, and of processor time.
type cost struct{ wall, cpu float64 }

var (
	// usual is the guess for a job that has no record. One that costs less gets none.
	usual = cost{wall: 10, cpu: 4}
	// usualTown is the guess for a town's test, which always gets a record.
	usualTown = cost{wall: 90, cpu: 180}
)

// times are costs by the job's name.
type times map[string]cost

func readTimes(path string) (times, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	all := times{}
	for line := range strings.Lines(string(text)) {
		var name string
		var c cost
		if _, err := fmt.Sscan(line, &name, &c.wall, &c.cpu); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		all[name] = c
	}
	return all, nil
}

func (t times) write(path string) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&text, "%s %.1f %.1f\n", name, max(t[name].wall, 0.1), t[name].cpu)
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

func (t times) estimate(jobs []job) {
	for i, j := range jobs {
		guess := usual
		if towns.has(j.dir) {
			guess = usualTown
		}
		if c, found := t[j.name]; found {
			guess = c
		}
		jobs[i].expected = guess
	}
}

// updated replaces the records of each package that has run.
func (t times) updated(run times) times {
	dirOf := func(name string) string { return strings.Split(name, ":")[0] }
	next, ran := times{}, map[string]bool{}
	for name, c := range run {
		ran[dirOf(name)] = true
		if c.wall > usual.wall || c.cpu > usual.cpu || towns.has(dirOf(name)) {
			next[name] = c
		}
	}
	for name, c := range t {
		if !ran[dirOf(name)] {
			next[name] = c
		}
	}
	return next
}
