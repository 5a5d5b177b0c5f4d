//go:build linux

package outside

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
)

type version struct {
	title  string
	number uint64
}

// titles judges bytes and versions against what the publisher itself wrote.
func (j *judge) titles() {
	editions := map[version]int{}
	for _, c := range j.Changes {
		if c.Verb == publish && c.Err == "" {
			_, used := editions[version{c.Title, c.Version}]
			j.check(nothingLost, "a version number is acknowledged once", !used, c.Title, c.Version)
			editions[version{c.Title, c.Version}] = c.Edition
		}
	}
	for _, m := range j.Manifests {
		i := slices.IndexFunc(j.Changes, func(c change) bool { return c.Title == m.Title && slices.Equal(c.Hashes, m.Hashes) })
		edition, known := editions[version{m.Title, m.Version}]
		j.check(rightBytes, "a version is one whole edition, for good", i >= 0 && (!known || edition == j.Changes[i].Edition), m.Title, m.Version)
		if i >= 0 {
			editions[version{m.Title, m.Version}], j.tracks[m.Track] = j.Changes[i].Edition, j.Changes[i]
		}
	}
	for _, a := range j.Asks {
		if c := j.tracks[a.Chunk.Track]; a.Outcome == delivered {
			j.check(rightBytes, "an access point sends the published bytes", a.Got == sum(content(c.Title, c.Edition, int(a.Chunk.Index))[a.Offset:]), a)
		}
	}
	played := map[string]int{}
	for _, o := range j.Openings {
		played[o.Tablet] = 0
	}
	for _, p := range j.Plays {
		if p.Err == "" {
			j.check(rightBytes, "a playback has the bytes of the version that it began with", p.Got == sum(content(p.Title, p.Edition, p.Index)), p)
			played[p.Tablet]++
		}
	}
	for _, o := range j.Openings {
		if o.Status == http.StatusOK || o.Status == http.StatusNotFound {
			j.check(rightBytes, "a playback begins on the current version", j.current(o.Title, o.Edition, o.span), o)
		}
	}
	fromRoadside := 0
	for tablet, chunks := range played {
		j.check(rightBytes, "every tablet plays something", chunks > 0, tablet)
		if strings.HasSuffix(tablet, roadsideOnly) {
			fromRoadside += chunks
		}
	}
	j.remarks = append(j.remarks, fmt.Sprint("chunks played by tablets without cellular: ", fromRoadside))
	j.lookups(editions)
	j.reads()
}

func (j *judge) lookups(editions map[version]int) {
	live := map[string][]lookup{}
	for _, l := range j.Lookups {
		const says = "a look-up reflects every acknowledged change"
		if l.State != "live" {
			j.check(nothingLost, says, (l.State == "withdrawn" || l.State == "unknown" && purged(j.Changes, l.Title, 0, l.To)) && j.current(l.Title, 0, l.span), l)
			continue
		}
		if edition, known := editions[version{l.Title, l.Version}]; known {
			j.check(nothingLost, says, j.current(l.Title, edition, l.span), l)
		}
		back := slices.ContainsFunc(live[l.Title], func(earlier lookup) bool { return earlier.To < l.From && earlier.Version > l.Version })
		j.check(nothingLost, "a title's version never goes back", !back, l)
		live[l.Title] = append(live[l.Title], l)
	}
}

// current reports whether an edition, or with 0 a withdrawal, may have been in force during a span:
// its command had begun, and no later one had been acknowledged.
func (j *judge) current(title string, edition int, during span) (may bool) {
	for _, c := range j.Changes {
		switch {
		case c.Title != title || c.Verb == purge || c.From > during.To:
		case c.Edition == edition:
			may = true
		case c.Err == "" && c.To < during.From:
			may = false
		}
	}
	return may
}

// purged reports whether a purge that began before some time may have deleted an edition, which it
// can only after another change has replaced that.
func purged(changes []change, title string, edition int, before float64) bool {
	published, replaced := edition == 0, false
	for _, c := range changes {
		switch {
		case c.Title != title || c.From > before:
		case c.Verb == purge:
			if replaced {
				return true
			}
		case published:
			replaced = true
		default:
			published = c.Edition == edition
		}
	}
	return false
}

func (j *judge) reads() {
	for _, r := range j.Reads {
		if r.Status == http.StatusOK {
			j.check(rightBytes, "an origin node sends the published bytes", r.Got == r.Want, r)
		}
		if purged(j.Changes, r.Title, r.Edition, r.To) {
			continue
		}
		if r.Alone {
			j.check(nothingLost, "in the end each origin node alone has every acknowledged chunk", r.Status == http.StatusOK, r)
		} else {
			j.check(nothingLost, "no origin node denies an acknowledged chunk", r.Status != http.StatusNotFound, r)
		}
	}
}
