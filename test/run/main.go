// Command run runs the project's tests side by side, and ends with a count of those that passed and failed.
//
//	go run ./test/run [flags] [packages]
//
// Most tests of the daemons wait on real clocks, so "go test" leaves the machine idle. This builds each package's tests
// once, and runs the long packages one test to a process, the longest first, within a budget of cores.
// See journal/quick-tests.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
)

// options are the command line.
type options struct {
	packages []string
	run      *regexp.Regexp
	count    int
	cores    float64
	logs     string
	record   bool
}

func main() {
	o := options{run: regexp.MustCompile("")}
	flag.Func("run", "run only the tests whose names match this `regexp`", func(s string) (err error) {
		o.run, err = regexp.Compile(s)
		return err
	})
	flag.IntVar(&o.count, "count", 1, "run each test this many times")
	flag.Float64Var(&o.cores, "cores", float64(runtime.GOMAXPROCS(0)), "the budget of cores")
	flag.StringVar(&o.logs, "logs", "bin/test-logs", "the `folder` for the logs of failures, and for this run's times")
	flag.BoolVar(&o.record, "record", false, "update "+timesPath+", which orders later runs")
	flag.Parse()
	if o.packages = flag.Args(); len(o.packages) == 0 {
		o.packages = []string{"./..."}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		if !errors.Is(err, errTestsFailed) {
			fmt.Fprintln(os.Stderr, err)
		}
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	report, err := newReport(os.Stdout, o.logs)
	if err != nil {
		return err
	}
	box, err := newSandbox(ctx)
	if err != nil {
		return err
	}
	defer box.remove()
	jobs, err := buildJobs(ctx, o, box.onDisk)
	if err != nil {
		return err
	}
	recorded, err := readTimes(timesPath)
	if err != nil {
		return err
	}
	recorded.estimate(jobs)
	schedule(ctx, jobs, o.cores, watchIdleCores(ctx), func(j job) { report.add(j, box.run(ctx, j)) })
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	if o.record {
		if err := recorded.updated(report.times).write(timesPath); err != nil {
			return err
		}
	}
	return report.finish()
}
