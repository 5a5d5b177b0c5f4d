package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"velmora.example/roadside.git/internal/sim/score"
)

// mostWithoutData is the target, in seconds, for the mean of all contacts.
const mostWithoutData = 0.7

// A result is what one trial has shown. A drive has turns, and a parked vehicle checks.
type result struct {
	Trial  string
	Seed   uint64
	Turns  []turn
	Checks []check
	Played played
	Busy   float64
}

func load(guests []string) (results []result) {
	for _, guest := range guests {
		for name := range strings.SplitSeq(guest, ",") {
			text, err := os.ReadFile(filepath.Join(guest, name+".json"))
			if err != nil {
				log, _ := os.ReadFile(filepath.Join(guest, "log")) // The guest may not have come so far.
				must(fmt.Errorf("%s did not end: %w\n%s", name, err, log))
			}
			var r result
			must(json.Unmarshal(text, &r))
			results = append(results, r)
		}
	}
	return results
}

type summary struct {
	missed          int
	meanWithoutData float64
	cells           string
}

func summarize(turns []turn) (s summary) {
	var without, first []float64
	for _, t := range turns {
		without = append(without, t.WithoutData)
		s.meanWithoutData += t.WithoutData / float64(len(turns))
		if t.IsMissed {
			s.missed++
		} else {
			first = append(first, t.FirstChunkByte)
		}
	}
	s.cells = fmt.Sprintf("%d | %d | %.2f | %.1f | %.1f", len(turns), s.missed, s.meanWithoutData, score.Quantile(without, 1), score.Quantile(first, 0.5))
	return s
}

// report prints the results, and says whether they meet the targets.
func report(out io.Writer, results []result) (isMet bool) {
	fmt.Fprint(out, "| trial | seed | contacts | missed | mean without data, s | most | median first chunk byte, s | stalled, s | wrong chunks | guest busy |\n",
		strings.Repeat("| --- ", 10), "|\n")
	var all []turn
	isMet = true
	for _, r := range results {
		cells := "| | | |"
		if r.Turns != nil {
			cells = summarize(r.Turns).cells
		}
		fmt.Fprintf(out, "| %s | %d | %s | %.1f | %d of %d | %.0f%% |\n", r.Trial, r.Seed, cells, r.Played.Stalled, r.Played.Wrong, r.Played.Chunks, 100*r.Busy)
		all = append(all, r.Turns...)
		isMet = isMet && r.Played.Wrong == 0 && r.Played.Chunks > 0
	}
	if all != nil {
		s := summarize(all)
		fmt.Fprintf(out, "| all | | %s | | | |\n", s.cells)
		isMet = isMet && s.missed == 0 && s.meanWithoutData <= mostWithoutData
	}
	verdict := map[bool]string{true: "ok", false: "FAILED"}
	for _, r := range results {
		for _, c := range r.Checks {
			fmt.Fprintf(out, "%s: %s: %s\n", verdict[c.IsMet], c.What, c.Seen)
			isMet = isMet && c.IsMet
		}
	}
	fmt.Fprintf(out, "%s: no contact missed, no chunk wrong, every check met, and at most %.1f s of a contact without data\n", verdict[isMet], mostWithoutData)
	return isMet
}
