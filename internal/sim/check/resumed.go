package check

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/model/history"
)

// A tablet of release ad3c5b3 or before records no addresses, so nothing says which playback it takes up after a
// restart. A playback of such a run that never began must therefore have one of its own, on the same version, among
// those that began in runs that had ended by then.

// resumed is a playback that is first seen in mid-film.
type resumed struct {
	run   *tablet
	event *history.Event
	playback
}

// run gives the run of a tablet that begins or plays something.
func (c *Checker) run(e *history.Event) *tablet {
	t := entry(c.tablets, e.Tablet)
	if t.views == nil {
		t.views, t.begun, t.file, t.first = map[uint64]playback{}, map[playback]int{}, c.file, e.At
	}
	t.last = e.At
	return t
}

// resume holds a playback that never began to the version of its first chunk, and gives that.
func (c *Checker) resume(run *tablet, e *history.Event, p playback) playback {
	isThisOne := func(r resumed) bool { return r.run == run && r.event.View == e.View }
	if at := slices.IndexFunc(c.resumed, isThisOne); at >= 0 {
		return c.resumed[at].playback
	}
	c.resumed = append(c.resumed, resumed{run, e, p})
	return p
}

func (c *Checker) judgeResumed() {
	left := map[*tablet]map[playback]int{}
	for _, r := range c.resumed {
		if left[r.run] == nil {
			left[r.run] = c.leftTo(r.run)
		}
		c.expect(RightBytes, left[r.run][r.playback] > 0, r.event,
			"tablet %d played %q version %d in a playback that never began", r.event.Tablet, r.title, r.version)
		left[r.run][r.playback]--
	}
}

// leftTo counts the playbacks that a run may have taken up without a word. A tablet appends to its file, so
// where that has earlier runs, no others count.
func (c *Checker) leftTo(run *tablet) map[playback]int {
	earlier := slices.DeleteFunc(slices.Collect(maps.Values(c.tablets)), func(t *tablet) bool {
		return t == run || t.views == nil || t.last > run.first
	})
	inItsFile := slices.DeleteFunc(slices.Clone(earlier), func(t *tablet) bool { return t.file != run.file })
	if len(inItsFile) > 0 {
		earlier = inItsFile
	}
	left := map[playback]int{}
	for _, t := range earlier {
		if t.addresses || run.addresses {
			continue
		}
		for p, count := range t.begun {
			left[p] += count
		}
	}
	return left
}
