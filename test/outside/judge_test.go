//go:build linux

package outside

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

const forever = 1e9

type promise string

const (
	rightBytes   promise = "1 right bytes"
	honestOffers promise = "2 honest offers"
	onePlacement promise = "3 one placement"
	promptNo     promise = "4 a prompt no"
	nothingLost  promise = "5 nothing lost"
	roles        promise = "roles"
	upgrades     promise = "upgrades"
	staysUp      promise = "no crash"
)

// A clause is one thing that a promise comes to.
type clause struct {
	promise promise
	says    string
}

// A tally says how often a clause was put to the test, and where it failed.
type tally struct {
	checks   int
	breaches []string
}

// A judge holds a record against the promises. It needs nothing but the record.
type judge struct {
	*record
	tallies map[clause]*tally
	faults  map[string][]fault
	// tracks has the publish that each track came from.
	tracks map[chunk.TrackID]change
	// lastActive has the last time at which the status showed each placement as active.
	lastActive map[placement.Number]float64
	remarks    []string
}

func judgeRecord(r *record) *judge {
	j := &judge{
		record: r, tallies: map[clause]*tally{}, faults: map[string][]fault{},
		tracks: map[chunk.TrackID]change{}, lastActive: map[placement.Number]float64{},
	}
	for _, f := range r.Faults {
		j.faults[f.Node] = append(j.faults[f.Node], f)
	}
	j.titles()
	j.placements()
	j.times()
	for _, d := range r.Duties {
		j.check(d.Promise, d.What, d.Err == "", d)
	}
	for _, f := range r.Faults {
		if f.Kind == exited {
			j.check(staysUp, "a daemon exits only if bits on its disk were flipped", j.suffered(f.Node, span{f.From - 70, f.To}, flipped), f)
		}
	}
	return j
}

func (j *judge) check(p promise, says string, holds bool, evidence ...any) {
	c := clause{p, says}
	if j.tallies[c] == nil {
		j.tallies[c] = &tally{}
	}
	if j.tallies[c].checks++; !holds {
		j.tallies[c].breaches = append(j.tallies[c].breaches, fmt.Sprintf("%+v", evidence))
	}
}

// suffered reports whether a node had a fault of one of the kinds, or with none given of any, within a span.
func (j *judge) suffered(node string, within span, kinds ...string) bool {
	return slices.ContainsFunc(j.faults[node], func(f fault) bool {
		return f.overlaps(within) && (len(kinds) == 0 || slices.Contains(kinds, f.Kind))
	})
}

func (j *judge) broken() (clauses []string) {
	for c, t := range j.tallies {
		if len(t.breaches) > 0 {
			clauses = append(clauses, c.says)
		}
	}
	return clauses
}

func (j *judge) String() string {
	var lines []string
	for c, t := range j.tallies {
		line := fmt.Sprintf("%-16s %8d checks %5d breaches  %s", c.promise, t.checks, len(t.breaches), c.says)
		for _, breach := range t.breaches[:min(len(t.breaches), 5)] {
			line += fmt.Sprintf("\n      %.500s", breach)
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	faults, outcomes, changes := map[string]int{}, map[string]int{}, map[string]int{}
	for _, f := range j.Faults {
		faults[strings.TrimRight(f.Node, "0123456789")+" "+f.Kind]++
	}
	for _, a := range j.Asks {
		outcomes[strings.TrimSpace(a.Verdict+" "+a.Outcome)]++
	}
	for _, c := range j.Changes {
		changes[fmt.Sprintf("%s acknowledged=%t", c.Verb, c.Err == "")]++
	}
	return strings.Join(slices.Concat(lines, []string{"faults: " + counts(faults), "asks: " + counts(outcomes), "changes: " + counts(changes)}, j.remarks), "\n")
}

func counts(of map[string]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(of)) {
		parts = append(parts, fmt.Sprintf("%s %d", key, of[key]))
	}
	return strings.Join(parts, ", ")
}

func apName(ap int) string { return fmt.Sprint("ap", ap) }
