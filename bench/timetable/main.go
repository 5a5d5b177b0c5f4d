// Command timetable shows where a run's time went: what the sites' links did in the scored window, and, for a drill,
// how long requests and each placement's phases took.
//
//	go run ./bench/timetable SCENARIO LOG.csv.gz [RECORDS]
package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

func main() {
	if err := run(os.Stdout, os.Args[1:]); err != nil {
		slog.Error("no table", "error", err)
		os.Exit(1)
	}
}

func run(out io.Writer, args []string) error {
	if len(args) < 2 || len(args) > 3 {
		return errors.New("usage: timetable SCENARIO LOG.csv.gz [RECORDS]")
	}
	city, live, err := scenario.Load(args[0])
	if err != nil {
		return err
	}
	links := newLinks(city, live)
	if err := links.read(args[1]); err != nil {
		return err
	}
	links.write(out)
	if len(args) == 2 {
		return nil
	}
	phases, err := readPhases(args[2])
	if err != nil {
		return err
	}
	phases.write(out)
	return nil
}

// spread gives the median, the 90th and 99th percentiles and the largest, as cells of a table.
func spread(seconds []float64) string {
	q := func(share float64) float64 { return score.Quantile(seconds, share) }
	return fmt.Sprintf("%d | %.3f | %.3f | %.3f | %.3f", len(seconds), q(0.5), q(0.9), q(0.99), q(1))
}

const spreadHeader = "count | half | 90% | 99% | last |\n| --- | --- | --- | --- | --- | --- |\n"
