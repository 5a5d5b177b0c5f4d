package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

// knownPrefix begins the name of a test that shows an open bug. See internal/base/known.
const knownPrefix = "TestKnownIssue"

// newestFFmpeg is the variable in which the Makefile names the folder of a second ffmpeg. The first, on PATH, is Debian 12's: the oldest that works.
const newestFFmpeg = "NEWEST_FFMPEG"

// A suite is one build of a package's tests. Those of known issues are a suite of their own, with no race detector.
type suite struct {
	dir    string // from the module's root
	known  bool
	binary string
}

func (s suite) raced() bool { return raced.has(s.dir) && !s.known }

// A job is one process, which runs some of a suite's tests.
type job struct {
	suite
	name  string
	tests []string
	// env is what it gets besides ours.
	env      []string
	expected cost
}

// buildJobs builds the chosen packages' tests into a folder, and divides them into jobs.
func buildJobs(ctx context.Context, o options, into string) ([]job, error) {
	// Some tests run the go command, and their sandbox has no way out.
	if _, err := output(exec.CommandContext(ctx, "go", "mod", "download")); err != nil {
		return nil, err
	}
	suites, err := findSuites(ctx, o.packages, into)
	if err != nil {
		return nil, err
	}
	if err := compileShared(ctx, o.packages, suites); err != nil {
		return nil, err
	}
	jobs := make([][]job, len(suites))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(int(o.cores), 1))
	for i, s := range suites {
		group.Go(func() error {
			tests, err := s.build(ctx)
			jobs[i] = slices.Repeat(s.jobs(tests, o.run), o.count)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(jobs...), err
}

func findSuites(ctx context.Context, packages []string, into string) ([]suite, error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}} {{.TestGoFiles}} {{.XTestGoFiles}}{{end}}`
	listed, err := output(exec.CommandContext(ctx, "go", append([]string{"list", "-f", format}, packages...)...))
	knownFile := regexp.MustCompile(`[ \[]known\w*_test\.go`)
	var suites []suite
	for line := range strings.Lines(listed) {
		dir := filepath.Clean(strings.Fields(line)[0])
		add := func(known bool) {
			suites = append(suites, suite{dir, known, filepath.Join(into, fmt.Sprint(len(suites), "-", filepath.Base(dir), ".test"))})
		}
		if add(false); knownFile.MatchString(line) {
			add(true)
		}
	}
	return suites, err
}

// compileShared fills Go's cache, so that the builds that run side by side afterwards don't each compile the same.
func compileShared(ctx context.Context, packages []string, suites []suite) error {
	var group errgroup.Group
	compile := func(env []string, args ...string) {
		cmd := exec.CommandContext(ctx, "go", append([]string{"list", "-export", "-buildvcs=false"}, args...)...)
		cmd.Env = append(os.Environ(), env...)
		group.Go(func() error { _, err := output(cmd); return err })
	}
	compile(nil, packages...) // One that has no tests must build too.
	byRace := map[bool][]string{}
	for _, s := range suites {
		byRace[s.raced()] = append(byRace[s.raced()], "./"+s.dir)
	}
	for race, dirs := range byRace {
		compile(nil, append([]string{"-test", "-race=" + strconv.FormatBool(race)}, dirs...)...)
	}
	if slices.ContainsFunc(suites, func(s suite) bool { return towns.has(s.dir) }) { // They build the programs as they are shipped.
		compile([]string{"CGO_ENABLED=0"}, "-trimpath", "./cmd/...")
	}
	return group.Wait()
}

// build makes the suite's binary, and lists all tests in it.
func (s suite) build(ctx context.Context) ([]string, error) {
	if _, err := output(exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-w", "-race="+strconv.FormatBool(s.raced()), "-o", s.binary, "./"+s.dir)); err != nil {
		return nil, err
	}
	list := exec.CommandContext(ctx, s.binary, "-test.list", "^(Test|Fuzz|Example)")
	list.Dir = s.dir
	listed, err := output(list)
	return strings.Fields(listed), err
}

// jobs divides those of a binary's tests that are the suite's, and are wanted.
func (s suite) jobs(all []string, wanted *regexp.Regexp) (jobs []job) {
	tests := slices.DeleteFunc(slices.Clone(all), func(test string) bool {
		return strings.HasPrefix(test, knownPrefix) != s.known || !wanted.MatchString(test)
	})
	if len(tests) > 0 && !split.has(s.dir) && !s.known {
		jobs = []job{{suite: s, name: s.dir, tests: tests}}
		if folder := os.Getenv(newestFFmpeg); folder != "" && encoding.has(s.dir) {
			jobs = append(jobs, job{suite: s, name: s.dir + ":newest-ffmpeg", tests: tests, env: []string{ffmpegtest.Variable + "=" + folder}})
		}
		return jobs
	}
	for _, test := range tests {
		jobs = append(jobs, job{suite: s, name: s.dir + ":" + test, tests: []string{test}})
	}
	return jobs
}

// output runs a command, and puts what it complained of into the error.
func output(cmd *exec.Cmd) (string, error) {
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s%.80s: %w", complaints.String(), strings.Join(cmd.Args, " "), err)
	}
	return string(out), nil
}
